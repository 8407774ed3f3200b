/**
 * Lets a source's next gateway resume long statements. A gateway copies the rows of each finished
 * chunk to its standby gateway, which also holds the snapshot. See
 * journal/execution-checkpoints.md.
 *
 * <p>Invariants: a site that resumes a checkpoint reads only that checkpoint's snapshot. A
 * checkpoint is resumed at most once, and only by the query that wrote it. A missing or incomplete
 * checkpoint costs time only, and the coordinator knows of none.
 *
 * <p>Thread safety: every public method may be called from any thread.
 */
package io.crosswind.server.execution.checkpoint;
