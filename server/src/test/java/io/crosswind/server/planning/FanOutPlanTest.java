package io.crosswind.server.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.local.process.LocalOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the plans of joins that multiply rows. {@code cases/duplicates.sql} checks the rows. */
class FanOutPlanTest {
  private static final Catalog CATALOG = PlanFixtures.createCatalog();
  private static final String JOINS =
      " FROM tokens t JOIN bills b ON b.item = t.owner JOIN sales s ON s.user_id = b.user_id"
          + " JOIN users u ON u.team = s.item WHERE t.owner < 20";

  private static LocalDatabase database;

  @BeforeAll
  static void startDatabase(@TempDir Path directory) {
    database = LocalDatabase.start(new LocalOptions(directory, null, 2, 1L << 30, "UTC"));
    database.installCatalog(CATALOG, Map.of());
  }

  @AfterAll
  static void stopDatabase() {
    database.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DISTINCT kind, tier",
        "count(DISTINCT kind), max(tier), bool_or(kind = 1)",
        "count(DISTINCT kind || tier)"
      })
  void removesDuplicatesBelowAnAggregateThatIgnoresThem(String selectList) {
    assertThat(findStatement(createPlan("SELECT " + selectList + JOINS), "tokens"))
        .containsAnyOf("GROUP BY", "DISTINCT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "count(DISTINCT kind), array_agg(tier)",
        "DISTINCT kind, tier, random()",
        "DISTINCT kind, count(*) OVER (PARTITION BY tier)"
      })
  void keepsDuplicatesThatTheResultDependsOn(String selectList) {
    Plan plan = createPlan("SELECT " + selectList + JOINS);

    assertThat(findStatement(plan, "tokens")).doesNotContain("GROUP BY", "DISTINCT");
    assertThat(listJoinKinds(plan)).doesNotContain(Relation.JoinKind.SEMI);
  }

  @Test
  void testsAnInputForAMatchIfNoColumnOfItIsRead() {
    String sql =
        "SELECT DISTINCT b.user_id%s FROM tokens t JOIN bills b ON b.item = t.owner WHERE t.owner < 20";

    assertThat(listJoinKinds(createPlan(sql.formatted("")))).containsOnly(Relation.JoinKind.SEMI);
    assertThat(listJoinKinds(createPlan(sql.formatted(", kind"))))
        .containsOnly(Relation.JoinKind.INNER);
  }

  @Test
  void filtersByTuplesUnlessAColumnOfTheKeyIsConstant() {
    String sql =
        "SELECT n.key FROM tokens t JOIN notes n ON n.score = t.owner AND n.topic = t.kind WHERE t.token::text LIKE 'a%'";

    assertThat(findStatement(createPlan(sql), "notes")).contains("EXISTS", "$1", "$2");
    assertThat(findStatement(createPlan(sql + " AND t.kind = 1"), "notes"))
        .doesNotContain("EXISTS");
  }

  @Test
  void joinsInJavaOnADisjunctionWhoseKeyJavaCannotEvaluate() {
    Plan plan =
        createPlan(
            "SELECT count(n.key) FROM tokens t LEFT JOIN notes n ON md5(n.key::text) = md5(t.token::text) OR n.score = t.owner");

    assertThat(listJoinKinds(plan)).containsOnly(Relation.JoinKind.LEFT);
  }

  private static Plan createPlan(String sql) {
    return PlanFixtures.createPlanSpace(
            database, CATALOG, SessionSettings.createDefault("UTC"), sql, Set.of("join_shipping"))
        .choosePlan(
            PlanFixtures.createCostModel(1),
            ExecutionProgress.NOT_STARTED,
            new SplittableRandom(1));
  }

  private static String findStatement(Plan plan, String tableName) {
    return plan.stages().stream()
        .map(Stage::operation)
        .filter(Operation.SourceSql.class::isInstance)
        .map(Operation.SourceSql.class::cast)
        .filter(statement -> statement.tables().contains(new TableName("public", tableName)))
        .findFirst()
        .orElseThrow()
        .sql();
  }

  private static List<Relation.JoinKind> listJoinKinds(Plan plan) {
    List<Relation.JoinKind> kinds = new ArrayList<>();
    for (Stage stage : plan.stages()) {
      if (stage.operation() instanceof Operation.Evaluate evaluation) {
        Relations.visit(
            evaluation.relation(),
            each -> {
              if (each instanceof Relation.Join join) {
                kinds.add(join.kind());
              }
            });
      }
    }
    return kinds;
  }
}
