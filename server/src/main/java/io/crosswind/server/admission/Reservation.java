package io.crosswind.server.admission;

import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Stage;
import io.crosswind.server.telemetry.Telemetry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The work that one admitted query has charged. Every method is a no-op after {@link #close}. */
public final class Reservation implements AutoCloseable {
  private record Charge(Stage stage, Telemetry.StageReservation siteReservation) {}

  private final Telemetry telemetry;
  private final UserLedger.Account account;
  private final Map<Long, Charge> charges = new HashMap<>();
  private final Set<Long> releasedStageIds = new HashSet<>();
  private boolean isClosed;

  Reservation(Telemetry telemetry, UserLedger.Account account) {
    this.telemetry = telemetry;
    this.account = account;
  }

  /** Charges the stages that {@code plan} adds, and releases those that it drops. */
  public synchronized void updatePlan(Plan plan) {
    if (isClosed) {
      return;
    }
    Set<Long> droppedIds = new HashSet<>(charges.keySet());
    for (Stage stage : plan.stages()) {
      if (!droppedIds.remove(stage.id()) && !releasedStageIds.contains(stage.id())) {
        charges.put(stage.id(), new Charge(stage, telemetry.reserveStage(stage)));
        account.addWork(stage.site().getName(), stage.work().expected().idleSeconds());
      }
    }
    droppedIds.forEach(this::removeCharge);
  }

  /** Releases a stage that has ended. */
  public synchronized void releaseStage(long stageId) {
    releasedStageIds.add(stageId);
    removeCharge(stageId);
  }

  @Override
  public synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      List.copyOf(charges.keySet()).forEach(this::removeCharge);
      account.closeQuery();
    }
  }

  private void removeCharge(long stageId) {
    Charge charge = charges.remove(stageId);
    if (charge != null) {
      charge.siteReservation().release();
      account.addWork(
          charge.stage().site().getName(), -charge.stage().work().expected().idleSeconds());
    }
  }
}
