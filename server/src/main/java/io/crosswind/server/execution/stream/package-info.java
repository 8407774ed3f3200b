/**
 * Reliable, ordered streams of batches between nodes, over the best-effort exchange.
 *
 * <p>Each chunk is routed when it is sent and is sent again until it is acknowledged, so a stream
 * moves to a relay, or survives a broken connection, without repeating acknowledged data.
 *
 * <p>Invariant: the receiver appends each sequence number exactly once, in order. It never waits
 * for its consumer: the spool spills to disk, and its backpressure reaches the sender in the
 * acknowledgements.
 */
package io.crosswind.server.execution.stream;
