package io.crosswind.testbed.client;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.crosswind.testbed.client.QueryOutcome.Failed;
import io.crosswind.testbed.client.QueryOutcome.Succeeded;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.Oid;

/**
 * Compares an outcome with the reference's. It allows only what PostgreSQL leaves open: the order
 * of rows that ORDER BY does not distinguish, the choice among rows that tie at a LIMIT, and the
 * last digits of floating-point values, which depend on the order of summation.
 */
public enum AnswerComparator {
  /** Requires PostgreSQL's text, column names and column types. */
  EXACT,
  /** For other engines: also ignores trailing zeros of numbers and of fractional seconds. */
  IGNORING_FORMAT;

  private static final MathContext FLOAT4_PRECISION = new MathContext(4);
  private static final MathContext FLOAT8_PRECISION = new MathContext(10);
  private static final Pattern FINITE_NUMBER = Pattern.compile("-?[\\d.]+(e[-+]\\d+)?");
  private static final Pattern TRAILING_ZEROS = Pattern.compile("\\.0+$|(\\.\\d*[1-9])0+$");
  private static final int MAX_EXAMPLE_ROW_COUNT = 3;

  /** Returns a description of the first difference, or empty if the outcomes are equivalent. */
  public Optional<String> findDifference(String sql, QueryOutcome expected, QueryOutcome actual) {
    if (expected instanceof Succeeded(Answer expectedAnswer, _)
        && actual instanceof Succeeded(Answer actualAnswer, _)) {
      return findAnswerDifference(sql, expectedAnswer, actualAnswer);
    }
    if (expected instanceof Failed(String expectedState, _)
        && actual instanceof Failed(String actualState, _)
        && expectedState.equals(actualState)) {
      return Optional.empty();
    }
    return describeMismatch("outcome", describeOutcome(expected), describeOutcome(actual));
  }

  private Optional<String> findAnswerDifference(String sql, Answer expected, Answer actual) {
    if (this == EXACT && !expected.columnNames().equals(actual.columnNames())) {
      return describeMismatch("column names", expected.columnNames(), actual.columnNames());
    }
    List<Integer> typeOids = expected.columnTypeOids();
    if (!actual.columnTypeOids().isEmpty() && !typeOids.equals(actual.columnTypeOids())) {
      return describeMismatch("column type OIDs", typeOids, actual.columnTypeOids());
    }
    List<List<@Nullable String>> expectedRows = normalizeRows(expected, typeOids);
    List<List<@Nullable String>> actualRows = normalizeRows(actual, typeOids);
    int rowCount = expectedRows.size();
    if (rowCount != actualRows.size()) {
      return Optional.of(
          "expected %d rows, got %d; %s"
              .formatted(rowCount, actualRows.size(), describeRows(expectedRows, actualRows)));
    }
    ResultOrder order = ResultOrder.parseQuery(sql, expected.columnNames());
    for (int index = 0; index < rowCount; index++) {
      if (!selectSortKey(expectedRows.get(index), order)
          .equals(selectSortKey(actualRows.get(index), order))) {
        return describeMismatch(
            "row " + (index + 1), expectedRows.get(index), actualRows.get(index));
      }
    }
    int determinedCount = rowCount - countRowsTiedAtLimit(expectedRows, order);
    expectedRows = expectedRows.subList(0, determinedCount);
    actualRows = actualRows.subList(0, determinedCount);
    return HashMultiset.create(expectedRows).equals(HashMultiset.create(actualRows))
        ? Optional.empty()
        : Optional.of(describeRows(expectedRows, actualRows));
  }

  /**
   * Returns the number of final rows that share the last row's sort key under a LIMIT. A last row
   * with a key of its own is compared in full, although it could tie with a row that was cut off.
   */
  private static int countRowsTiedAtLimit(List<List<@Nullable String>> rows, ResultOrder order) {
    if (!order.isLimited() || rows.isEmpty()) {
      return 0;
    }
    List<@Nullable String> lastKey = selectSortKey(rows.getLast(), order);
    long tiedCount =
        rows.reversed().stream()
            .takeWhile(row -> selectSortKey(row, order).equals(lastKey))
            .count();
    return tiedCount > 1 ? (int) tiedCount : 0;
  }

  private static List<@Nullable String> selectSortKey(
      List<@Nullable String> row, ResultOrder order) {
    var key = new ArrayList<@Nullable String>();
    order.sortColumnIndexes().forEach(index -> key.add(row.get(index)));
    return key;
  }

  private List<List<@Nullable String>> normalizeRows(Answer answer, List<Integer> typeOids) {
    var rows = new ArrayList<List<@Nullable String>>();
    for (List<@Nullable String> row : answer.rows()) {
      var values = new ArrayList<@Nullable String>();
      for (int index = 0; index < row.size(); index++) {
        String value = row.get(index);
        values.add(value == null ? null : normalizeValue(value, typeOids.get(index)));
      }
      rows.add(values);
    }
    return rows;
  }

  private String normalizeValue(String value, int typeOid) {
    if ((typeOid == Oid.FLOAT4 || typeOid == Oid.FLOAT8)
        && FINITE_NUMBER.matcher(value).matches()) {
      MathContext precision = typeOid == Oid.FLOAT4 ? FLOAT4_PRECISION : FLOAT8_PRECISION;
      return new BigDecimal(value).round(precision).stripTrailingZeros().toString();
    }
    return this == EXACT ? value : TRAILING_ZEROS.matcher(value).replaceFirst("$1");
  }

  private static String describeRows(
      List<List<@Nullable String>> expectedRows, List<List<@Nullable String>> actualRows) {
    Multiset<List<@Nullable String>> expected = HashMultiset.create(expectedRows);
    Multiset<List<@Nullable String>> actual = HashMultiset.create(actualRows);
    return "missing rows %s, unexpected rows %s"
        .formatted(
            Iterables.limit(Multisets.difference(expected, actual), MAX_EXAMPLE_ROW_COUNT),
            Iterables.limit(Multisets.difference(actual, expected), MAX_EXAMPLE_ROW_COUNT));
  }

  private static String describeOutcome(QueryOutcome outcome) {
    return switch (outcome) {
      case Succeeded succeeded -> succeeded.answer().rows().size() + " rows";
      case Failed failed -> "error " + failed.sqlState() + " " + failed.message();
    };
  }

  private static Optional<String> describeMismatch(String subject, Object expected, Object actual) {
    return Optional.of("%s: expected %s, got %s".formatted(subject, expected, actual));
  }
}
