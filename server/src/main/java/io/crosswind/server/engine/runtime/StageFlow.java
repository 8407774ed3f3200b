package io.crosswind.server.engine.runtime;

import io.crosswind.server.batch.Spool;
import io.crosswind.server.batch.SpoolLease;
import io.crosswind.server.batch.SpoolScope;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * What bounds the rows before and after a stage.
 *
 * @param inputLeases for each input, a lease on each of its spools, which the stage closes when it
 *     starts its last read of them; empty if the inputs must be kept
 * @param outputs the spools whose backpressure pauses the stage
 * @param isInputActive whether a stage is known to be at work on a concatenation's current input
 */
public record StageFlow(
    SpoolScope scope,
    List<List<SpoolLease>> inputLeases,
    List<Spool> outputs,
    BooleanSupplier isInputActive) {
  public StageFlow(SpoolScope scope, List<List<SpoolLease>> inputLeases, List<Spool> outputs) {
    this(scope, inputLeases, outputs, () -> false);
  }

  /** Returns a flow that keeps all inputs and never pauses. */
  public static StageFlow createUnbounded() {
    return new StageFlow(new SpoolScope(), List.of(), List.of());
  }

  public List<SpoolLease> getLeases(int inputIndex) {
    return inputLeases.isEmpty() ? List.of() : inputLeases.get(inputIndex);
  }
}
