package io.crosswind.server.config;

/** The switches that turn adaptive planning off for comparison. */
public record PlannerConfig(boolean liveCosts, boolean reoptimization) {}
