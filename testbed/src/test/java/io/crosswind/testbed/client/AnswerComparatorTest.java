package io.crosswind.testbed.client;

import static io.crosswind.testbed.client.AnswerComparator.EXACT;
import static io.crosswind.testbed.client.AnswerComparator.IGNORING_FORMAT;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.testbed.client.QueryOutcome.Failed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.postgresql.core.Oid;

class AnswerComparatorTest {
  private static final String UNORDERED = "SELECT a, b FROM t";
  private static final String ORDERED = "SELECT a, b FROM t ORDER BY t.a DESC";

  @Property(seed = "1", tries = 200)
  void acceptsPermutationsAndRejectsDuplicatedRows(
      @ForAll @Size(min = 1, max = 20) List<@IntRange(max = 3) Integer> values, @ForAll long seed) {
    List<String> rows = new ArrayList<>(values.stream().map(value -> value + ",x").toList());
    QueryOutcome expected = createOutcome(Oid.TEXT, rows);
    Collections.shuffle(rows, new Random(seed));
    assertThat(EXACT.findDifference(UNORDERED, expected, createOutcome(Oid.TEXT, rows))).isEmpty();
    rows.add(rows.getFirst());
    assertThat(EXACT.findDifference(UNORDERED, expected, createOutcome(Oid.TEXT, rows)))
        .isPresent();
  }

  @Test
  void comparesRowMultiplicity() {
    assertThat(compareRows(UNORDERED, "1,x 1,x 2,y", "1,x 2,y 2,y")).isPresent();
  }

  @Test
  void requiresSortOrderExceptAmongTies() {
    assertThat(compareRows(ORDERED, "2,x 2,y 1,z", "2,y 2,x 1,z")).isEmpty();
    assertThat(compareRows(ORDERED, "2,x 2,y 1,z", "1,z 2,x 2,y")).isPresent();
    assertThat(compareRows(ORDERED, "2,x 1,y 1,z", "2,x 1,y 1,w")).isPresent();
  }

  @Test
  void acceptsOtherTiedRowsOnlyAtTheLimit() {
    assertThat(compareRows(ORDERED + " LIMIT 3", "2,x 1,y 1,z", "2,x 1,y 1,w")).isEmpty();
    assertThat(compareRows(ORDERED + " LIMIT 3", "2,x 1,y 1,z", "2,w 1,y 1,z")).isPresent();
    assertThat(compareRows(ORDERED + " LIMIT 2", "2,x 1,y", "2,x 1,w")).isPresent();
  }

  @Test
  void ignoresOrderByInSubqueriesAndLiterals() {
    String sql = "SELECT a, b FROM (SELECT * FROM t ORDER BY a) s WHERE b <> ' order by a'";
    assertThat(compareRows(sql, "1,x 2,y", "2,y 1,x")).isEmpty();
  }

  @Test
  void requiresIdenticalOrderForSortKeyOutsideTheOutput() {
    assertThat(compareRows(UNORDERED + " ORDER BY lower(c)", "1,x 1,y", "1,y 1,x")).isPresent();
  }

  @Test
  void toleratesRoundingOnlyInFloatingPointColumns() {
    List<String> expected = List.of("1,0.30000000000000004");
    List<String> actual = List.of("1,0.3");
    assertThat(
            EXACT.findDifference(
                UNORDERED, createOutcome(Oid.FLOAT8, expected), createOutcome(Oid.FLOAT8, actual)))
        .isEmpty();
    assertThat(
            EXACT.findDifference(
                UNORDERED,
                createOutcome(Oid.NUMERIC, expected),
                createOutcome(Oid.NUMERIC, actual)))
        .isPresent();
  }

  @Test
  void ignoresNumericScaleOnlyForOtherEngines() {
    QueryOutcome expected = createOutcome(Oid.NUMERIC, List.of("10,1.50"));
    QueryOutcome actual = createOutcome(Oid.NUMERIC, List.of("10.00,1.5"));
    assertThat(EXACT.findDifference(UNORDERED, expected, actual)).isPresent();
    assertThat(IGNORING_FORMAT.findDifference(UNORDERED, expected, actual)).isEmpty();
  }

  @Test
  void comparesColumnTypesAndSqlStates() {
    assertThat(
            EXACT.findDifference(
                UNORDERED, createOutcome(Oid.INT4, List.of()), createOutcome(Oid.INT8, List.of())))
        .isPresent();
    var divisionByZero = new Failed("22012", "division by zero");
    assertThat(EXACT.findDifference(UNORDERED, divisionByZero, new Failed("22012", ""))).isEmpty();
    assertThat(EXACT.findDifference(UNORDERED, divisionByZero, new Failed("XX000", "")))
        .isPresent();
  }

  private static Optional<String> compareRows(String sql, String expected, String actual) {
    return EXACT.findDifference(
        sql,
        createOutcome(Oid.TEXT, Stream.of(expected.split(" ", -1)).toList()),
        createOutcome(Oid.TEXT, Stream.of(actual.split(" ", -1)).toList()));
  }

  private static QueryOutcome createOutcome(int secondTypeOid, List<String> rows) {
    return new QueryOutcome.Succeeded(
        new Answer(
            List.of("a", "b"),
            List.of(Oid.INT4, secondTypeOid),
            rows.stream().map(row -> Arrays.asList(row.split(",", -1))).toList()),
        null);
  }
}
