package io.crosswind.testbed.switching;

import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.wan.Link;
import io.crosswind.testbed.wan.LinkConditions;
import java.util.List;
import java.util.function.UnaryOperator;

/** A change of the ledger's load, or of its links to the regions that read it. */
enum Event {
  SOURCE_SLOWS_4X,
  SOURCE_SLOWS_12X,
  SOURCE_RECOVERS,
  LINK_DROPS_TO_2_PERCENT,
  LINK_LOSES_2_PERCENT,
  LINK_GOES_DARK;

  boolean changesLink() {
    return this == LINK_DROPS_TO_2_PERCENT
        || this == LINK_LOSES_2_PERCENT
        || this == LINK_GOES_DARK;
  }

  /** Sets the conditions before the event. */
  void prepareFleet(Fleet fleet) {
    resetFleet(fleet);
    if (this == SOURCE_RECOVERS) {
      SOURCE_SLOWS_4X.applyEvent(fleet);
    }
  }

  void applyEvent(Fleet fleet) {
    switch (this) {
      case SOURCE_SLOWS_4X -> fleet.getServer(LedgerWorkload.LEDGER).setSlowdown(4);
      case SOURCE_SLOWS_12X -> fleet.getServer(LedgerWorkload.LEDGER).setSlowdown(12);
      case SOURCE_RECOVERS -> resetFleet(fleet);
      case LINK_DROPS_TO_2_PERCENT ->
          changeLinks(
              fleet, normal -> normal.withMegabitsPerSecond(normal.megabitsPerSecond() / 50));
      case LINK_LOSES_2_PERCENT -> changeLinks(fleet, normal -> normal.withLossPercent(2));
      case LINK_GOES_DARK -> changeLinks(fleet, normal -> normal.withLossPercent(100));
    }
  }

  static void resetFleet(Fleet fleet) {
    fleet.getServer(LedgerWorkload.LEDGER).setSlowdown(1);
    changeLinks(fleet, UnaryOperator.identity());
  }

  private static void changeLinks(Fleet fleet, UnaryOperator<LinkConditions> change) {
    var topology = fleet.getSpec().topology();
    for (String region : List.of(topology.getHomeRegion(), LedgerWorkload.ARCHIVE_REGION)) {
      LinkConditions normal =
          topology.getConditions(new Link(LedgerWorkload.LEDGER_REGION, region));
      fleet.getNetwork().setLink(LedgerWorkload.LEDGER_REGION, region, change.apply(normal));
    }
  }
}
