package io.crosswind.server.execution.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.plan.Site;
import io.crosswind.server.query.SnapshotReport;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SnapshotLedgerTest {
  @Test
  void repeatsASnapshotUntilItIsConfirmedAndAgainAfterTheTargetRejoins() {
    var site = new Site.Server("crm", "crm", "n0", 0);
    var ledger = new SnapshotLedger();
    ledger.addSnapshot(
        site, new SnapshotReport("crm", "crm", "1:1:", "2027-01-01T00:00:00Z", null));
    var target = new SnapshotLedger.Target("n1", 7);
    assertThat(ledger.findUnconfirmedSnapshots(target)).containsOnlyKeys(site);
    assertThat(ledger.findUnconfirmedSnapshots(target)).containsOnlyKeys(site);

    ledger.confirmSnapshots(target, Set.of(site));
    assertThat(ledger.findUnconfirmedSnapshots(target)).isEmpty();
    assertThat(ledger.findUnconfirmedSnapshots(new SnapshotLedger.Target("n1", 8)))
        .containsOnlyKeys(site);
  }
}
