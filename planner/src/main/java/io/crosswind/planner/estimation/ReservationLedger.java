package io.crosswind.planner.estimation;

import io.crosswind.planner.cost.Backlog;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The stages that this coordinator has planned and that their sites' reports cannot include yet.
 * Without them, every query of a burst would see the same idle server and choose it.
 */
public final class ReservationLedger {
  /** How long a gateway may take to report a stage that it has received. */
  private static final double REPORT_DELAY_SECONDS = 0.06;

  /** One planned stage. */
  public static final class Entry {
    private final Stage stage;
    private final double expirySeconds;

    private Entry(Stage stage, double expirySeconds) {
      this.stage = stage;
      this.expirySeconds = expirySeconds;
    }
  }

  private final Map<Site, Set<Entry>> entriesBySite = new HashMap<>();

  /** The entry lasts until a report from {@code roundTripSeconds} away can include the stage. */
  public Entry addStage(double nowSeconds, Stage stage, double roundTripSeconds) {
    var entry = new Entry(stage, nowSeconds + roundTripSeconds + REPORT_DELAY_SECONDS);
    entriesBySite
        .computeIfAbsent(stage.site().withGeneration(0), _ -> new LinkedHashSet<>())
        .add(entry);
    return entry;
  }

  public void removeEntry(Entry entry) {
    Set<Entry> entries = entriesBySite.get(entry.stage.site().withGeneration(0));
    if (entries != null) {
      entries.remove(entry);
    }
  }

  /** Removes one entry of {@code stage}, which this node has begun to track itself. */
  public void removeStage(Stage stage) {
    entriesBySite.getOrDefault(stage.site().withGeneration(0), Set.of()).stream()
        .filter(entry -> entry.stage.id() == stage.id())
        .findFirst()
        .ifPresent(this::removeEntry);
  }

  /** Returns {@code load} with the unexpired entries of {@code site} added to its backlog. */
  public LoadState addReservedWork(double nowSeconds, Site site, LoadState load) {
    Set<Entry> entries = entriesBySite.get(site);
    if (entries == null) {
      return load;
    }
    entries.removeIf(entry -> entry.expirySeconds < nowSeconds);
    if (entries.isEmpty()) {
      entriesBySite.remove(site);
    }
    List<Backlog.Group> groups = new ArrayList<>(entries.size());
    for (Entry entry : entries) {
      groups.add(new Backlog.Group(1, load.computeSlotSeconds(entry.stage.work().expected())));
    }
    return load.withBacklog(load.backlog().addBacklog(new Backlog(groups)))
        .addScans(entries.stream().map(entry -> entry.stage.work().expected()).toList());
  }
}
