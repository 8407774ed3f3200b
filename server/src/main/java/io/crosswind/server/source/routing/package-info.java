/**
 * Chooses a server's driver by its URL. No other package names a driver.
 *
 * <p>Dependencies: {@code source} and each of its drivers.
 */
package io.crosswind.server.source.routing;
