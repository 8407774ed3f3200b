/**
 * Divides a stage's rows among other stages: by hash, with hot keys split, or by sampled ranges.
 *
 * <p>Invariant: a row's partition depends only on the rows of the stages that it derives from,
 * never on timing, so a transfer can be repeated.
 */
package io.crosswind.server.engine.partition;
