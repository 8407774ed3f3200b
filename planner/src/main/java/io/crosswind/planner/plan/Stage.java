package io.crosswind.planner.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.crosswind.planner.schema.ValueType;
import java.util.List;

/**
 * One unit of execution, retry and reuse.
 *
 * @param columnTypes the exact types of a SQL stage's columns, which are then read in binary; empty
 *     to read them as text
 */
public record Stage(
    long id,
    Site site,
    Operation operation,
    List<Input> inputs,
    int columnCount,
    WorkEstimate work,
    List<ValueType> columnTypes) {
  public Stage withWork(WorkEstimate newWork) {
    return new Stage(id, site, operation, inputs, columnCount, newWork, columnTypes);
  }

  /** Keeps the ID, which {@link Plan#mapStages} then replaces. */
  public Stage withOperation(Operation newOperation) {
    return new Stage(id, site, newOperation, inputs, columnCount, work, columnTypes);
  }

  public Stage withColumnTypes(List<ValueType> types) {
    return new Stage(id, site, operation, inputs, columnCount, work, types);
  }

  public boolean hasBarrier() {
    return !inputs.isEmpty() && inputs.getLast().projection().isBarrier();
  }

  /** Keeps the ID, and the inputs that the operation reads. */
  public Stage withoutBarrier() {
    return hasBarrier()
        ? new Stage(
            id,
            site,
            operation,
            inputs.subList(0, inputs.size() - 1),
            columnCount,
            work,
            columnTypes)
        : this;
  }

  /** Returns whether the output is empty if the input at {@code index} is. */
  public boolean isInputRequired(int index) {
    return switch (operation) {
      case Operation.KeySummaryProbe probe -> index == 0 || !probe.isNegated();
      case Operation.SourceSql _, Operation.LocalSql _, Operation.Evaluate _ ->
          inputs.get(index).isRequired();
      default -> false;
    };
  }

  /** Creates a stage with the ID that its definition determines. */
  public static Stage create(
      Site site, Operation operation, List<Input> inputs, int columnCount, WorkEstimate work) {
    Hasher hasher =
        Hashing.sipHash24()
            .newHasher()
            .putString(site.toString(), UTF_8)
            .putString(operation.toString(), UTF_8);
    for (Input input : inputs) {
      hasher.putInt(input.producerIds().size());
      input.producerIds().forEach(hasher::putLong);
      hasher
          .putString(input.projection().toString(), UTF_8)
          .putString(input.types().toString(), UTF_8);
    }
    return new Stage(hasher.hash().asLong(), site, operation, inputs, columnCount, work, List.of());
  }
}
