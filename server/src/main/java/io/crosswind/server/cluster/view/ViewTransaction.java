package io.crosswind.server.cluster.view;

import static com.google.common.base.Preconditions.checkArgument;

import java.security.SecureRandom;
import java.util.List;
import java.util.Map;

/**
 * Changes to the saved views that take effect together or not at all.
 *
 * @param id from {@link #createId}; the log applies each ID at most once
 * @param expectedVersions the {@link SavedView#version} that each changed view, and each view that
 *     a saved view reads, must still have, or {@link SavedView#ABSENT_VERSION}
 * @param droppedNames the views to remove, before {@code savedViews} are added
 * @param savedViews the views to create or replace; the version of each must equal {@code id}
 */
public record ViewTransaction(
    long id,
    Map<String, Long> expectedVersions,
    List<String> droppedNames,
    List<SavedView> savedViews) {
  private static final SecureRandom RANDOM = new SecureRandom();

  public ViewTransaction {
    checkArgument(
        expectedVersions.keySet().containsAll(droppedNames)
            && savedViews.stream().allMatch(view -> expectedVersions.containsKey(view.name())),
        "expectedVersions lacks a changed view");
    checkArgument(
        savedViews.stream().allMatch(view -> view.version() == id),
        "the version of each of savedViews must be %s",
        id);
  }

  /** Returns a random positive number. */
  public static long createId() {
    return RANDOM.nextLong(1, Long.MAX_VALUE);
  }
}
