package io.crosswind.server.sql.temporary;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.postgres.ArrayLiterals;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Immutable rows that reach a query as one array parameter for each column.
 *
 * @param segments consecutive rows, as one array literal for each column
 */
public record ConstantRows(List<List<String>> segments, long byteCount) {
  public static final ConstantRows EMPTY = new ConstantRows(List.of(), 0);

  /**
   * A shorter last segment is extended, so that single-row inserts neither copy all rows nor
   * fragment them.
   */
  private static final int MIN_SEGMENT_LENGTH = 16 * 1024;

  static ConstantRows of(List<Batch> batches, int columnCount) {
    if (batches.isEmpty()) {
      return EMPTY;
    }
    List<String> literals =
        ArrayLiterals.encodeColumns(batches, columnCount).stream()
            .map(literal -> new String(literal, StandardCharsets.UTF_8))
            .toList();
    return new ConstantRows(List.of(literals), countCharacters(literals));
  }

  ConstantRows append(ConstantRows other) {
    List<List<String>> allSegments = new ArrayList<>(segments);
    for (List<String> segment : other.segments) {
      boolean extendsLast =
          !allSegments.isEmpty() && countCharacters(allSegments.getLast()) < MIN_SEGMENT_LENGTH;
      allSegments.add(
          extendsLast
              ? concatenateArrays(List.of(allSegments.removeLast(), segment), segment.size())
              : segment);
    }
    return new ConstantRows(allSegments, byteCount + other.byteCount);
  }

  public String formatArray(int columnIndex) {
    return concatenateColumn(segments, columnIndex);
  }

  List<String> formatArrays(int columnCount) {
    return segments.size() == 1 ? segments.getFirst() : concatenateArrays(segments, columnCount);
  }

  private static List<String> concatenateArrays(List<List<String>> segments, int columnCount) {
    return IntStream.range(0, columnCount)
        .mapToObj(columnIndex -> concatenateColumn(segments, columnIndex))
        .toList();
  }

  private static String concatenateColumn(List<List<String>> segments, int columnIndex) {
    return segments.stream()
        .map(segment -> segment.get(columnIndex))
        .map(literal -> literal.substring(1, literal.length() - 1))
        .collect(Collectors.joining(",", "{", "}"));
  }

  private static long countCharacters(List<String> literals) {
    return literals.stream().mapToLong(String::length).sum();
  }
}
