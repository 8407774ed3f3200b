package io.crosswind.server.execution.worker;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.UserType;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StageAssumptionsTest {
  private static final Site NODE = new Site.Node("n1", 0);

  @Test
  void stageRunsOnlyWhereTheTypesThatItUsesSortAlike() {
    Stage stage =
        Stage.create(
            NODE,
            new Operation.LocalSql("SELECT NULL::\"public\".alert[]"),
            List.of(),
            1,
            new WorkEstimate(0, new WorkEstimate.Work(1, 1, 1), 0.7));
    StageAssumptions assumptions =
        StageAssumptions.create(stage, createCatalog(List.of("lo", "hi"), List.of("a")));

    assumptions.checkCatalog(NODE, createCatalog(List.of("lo", "mid", "hi"), List.of("b")));
    assertThatThrownBy(
            () -> assumptions.checkCatalog(NODE, createCatalog(List.of("hi", "lo"), List.of("a"))))
        .hasMessageContaining("another definition of type public.level");
  }

  private static Catalog createCatalog(List<String> levels, List<String> unusedLabels) {
    return new Catalog(
        1,
        new DatabaseLocale("C", "C", null),
        Map.of(),
        Map.of(),
        List.of(
            createEnum("public.level", levels),
            createEnum("public.lev", unusedLabels),
            new UserType(
                "public.alert", "CREATE TYPE public.alert AS (level public.level)", Map.of())),
        List.of(),
        Map.of());
  }

  private static UserType createEnum(String name, List<String> labels) {
    return new UserType(
        name,
        "CREATE TYPE %s AS ENUM ('%s')".formatted(name, String.join("', '", labels)),
        Map.of(),
        labels,
        null,
        false,
        Set.of());
  }
}
