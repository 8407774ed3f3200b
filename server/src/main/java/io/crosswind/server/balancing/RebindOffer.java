package io.crosswind.server.balancing;

import io.crosswind.planner.plan.Site;

/**
 * Tells a coordinator that no stage has started at {@code site}, and that {@code target} is free.
 */
public record RebindOffer(long executionId, Site.Server site, Site.Server target) {}
