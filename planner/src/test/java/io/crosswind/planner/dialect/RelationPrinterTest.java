package io.crosswind.planner.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Types;
import java.util.List;
import org.junit.jupiter.api.Test;

class RelationPrinterTest {
  @Test
  void innerInputDoesNotCaptureTheVariablesOfAnOuterOne() {
    var value = new Variable(1, Types.BIGINT);
    var maximum = new Variable(2, Types.BIGINT);
    var total =
        new Aggregate(
            new Relation.Input(1, List.of(value)),
            List.of(),
            List.of(),
            List.of(AggregateCall.of(maximum, Routine.ofFunction("max", "bigint"), value)));
    for (JoinKind kind : List.of(JoinKind.INNER, JoinKind.SEMI)) {
      var join =
          new Join(
              kind,
              new Relation.Input(0, List.of(value)),
              total,
              new Comparison(Comparator.EQUAL, value, maximum));
      assertThat(PostgresDialect.printLocalSql(join))
          .startsWith("SELECT t1.c0")
          .contains("(t1.c0 = ");
    }
  }
}
