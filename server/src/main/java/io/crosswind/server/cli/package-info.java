/**
 * The {@code crosswind} command. Exit status 0 is success, 1 a failure whose cause is on standard
 * error, and 2 a usage error. No other package depends on this one.
 */
package io.crosswind.server.cli;
