package io.crosswind.server.engine.runtime;

import io.crosswind.server.batch.Spool;
import io.crosswind.server.batch.SpoolLease;
import io.crosswind.server.batch.SpoolScope;
import java.util.List;

/**
 * What bounds the rows before and after a stage.
 *
 * @param inputLeases for each input, a lease on each of its spools, which the stage closes when it
 *     starts its last read of them; empty if the inputs must be kept
 * @param outputs the spools whose backpressure pauses the stage
 */
public record StageFlow(SpoolScope scope, List<List<SpoolLease>> inputLeases, List<Spool> outputs) {
  /** Returns a flow that keeps all inputs and never pauses. */
  public static StageFlow createUnbounded() {
    return new StageFlow(new SpoolScope(), List.of(), List.of());
  }

  public List<SpoolLease> getLeases(int inputIndex) {
    return inputLeases.isEmpty() ? List.of() : inputLeases.get(inputIndex);
  }
}
