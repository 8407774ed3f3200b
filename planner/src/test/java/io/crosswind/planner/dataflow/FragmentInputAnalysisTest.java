package io.crosswind.planner.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Types;
import java.util.List;
import org.junit.jupiter.api.Test;

class FragmentInputAnalysisTest {
  @Test
  void listsTheColumnThatAJoinComparesWithAnyElementOfAnArray() {
    var key = new Variable(1, Types.INTEGER);
    var first = new Variable(2, Types.INTEGER);
    var second = new Variable(3, Types.INTEGER);
    var array = new Scalar.ArrayConstructor(List.of(first, second), Types.arrayOf(Types.INTEGER));
    var join =
        new Relation.Join(
            Relation.JoinKind.INNER,
            new Relation.Input(0, List.of(key)),
            new Relation.Input(1, List.of(first, second)),
            new Scalar.ArrayComparison(Scalar.Comparator.EQUAL, /* isAny= */ true, key, array));

    assertThat(FragmentInputAnalysis.listLookupColumns(join, List.of(key)))
        .containsExactly(List.of(0));
    assertThat(FragmentInputAnalysis.listLookupColumns(join, List.of(first, second))).isEmpty();
  }
}
