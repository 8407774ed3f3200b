package io.crosswind.testbed.faults;

import com.google.common.base.Joiner;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A query whose answer discloses the version of each table that it reads.
 *
 * @param versionReader extracts those versions from a non-empty answer
 * @param model computes the answer at given versions; see {@link #formatRow}
 */
record CheckedQuery(
    String kind,
    String sql,
    List<VersionedTable> tables,
    Function<List<String>, Map<VersionedTable, Long>> versionReader,
    Function<Map<VersionedTable, Long>, Stream<String>> model) {
  static final char VALUE_SEPARATOR = '|';
  private static final int SAMPLE_SIZE = 3;

  static String formatRow(List<?> values) {
    return Joiner.on(VALUE_SEPARATOR).useForNull("NULL").join(values);
  }

  /** Describes how {@code rows} differ, as a multiset, from the answer at {@code versions}. */
  Optional<String> findDifference(List<String> rows, Map<VersionedTable, Long> versions) {
    Multiset<String> expected = HashMultiset.create(model.apply(versions).toList());
    Multiset<String> actual = HashMultiset.create(rows);
    if (expected.equals(actual)) {
      return Optional.empty();
    }
    Multiset<String> missing = Multisets.difference(expected, actual);
    Multiset<String> extra = Multisets.difference(actual, expected);
    return Optional.of(
        "expected %d rows at versions %s, got %d; %d missing such as %s; %d extra such as %s"
            .formatted(
                expected.size(),
                versions.values(),
                actual.size(),
                missing.size(),
                Iterables.limit(missing, SAMPLE_SIZE),
                extra.size(),
                Iterables.limit(extra, SAMPLE_SIZE)));
  }
}
