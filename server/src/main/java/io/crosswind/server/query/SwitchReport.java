package io.crosswind.server.query;

import java.util.List;

/**
 * One plan switch.
 *
 * @param atMs from the query's submission
 * @param reason the expected and the observed value that caused it
 */
public record SwitchReport(
    double atMs,
    String reason,
    List<Integer> keptStages,
    List<Integer> abandonedStages,
    double predictedGainMs) {}
