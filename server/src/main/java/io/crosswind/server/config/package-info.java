/**
 * The configuration file: immutable records, and a loader whose errors name the file, line and key.
 *
 * <p>Invariants: a loaded configuration has unique names and no dangling reference, all defaults
 * are applied, and it holds no secret.
 */
package io.crosswind.server.config;
