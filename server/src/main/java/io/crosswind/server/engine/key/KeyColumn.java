package io.crosswind.server.engine.key;

import io.crosswind.planner.schema.VectorType;
import java.util.List;
import java.util.stream.IntStream;

/** One column of a key, and its direction if the key is sorted. */
public record KeyColumn(int index, VectorType type, boolean isDescending, boolean areNullsFirst) {

  public KeyColumn(int index, VectorType type) {
    this(index, type, false, false);
  }

  public static List<KeyColumn> listColumns(List<Integer> indexes, List<VectorType> types) {
    return IntStream.range(0, indexes.size())
        .mapToObj(position -> new KeyColumn(indexes.get(position), types.get(position)))
        .toList();
  }

  /** Returns a key of the first columns of a batch. */
  public static List<KeyColumn> listLeadingColumns(List<VectorType> types) {
    return listColumns(IntStream.range(0, types.size()).boxed().toList(), types);
  }
}
