/**
 * Seeded data sets, their placement on sources, and the query templates that run against them.
 *
 * <p>Invariants: rows depend only on the seed and the scale, so the union of a table's partitions
 * equals its copy in the reference database. A template's SQL depends only on the random generator
 * that it is given.
 *
 * <p>Thread safety: all types are immutable, and chunks of one table may be generated concurrently.
 *
 * <p>Dependencies: none in the testbed. Only {@code DatasetLoader} performs I/O.
 */
package io.crosswind.testbed.workload;
