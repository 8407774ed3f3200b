package io.crosswind.planner.constant;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Volatility;
import io.crosswind.planner.schema.ValueType;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An operand is written {@code text::type}. An empty result means that it is not certain. */
class ConstantEvaluatorTest {
  @ParameterizedTest
  @CsvSource({
    "2::integer, *, 3::integer, integer, 6, 6",
    "1.50::numeric, *, 2.0::numeric, numeric, 3.000, 3",
    "1.5::numeric, -, 2::numeric, numeric, -0.5, -0.5",
    "2147483647::integer, +, 1::integer, integer, , 2147483648",
    "6::integer, /, 3::integer, integer, , 2",
    "1::double precision, +, 1::double precision, double precision, , 2",
    "1970-03-01::date, -, 1::integer, date, 1970-02-28, 5011200",
    "1::integer, +, 1969-12-30::date, date, 1969-12-31, -86400",
    "2024-03-01::date, -, 2024-02-01::date, integer, 29, 29",
    "1970-01-01::date, +, 3000000::integer, date, , 259200000000",
    "1970-01-01::date, +, 1 day::interval, timestamp without time zone, , 86400",
  })
  void evaluatesOperator(
      String left,
      String symbol,
      String right,
      String type,
      @Nullable String expectedText,
      double expectedEstimate) {
    var operator =
        new Routine(Routine.Syntax.OPERATOR, symbol, "", List.of(), Volatility.IMMUTABLE, true);
    var call =
        new Call(operator, List.of(parseConstant(left), parseConstant(right)), ValueType.of(type));

    assertThat(ConstantEvaluator.evaluateCall(call))
        .isEqualTo(expectedText == null ? null : new Constant(expectedText, call.type()));
    assertThat(ConstantEvaluator.estimateValue(call))
        .hasFieldOrPropertyWithValue("number", expectedEstimate);
  }

  @ParameterizedTest
  @CsvSource({
    "7::integer, bigint, 7",
    "40000::integer, smallint, ",
    "2.5::numeric, integer, ",
    "2::integer, real, ",
    "2::integer, text, ",
    "2::text, integer, ",
    "a::character varying(3), text, a",
    "abc::text, character varying(2), ",
    "a ::character(2), text, ",
    "2024-02-29::date, timestamp without time zone, 2024-02-29 00:00:00",
    "2024-02-29::date, timestamp with time zone, ",
    "2024-02-29 23:00:00+00::timestamp with time zone, date, ",
    "infinity::date, timestamp without time zone, ",
    "2023-02-30::text, date, ",
    "2023-13-01::text, date, ",
  })
  void evaluatesCast(String operand, String type, @Nullable String expectedText) {
    assertThat(ConstantEvaluator.evaluateCast(parseConstant(operand), ValueType.of(type)))
        .isEqualTo(expectedText == null ? null : new Constant(expectedText, ValueType.of(type)));
  }

  @ParameterizedTest
  @CsvSource({
    "1.0::numeric, EQUAL, 1::integer, true",
    "9007199254740993::bigint, GREATER, 9007199254740992::bigint, true",
    "NaN::numeric, GREATER, 1::numeric, ",
    "2024-02-29::date, LESS, 2024-03-01::date, true",
    "2024-02-29::date, EQUAL, 2024-02-29 00:00:00+00::timestamp with time zone, ",
    "a::text, NOT_EQUAL, A::text, true",
    "a::text, LESS, B::text, ",
    "a ::character(2), EQUAL, a::bpchar, true",
    "1 day::interval, EQUAL, 24:00:00::interval, ",
  })
  void comparesConstants(
      String left, Comparator comparator, String right, @Nullable Boolean expectedResult) {
    assertThat(ConstantEvaluator.compare(comparator, parseConstant(left), parseConstant(right)))
        .isEqualTo(expectedResult);
  }

  private static Constant parseConstant(String operand) {
    int separator = operand.indexOf("::");
    return new Constant(
        operand.substring(0, separator), ValueType.of(operand.substring(separator + 2)));
  }
}
