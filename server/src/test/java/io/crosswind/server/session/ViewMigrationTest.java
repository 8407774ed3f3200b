package io.crosswind.server.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.UserType;
import io.crosswind.server.cluster.SavedView;
import io.crosswind.server.cluster.ViewSnapshot;
import io.crosswind.server.cluster.ViewStore;
import io.crosswind.server.cluster.ViewTransaction;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.query.ViewDefinition;
import io.crosswind.server.security.AccessControl;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ViewMigrationTest {
  private static final TableName TABLE = new TableName("public", "t");

  @Test
  void savesInputsOfViewThatEarlierReleaseSaved(@TempDir Path directory) throws Exception {
    var snapshot =
        new ViewSnapshot(
            1,
            List.of(
                new SavedView(
                    "old",
                    "ana",
                    "SELECT public.x FROM public.t public(x) WHERE 'new'::public.phase IS NOT NULL")));
    var commit = new CompletableFuture<ViewTransaction>();
    ViewStore store =
        Reflection.newProxy(
            ViewStore.class,
            (_, method, arguments) ->
                method.getName().equals("commitTransaction")
                    ? commit.complete((ViewTransaction) arguments[0])
                    : snapshot);
    ClusterConfig config = TestConfigs.createConfig(directory, 1, "sources: []");
    var table =
        new LogicalTable(
            TABLE, List.of(new Column("id", Types.BIGINT, false)), List.of(), null, List.of());
    try (var database =
        LocalDatabase.start(
            new LocalDatabase.Options(directory.resolve("postgres"), null, 1, 1 << 20, "UTC"))) {
      var views =
          new ViewCatalog(
              () -> config,
              database,
              store,
              new AccessControl(null, directory.resolve("audit.log"), Set::of));

      views.installCatalog(
          new Catalog(
              1,
              new DatabaseLocale("C", "C", null),
              Map.of(TABLE, table),
              Map.of(),
              List.of(
                  new UserType(
                      "public.phase",
                      "CREATE TYPE public.phase AS ENUM ('new')",
                      Map.of(),
                      List.of("new"),
                      null,
                      false,
                      Set.of(),
                      Map.of("crm.1", "new"),
                      List.of(),
                      Set.of(),
                      false)),
              List.of(),
              Map.of()));
      views.installLatestViews();

      assertThat(commit).isDone();
      SavedView saved = commit.join().savedViews().getFirst();
      assertThat(commit.join().expectedVersions()).isEqualTo(Map.of("old", 0L));
      assertThat(saved.inputs())
          .containsExactly(new ViewDefinition.Input(TABLE, List.of("id"), Map.of("id", "bigint")));
      assertThat(saved.enumLabels()).isEqualTo(Map.of("crm.1", "new"));
      assertThat(ViewCatalog.listInputNames(saved)).doesNotContain("x");
    }
  }

  @Test
  void viewOfEarlierReleaseKeepsNoCastThatMayRoundAWidenedColumn(@TempDir Path directory) {
    var inputs = List.of(new ViewDefinition.Input(TABLE, List.of("id"), Map.of("id", "integer")));
    var table =
        new LogicalTable(
            TABLE, List.of(new Column("id", Types.NUMERIC, false)), List.of(), null, List.of());
    var settings = new SessionSettings("UTC", "ISO, MDY", "postgres", 1, "hex", "public");
    try (var database =
        LocalDatabase.start(
            new LocalDatabase.Options(directory.resolve("postgres"), null, 1, 1 << 20, "UTC"))) {
      database.installCatalog(
          new Catalog(
              1,
              new DatabaseLocale("C", "C", null),
              Map.of(TABLE, table),
              Map.of(),
              List.of(),
              List.of(),
              Map.of()),
          Stream.of("bigint", "numeric")
              .map(type ->
                  new ViewDefinition(
                      type + "_ids",
                      "SELECT COALESCE((t.id)::%s, '0'::%1$s) FROM public.t".formatted(type),
                      inputs,
                      null,
                      Map.of(),
                      null,
                      Map.of(),
                      List.of()))
              .toList());

      assertThat(database.analyzeQuery("TABLE numeric_ids", List.of(), settings, "").columns())
          .hasSize(1);
      assertThatThrownBy(() -> database.analyzeQuery("TABLE bigint_ids", List.of(), settings, ""))
          .hasMessageContaining("unavailable");
    }
  }
}
