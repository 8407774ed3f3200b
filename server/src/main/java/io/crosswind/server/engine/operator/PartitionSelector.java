package io.crosswind.server.engine.operator;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.engine.runtime.RowSource;
import io.crosswind.server.engine.runtime.SpoolScan;
import io.crosswind.server.engine.runtime.StageContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Runs an {@link Operation.PartitionUnion}. */
public record PartitionSelector(
    StageContext context, List<List<Spool>> inputs, List<List<String>> valuesByInput)
    implements RowSource {

  @Override
  public void produceRows(Consumer<Batch> sink) {
    Set<String> unmatchedValues = ConcurrentHashMap.newKeySet();
    valuesByInput.forEach(unmatchedValues::addAll);
    new SpoolScan(context, inputs.getFirst(), false)
        .produceRows(batch -> {
          TextColumn keys = batch.vectors().getFirst().toText();
          for (int row = 0; row < batch.rowCount(); row++) {
            String key = keys.getString(row);
            if (key != null) {
              unmatchedValues.remove(key);
            }
          }
        });
    List<Spool> selected = new ArrayList<>();
    for (int index = 1; index < inputs.size(); index++) {
      List<String> values = valuesByInput.get(index - 1);
      if (values.isEmpty() || !unmatchedValues.containsAll(values)) {
        selected.addAll(inputs.get(index));
      }
    }
    new SpoolScan(context, selected, false).produceRows(sink);
  }
}
