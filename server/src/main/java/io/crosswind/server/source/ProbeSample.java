package io.crosswind.server.source;

/**
 * One measurement of a server's load and of the path to it.
 *
 * @param roundTripSeconds the probe's time at the gateway minus its time at the server
 * @param busyBackendCount the sessions of other clients that are running a statement
 * @param elapsedSeconds the duration of a loop that reads the server's clock
 * @param cpuSeconds the part of {@code elapsedSeconds} in which that loop had a processor
 * @param extraProcessCount Crosswind's parallel workers, minus its backends that run a statement
 *     but are waiting; added to its running statements, this gives its runnable processes
 */
public record ProbeSample(
    double roundTripSeconds,
    int busyBackendCount,
    double elapsedSeconds,
    double cpuSeconds,
    int extraProcessCount) {}
