package io.crosswind.planner.cardinality;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.ArrayComparison;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.NullTest;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.Volatility;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.ColumnStatistics;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.ValueType;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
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
              new Column("placed_at", ValueType.of("timestamp without time zone"), true),
              new Column("note", ValueType.of("text"), false)),
          List.of("id"),
          List.of(),
          true,
          100_000,
          1000,
          Map.of(
              "note",
              new ColumnStatistics(0, 100_000, 300, List.of(), List.of(), List.of(), 0),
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
    assertSelectivity(0.2, compare("amount", "=", new Constant("5", Types.NUMERIC)));
    assertSelectivity(1e-5, compare("id", "=", Constant.ofBigint(7)));
    assertSelectivity(0.1, new NullTest(column("status"), true));
  }

  @Test
  void expectsRowsInARangeOfAColumnWithoutLists() {
    assertThat(
            estimateSelectivity(compare("note", ">=", text("a")), compare("note", "<", text("m"))))
        .isGreaterThan(1e-3);
  }

  @Test
  void addsUpArrayElements() {
    assertSelectivity(
        0.8,
        new ArrayComparison(
            Comparator.EQUAL,
            true,
            column("status"),
            new Constant("{open,\"on hold\"}", ValueType.of("text[]"))));
  }

  @Test
  void combinesBoundsOnOneColumn() {
    assertSelectivity(
        0.2,
        compare("amount", ">=", Constant.ofBigint(10)),
        new Comparison(Comparator.GREATER, Constant.ofBigint(60), column("amount")));
  }

  @Test
  void foldsDateArithmetic() {
    var now = new Constant("2026-04-11 00:00:00+00", Types.TIMESTAMPTZ);
    assertSelectivity(
        0.07, compare("placed_at", ">=", subtract(now, new Constant("7 days", Types.INTERVAL))));
    assertSelectivity(
        0.3,
        compare(
            "placed_at",
            ">=",
            subtract(
                new Call(
                    Routine.ofCast("date", now.type().name(), Volatility.STABLE),
                    List.of(now),
                    Types.DATE),
                Constant.ofBigint(30))));
    assertSelectivity(
        0.1,
        compare(
            "placed_at",
            ">=",
            new Call(Routine.ofFunction("date_trunc"), List.of(text("month"), now), now.type())));
  }

  @Test
  void matchesLikePatternAgainstCommonValues() {
    // 0.2 from the common value, and 0.55^5 of the 0.1 that the statistics do not list.
    assertSelectivity(0.205, compare("status", "~~", text("%n h_ld%")));
    assertSelectivity(0.7, compare("status", "!~~*", text("%N HOLD")));
  }

  @Property(seed = "1", tries = 300)
  void returnsFractionForAnyConstant(
      @ForAll String constant, @ForAll @IntRange(max = 4) int typeIndex) {
    String type = List.of("text", "numeric", "date", "interval", "integer[]").get(typeIndex);
    for (Column column : ORDERS.columns()) {
      for (String symbol : List.of("=", "<", ">=", "~~")) {
        assertThat(
                estimateSelectivity(
                    compare(column.name(), symbol, new Constant(constant, ValueType.of(type)))))
            .isBetween(5e-6, 1.0);
      }
    }
  }

  private static void assertSelectivity(double expected, Scalar... conjuncts) {
    assertThat(estimateSelectivity(conjuncts)).isCloseTo(expected, withinPercentage(2));
  }

  private static double estimateSelectivity(Scalar... conjuncts) {
    Function<Variable, StoredColumn> storedColumns =
        variable -> new StoredColumn(ORDERS, ORDERS.columns().get(variable.id()).name());
    return new SelectivityEstimator(
            ORDERS.columns().stream().map(each -> column(each.name())).toList(),
            storedColumns,
            operand -> storedColumns.apply((Variable) operand).countDistinctValues())
        .estimateConjunction(List.of(conjuncts));
  }

  private static Scalar compare(String columnName, String symbol, Scalar value) {
    for (Comparator comparator : Comparator.values()) {
      if (comparator.getSymbol().equals(symbol)) {
        return new Comparison(comparator, column(columnName), value);
      }
    }
    return new Call(
        Routine.ofOperator(symbol, ""), List.of(column(columnName), value), Types.BOOLEAN);
  }

  private static Scalar subtract(Scalar left, Scalar right) {
    return new Call(Routine.ofOperator("-", ""), List.of(left, right), left.type());
  }

  private static Variable column(String name) {
    int index = ORDERS.columns().stream().map(Column::name).toList().indexOf(name);
    return new Variable(index, ORDERS.columns().get(index).type());
  }

  private static Constant text(String value) {
    return new Constant(value, Types.TEXT);
  }
}
