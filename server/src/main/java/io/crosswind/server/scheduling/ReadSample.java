package io.crosswind.server.scheduling;

/**
 * What a server has reported about one read of adjacent pages. Another session counts as waiting if
 * it waits for I/O, or runs a statement whose waits Crosswind's role may not see.
 *
 * @param seconds the duration on the server's clock
 */
public record ReadSample(
    double seconds, boolean isOtherWaitingBefore, boolean isOtherWaitingAfter) {}
