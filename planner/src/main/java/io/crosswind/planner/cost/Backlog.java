package io.crosswind.planner.cost;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The unfinished stages of a server or node, whether they run, are queued or are only reserved.
 * Stages whose remaining work is within a factor of 4 form one group, which bounds the size.
 */
public record Backlog(List<Group> groups) {
  public static final Backlog EMPTY = new Backlog(List.of());

  private static final double MIN_GROUP_SECONDS = 0.002;

  /** {@code idleSeconds} is the mean remaining work of one stage. */
  public record Group(double stageCount, double idleSeconds) {}

  public static Backlog of(double stageCount, double idleSeconds) {
    return new Backlog(List.of(new Group(stageCount, idleSeconds)));
  }

  /** Returns the backlog of all {@code groups}, in ascending order of work. */
  public static Backlog mergeGroups(Iterable<Group> groups) {
    Map<Integer, Group> groupsBySizeClass = new TreeMap<>();
    for (Group group : groups) {
      int sizeClass = Math.getExponent(Math.max(1, group.idleSeconds() / MIN_GROUP_SECONDS)) / 2;
      groupsBySizeClass.merge(sizeClass, group, Backlog::mergeGroupPair);
    }
    return new Backlog(List.copyOf(groupsBySizeClass.values()));
  }

  private static Group mergeGroupPair(Group first, Group second) {
    double stageCount = first.stageCount() + second.stageCount();
    double totalSeconds =
        first.stageCount() * first.idleSeconds() + second.stageCount() * second.idleSeconds();
    return new Group(stageCount, totalSeconds / stageCount);
  }

  public Backlog addBacklog(Backlog other) {
    return other.groups.isEmpty() ? this : mergeGroups(Iterables.concat(groups, other.groups));
  }

  /** Returns this backlog with one stage less in the group nearest to {@code idleSeconds}. */
  public Backlog removeStage(double idleSeconds) {
    if (groups.isEmpty()) {
      return this;
    }
    Group nearest =
        Collections.min(
            groups,
            Comparator.comparingDouble(group -> Math.abs(group.idleSeconds() - idleSeconds)));
    List<Group> remainingGroups = new ArrayList<>(groups);
    remainingGroups.remove(nearest);
    if (nearest.stageCount() > 1) {
      remainingGroups.add(new Group(nearest.stageCount() - 1, nearest.idleSeconds()));
    }
    return new Backlog(remainingGroups);
  }

  public Backlog scaleStageCounts(double factor) {
    return new Backlog(
        groups.stream()
            .map(group -> new Group(group.stageCount() * factor, group.idleSeconds()))
            .toList());
  }

  public double countStages() {
    return groups.stream().mapToDouble(Group::stageCount).sum();
  }

  public double sumIdleSeconds() {
    return groups.stream().mapToDouble(group -> group.stageCount() * group.idleSeconds()).sum();
  }
}
