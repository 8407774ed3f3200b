package io.crosswind.server.source;

/**
 * One measurement of a server's load and of the path to it.
 *
 * @param roundTripSeconds the probe's time at the gateway minus its time at the server
 * @param busyBackendCount the sessions of other clients that are running a statement
 * @param elapsedSeconds the duration of a loop that reads the server's clock
 * @param cpuSeconds the part of {@code elapsedSeconds} in which that loop had a processor
 * @param waitingBackendCount Crosswind's statements that were waiting for I/O, a lock or the socket
 * @param activeBackendCount Crosswind's statements, waiting or not
 */
public record ProbeSample(
    double roundTripSeconds,
    int busyBackendCount,
    double elapsedSeconds,
    double cpuSeconds,
    int waitingBackendCount,
    int activeBackendCount) {}
