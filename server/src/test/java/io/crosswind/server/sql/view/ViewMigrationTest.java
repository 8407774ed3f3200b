package io.crosswind.server.sql.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.common.reflect.Reflection;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.UserType;
import io.crosswind.server.cluster.view.SavedView;
import io.crosswind.server.cluster.view.ViewSnapshot;
import io.crosswind.server.cluster.view.ViewStore;
import io.crosswind.server.cluster.view.ViewTransaction;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.SecurityConfig;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.local.process.LocalOptions;
import io.crosswind.server.query.TypeBinding;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ViewMigrationTest {
  private static final TableName TABLE = new TableName("public", "t");

  private static final String VIEW_SQL =
      "SELECT public.x FROM public.t public(x) WHERE 'new'::public.phase IS NOT NULL";
  private static final Map<String, String> LABELS_BY_ID = Map.of("crm.1", "new");

  @Test
  void savesInputsOfViewThatEarlierReleaseSaved(@TempDir Path directory) throws Exception {
    ViewTransaction commit = migrateView(directory, new SavedView("old", "ana", VIEW_SQL));

    SavedView saved = commit.savedViews().getFirst();
    assertThat(commit.expectedVersions()).isEqualTo(Map.of("old", 0L));
    assertThat(saved.inputs())
        .containsExactly(new ViewDefinition.Input(TABLE, List.of("id"), Map.of("id", "bigint")));
    assertThat(saved.enumLabels()).isEqualTo(LABELS_BY_ID);
    assertThat(ViewCatalog.listInputNames(saved)).doesNotContain("x");
  }

  static List<List<TypeBinding>> listIncompleteBindings() {
    long hash =
        Hashing.farmHashFingerprint64()
            .hashUnencodedChars("CREATE TYPE public.phase AS ENUM ('new')")
            .asLong();
    return List.of(
        List.of(),
        List.of(
            new TypeBinding(
                "TYPE public.phase", hash, Map.of(), List.of("new"), Map.of(), Map.of())));
  }

  @ParameterizedTest
  @MethodSource("listIncompleteBindings")
  void savesTheBindingsThatAViewLacks(List<TypeBinding> bindings, @TempDir Path directory)
      throws Exception {
    var origin =
        new ViewDefinition.Origin(VIEW_SQL, List.of(), SessionSettings.createDefault("UTC"));
    var definition =
        new ViewDefinition("old", VIEW_SQL, List.of(), null, Map.of(), origin, Map.of(), bindings);

    ViewTransaction commit = migrateView(directory, new SavedView(definition, "ana", 7, List.of()));

    SavedView saved = commit.savedViews().getFirst();
    assertThat(commit.expectedVersions()).isEqualTo(Map.of("old", 7L));
    assertThat(saved.typeBindings())
        .extracting(TypeBinding::labelsById)
        .containsExactly(LABELS_BY_ID);
    assertThat(saved.enumLabels()).isEqualTo(LABELS_BY_ID);
    assertThat(saved.origin()).isEqualTo(origin);
  }

  private static ViewTransaction migrateView(Path directory, SavedView view) throws Exception {
    var snapshot = new ViewSnapshot(1, List.of(view));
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
            new LocalOptions(directory.resolve("postgres"), null, 1, 1 << 20, "UTC"))) {
      var views =
          new ViewCatalog(
              () -> config,
              database,
              store,
              new AccessControl(
                  new SecurityConfig(true, null, null), directory.resolve("audit.log"), Set::of));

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
      return commit.join();
    }
  }

  @Test
  void viewOfEarlierReleaseFailsOnlyIfAColumnThatItReadsHasAnotherType(@TempDir Path directory) {
    var table =
        new LogicalTable(
            TABLE, List.of(new Column("id", Types.NUMERIC, false)), List.of(), null, List.of());
    var settings = new SessionSettings("UTC", "ISO, MDY", "postgres", 1, "hex", "public");
    try (var database =
        LocalDatabase.start(
            new LocalOptions(directory.resolve("postgres"), null, 1, 1 << 20, "UTC"))) {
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
                      "SELECT t.id FROM public.t",
                      List.of(new ViewDefinition.Input(TABLE, List.of("id"), Map.of("id", type))),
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
