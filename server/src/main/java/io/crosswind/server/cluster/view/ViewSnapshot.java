package io.crosswind.server.cluster.view;

import java.util.List;

/**
 * The saved views after one commit.
 *
 * @param version identifies that commit; versions are comparable only for equality
 * @param views in the order of creation; a replaced view keeps its position
 */
public record ViewSnapshot(long version, List<SavedView> views) {}
