package io.crosswind.server.execution.worker;

/** Ends an execution on a worker, which answers with its last report. */
public record Release(long executionId) {}
