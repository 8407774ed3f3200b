package io.crosswind.testbed.benchmark;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.collect.Table;
import com.google.common.collect.Tables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * Positive values by series and category, stored as CSV lines of {@code series,category,value}.
 * Series and categories keep the order of their first appearance.
 */
record ChartTable(Table<String, String, Double> values) {
  private static final String HEADER = "series,category,value";

  ChartTable() {
    this(Tables.newCustomTable(new LinkedHashMap<>(), LinkedHashMap::new));
  }

  void putValue(String series, String category, double value) {
    checkArgument(
        value > 0 && Double.isFinite(value),
        "the value of %s in %s must be positive and finite, got %s",
        category,
        series,
        value);
    values.put(series, category, value);
  }

  void addFile(Path file) throws IOException {
    for (String line : Files.readAllLines(file)) {
      List<String> fields = Splitter.on(',').splitToList(line);
      checkArgument(fields.size() == 3, "%s: expected %s, got '%s'", file, HEADER, line);
      if (!line.equals(HEADER)) {
        putValue(fields.get(0), fields.get(1), Double.parseDouble(fields.get(2)));
      }
    }
  }

  void writeFile(Path file) throws IOException {
    Stream<String> lines =
        values.cellSet().stream()
            .map(cell ->
                String.format(
                    Locale.ROOT,
                    "%s,%s,%.4g",
                    cell.getRowKey(),
                    cell.getColumnKey(),
                    cell.getValue()));
    Files.write(file, Stream.concat(Stream.of(HEADER), lines).toList());
  }
}
