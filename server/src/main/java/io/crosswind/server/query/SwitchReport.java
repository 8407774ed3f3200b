package io.crosswind.server.query;

import io.crosswind.planner.adaptive.SwitchKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One plan switch.
 *
 * @param atMs from the query's submission
 * @param reason the expected and the observed value that caused it
 * @param kind null in a report that an earlier version stored
 */
public record SwitchReport(
    double atMs,
    String reason,
    List<Integer> keptStages,
    List<Integer> abandonedStages,
    double predictedGainMs,
    @Nullable SwitchKind kind) {}
