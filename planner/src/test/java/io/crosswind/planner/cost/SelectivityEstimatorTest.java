package io.crosswind.planner.cost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.ColumnStatistics;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.ArrayComparison;
import io.crosswind.planner.sql.Expression.Call;
import io.crosswind.planner.sql.Expression.Cast;
import io.crosswind.planner.sql.Expression.Constant;
import io.crosswind.planner.sql.Expression.NullTest;
import io.crosswind.planner.sql.Expression.Operator;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class SelectivityEstimatorTest {
  private static final SourceTable ORDERS =
      new SourceTable(
          "orders",
          new TableName("public", "orders"),
          List.of(
              new Column("id", ValueType.of("bigint"), true),
              new Column("status", ValueType.of("text"), false),
              new Column("amount", ValueType.of("numeric(8,2)"), true),
              new Column("placed_at", ValueType.of("timestamp without time zone"), true)),
          List.of("id"),
          List.of(),
          true,
          100_000,
          1000,
          Map.of(
              "status",
              new ColumnStatistics(
                  0.1, 4, 6, List.of("open", "on hold"), List.of(0.6, 0.2), List.of(), 0),
              "amount",
              new ColumnStatistics(
                  0, 1001, 6, List.of("5.00"), List.of(0.2), List.of("0.00", "10.00", "110.00"), 0),
              "placed_at",
              new ColumnStatistics(
                  0,
                  100_000,
                  8,
                  List.of(),
                  List.of(),
                  List.of("2026-01-01 00:00:00", "2026-04-11 00:00:00"),
                  1)));

  @Test
  void estimatesEqualityFromCommonValuesAndTheRest() {
    assertSelectivity(0.6, compare("status", "=", text("open")));
    assertSelectivity(0.05, compare("status", "=", text("lost")));
    assertSelectivity(0.3, compare("status", "<>", text("open")));
    assertSelectivity(0.2, compare("amount", "=", new Cast(Constant.ofInteger(5), "numeric")));
    assertSelectivity(1e-5, compare("id", "=", Constant.ofInteger(7)));
    assertSelectivity(0.1, new NullTest(column("status"), true));
  }

  @Test
  void addsUpArrayElements() {
    assertSelectivity(
        0.8,
        new ArrayComparison(
            "=", true, column("status"), new Constant("{open,\"on hold\"}", "text[]")));
  }

  @Test
  void combinesBoundsOnOneColumn() {
    assertSelectivity(
        0.2,
        compare("amount", ">=", Constant.ofInteger(10)),
        new Operator(">", Constant.ofInteger(60), column("amount")));
  }

  @Test
  void foldsDateArithmetic() {
    var now = new Constant("2026-04-11 00:00:00+00", "timestamp with time zone");
    assertSelectivity(
        0.07,
        compare("placed_at", ">=", new Operator("-", now, new Constant("7 days", "interval"))));
    assertSelectivity(
        0.3,
        compare(
            "placed_at", ">=", new Operator("-", new Cast(now, "date"), Constant.ofInteger(30))));
    assertSelectivity(0.1, compare("placed_at", ">=", Call.of("date_trunc", text("month"), now)));
    assertSelectivity(1 / 101.0, new Operator("=", new Cast(column("placed_at"), "date"), now));
  }

  @Test
  void matchesLikePatternAgainstCommonValues() {
    // 0.2 from the common value, and 0.55^5 of the 0.1 that the statistics do not list.
    assertSelectivity(0.205, compare("status", "~~", text("%n h_ld%")));
    assertSelectivity(0.7, compare("status", "!~~*", text("%N HOLD")));
  }

  @Test
  void countsPeriodsOfTruncatedTime() {
    assertThat(
            SelectivityEstimator.estimateDistinctCount(
                Call.of("date_trunc", text("week"), column("placed_at")), ORDERS))
        .isCloseTo(15.3, within(0.1));
  }

  @Property(seed = "1", tries = 300)
  void returnsFractionForAnyConstant(
      @ForAll String constant, @ForAll @IntRange(max = 4) int typeIndex) {
    String type = List.of("text", "numeric", "date", "interval", "integer[]").get(typeIndex);
    for (Column column : ORDERS.columns()) {
      for (String symbol : List.of("=", "<", ">=", "~~")) {
        assertThat(
                SelectivityEstimator.estimateSelectivity(
                    List.of(compare(column.name(), symbol, new Constant(constant, type))), ORDERS))
            .isBetween(5e-6, 1.0);
      }
    }
  }

  private static void assertSelectivity(double expected, Expression... conjuncts) {
    assertThat(SelectivityEstimator.estimateSelectivity(List.of(conjuncts), ORDERS))
        .isCloseTo(expected, withinPercentage(2));
  }

  private static Expression compare(String columnName, String symbol, Expression value) {
    return new Operator(symbol, column(columnName), value);
  }

  private static Expression column(String name) {
    return new Expression.Column("o", name);
  }

  private static Constant text(String value) {
    return new Constant(value, "text");
  }
}
