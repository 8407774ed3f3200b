package io.crosswind.testbed.benchmark;

import io.crosswind.testbed.client.QueryOutcome;

/** What the client observed for one arrival; the latency starts at the scheduled arrival. */
record Execution(
    Trace.Arrival arrival, QueryOutcome outcome, double latencySeconds, boolean isFirstRun) {}
