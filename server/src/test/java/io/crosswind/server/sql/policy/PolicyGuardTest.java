package io.crosswind.server.sql.policy;

import static io.crosswind.server.node.TestCluster.PASSWORD;
import static io.crosswind.server.node.TestCluster.queryRows;
import static io.crosswind.server.postgres.TestPostgres.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.http.ApiClient;
import io.crosswind.server.node.TestCluster;
import io.crosswind.server.pgwire.RawClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No other name, DDL, reload or catalog reveals the rows that a policy hides. */
class PolicyGuardTest {
  private static final String SOURCE_SQL =
      """
      CREATE TABLE claims (id int PRIMARY KEY, branch text) PARTITION BY RANGE (id);
      CREATE TABLE first_claims PARTITION OF claims DEFAULT;
      INSERT INTO claims VALUES (1, 'eu'), (2, 'us'), (3, 'us');
      CREATE VIEW claim_view AS TABLE claims;
      CREATE VIEW nested_view AS TABLE claim_view;
      CREATE MATERIALIZED VIEW claim_copy AS TABLE first_claims;
      CREATE FUNCTION list_claims() RETURNS SETOF int STABLE LANGUAGE sql AS 'SELECT id FROM public.claims';
      CREATE VIEW function_view AS SELECT list_claims();
      CREATE TABLE managers AS SELECT 'ana' AS login, 'eu' AS branch;
      CREATE VIEW manager_view AS TABLE managers;
      CREATE TABLE notes AS SELECT id AS claim_id FROM claims;
      CREATE EXTENSION pg_trgm;
      CREATE EXTENSION tablefunc;
      CREATE FUNCTION get_branch(int) RETURNS text STABLE LANGUAGE sql AS 'SELECT branch FROM public.claims WHERE id = $1';
      CREATE OPERATOR @# (RIGHTARG = int, FUNCTION = get_branch);
      CREATE VIEW operator_view AS SELECT @# id FROM generate_series(1, 3) id;
      CREATE FUNCTION add_branch(text, int) RETURNS text STABLE LANGUAGE sql AS 'SELECT public.get_branch($2)';
      CREATE AGGREGATE last_branch(int) (SFUNC = add_branch, STYPE = text);
      CREATE VIEW aggregate_view AS SELECT last_branch(id) FROM generate_series(1, 3) id GROUP BY id;
      CREATE MATERIALIZED VIEW crosstab_copy AS SELECT * FROM crosstab('SELECT id, 1, branch FROM public.claims') AS t (id int, branch text);
      CREATE VIEW statistics_view AS SELECT word FROM ts_stat('SELECT to_tsvector(id::text) FROM public.claims');
      CREATE VIEW similar_managers AS SELECT login FROM managers WHERE login % 'ana';
      """;
  private static final String CLAIMS_ENTRY = "  - {name: cases, source: sales, table: claims}\n";
  private static final String TABLES =
      CLAIMS_ENTRY
          + """
            - {name: all_cases, source: sales, table: claims}
            - {name: notes, source: sales}
            - {group: branches, all_tables: true}
          """;
  private static final String CLAIMS_POLICY =
      "  - {table: cases, group: eu, row_filter: 'branch IN (SELECT branch FROM managers WHERE login = current_user)'}\n";
  private static final String NOTES_POLICY =
      "  - {table: notes, group: eu, row_filter: 'claim_id IN (SELECT id FROM cases WHERE branch = ''eu'')'}\n";
  private static final String SECTIONS =
      """
      source_groups: [{name: branches}]
      policies:
      %s%s  - {table: cases, group: auditors}
      views:
        - {name: recent_notes, sql: 'SELECT claim_id FROM notes WHERE claim_id > 0'}
        - {name: note_count, sql: 'SELECT count(*) FROM notes'}
        - {name: us_claims, sql: 'SELECT id FROM sales.claims WHERE id > 2'}
      """
          .formatted(CLAIMS_POLICY, NOTES_POLICY);

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.startSecuredWithConfig(text -> text);
    cluster.getSource().executeScript("sales", SOURCE_SQL);
    cluster.runCommand("", "add-group", "eu", "--grant", "cases");
    cluster.runCommand("", "add-group", "auditors", "--grant", "*");
    cluster.runCommand(PASSWORD, "add-user", "ana", "--group", "eu", "--grant", "*,us_claims");
    cluster.runCommand(
        PASSWORD,
        "add-user",
        "bob",
        "--group",
        "eu",
        "--grant",
        "sales.claims,claims_2027,recent_notes,note_count");
    cluster.runCommand(PASSWORD, "add-user", "auditor", "--group", "auditors,eu");
    updateConfig(text -> text);
    waitUntil(() -> runQuery("ana", "SELECT id FROM cases").equals("1"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sales.claims",
        "claims",
        "all_cases",
        "sales.first_claims",
        "claim_view",
        "sales.nested_view",
        "claim_copy",
        "function_view",
        "operator_view",
        "aggregate_view",
        "crosstab_copy",
        "statistics_view"
      })
  void wildcardGrantsNoOtherNameOfHiddenRows(String table) {
    String sql = "SELECT count(*) FROM " + table;
    assertThat(runQuery("root", sql)).isEqualTo("3");
    assertThat(runQuery("ana", sql)).contains("42501", "no wildcard grants it");
    assertThat(runQuery("ana", "SELECT has_table_privilege('%s', 'SELECT')".formatted(table)))
        .isEqualTo("f");
  }

  @Test
  void otherTablesAndExactGrantsStayReadable() {
    assertThat(runQuery("ana", "SELECT login FROM sales.manager_view")).isEqualTo("ana");
    assertThat(runQuery("ana", "TABLE similar_managers")).isEqualTo("ana");
    assertThat(runQuery("ana", "TABLE us_claims")).isEqualTo("3");
    assertThat(runQuery("ana", "EXPLAIN TABLE us_claims")).contains("rows=hidden");
    assertThat(runQuery("bob", "SELECT count(*) FROM sales.claims")).isEqualTo("3");
    assertThat(runQuery("auditor", "SELECT count(*) FROM claim_view")).isEqualTo("3");
  }

  @Test
  void wildcardGrantsNoExtensionToARestrictedUser() {
    String sql = "SELECT similarity(login, 'ana') FROM managers";
    assertThat(runQuery("root", sql)).isEqualTo("1");
    assertThat(runQuery("ana", sql)).contains("42501", "extensions.pg_trgm");
  }

  @Test
  void renamedTableStaysHidden() {
    cluster.getSource().executeScript("sales", "ALTER TABLE claims RENAME TO claims_2027");
    try {
      waitUntil(() -> runQuery("root", "SELECT count(*) FROM claims_2027").equals("3"));
      assertThat(runQuery("ana", "TABLE claims_2027")).startsWith("error 42501");
      assertThat(runQuery("bob", "TABLE claims_2027")).contains("55000", "missing table \"cases\"");
      assertThat(runQuery("ana", "TABLE sales.claims_2027")).startsWith("error 42501");
    } finally {
      cluster.getSource().executeScript("sales", "ALTER TABLE claims_2027 RENAME TO claims");
      waitUntil(() -> runQuery("ana", "SELECT id FROM cases").equals("1"));
    }
  }

  @Test
  void filterNeverBindsARenamedColumnToTheRestrictedTable() {
    cluster.getSource().executeScript("sales", "ALTER TABLE managers RENAME branch TO code");
    try {
      waitUntil(() -> runQuery("root", "SELECT code FROM managers").equals("eu"));
      assertThat(runQuery("ana", "TABLE cases")).contains("55000", "a policy must qualify");
    } finally {
      cluster.getSource().executeScript("sales", "ALTER TABLE managers RENAME code TO branch");
      waitUntil(() -> runQuery("ana", "SELECT id FROM cases").equals("1"));
    }
  }

  @Test
  void tableThatIsRemovedWithItsPolicyAfterTheAnalysisIsRefused() throws Exception {
    try (Connection connection = cluster.connect(0, "bob");
        RawClient client = RawClient.takeOver(connection)) {
      client.runQuery("BEGIN");
      assertThat(client.addParse("", "TABLE cases").addBind("rows", "", false).synchronize())
          .containsExactly("1 ", "2 ", "Z T");
      updateConfig(
          text -> text.replace(CLAIMS_ENTRY, "").replaceAll(" +- \\{table: cases.*\n", ""));

      assertThat(client.addMessage('E', "rows", 0).synchronize())
          .containsExactly("E ERROR 40001 ", "Z E");
    } finally {
      updateConfig(text -> text);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(SELECT count(*) FROM pg_stats)",
        "(SELECT sum(reltuples) FROM pg_class)",
        "pg_stat_get_xact_tuples_inserted(1259)"
      })
  void restrictedQueryCannotReadTheStatisticsOfItsStages(String value) {
    assertThat(runQuery("ana", "SELECT %s FROM cases".formatted(value))).startsWith("error 0A000");
  }

  @Test
  void ownerReadsAResultWhoseFilterReadsAnotherRestrictedTable() throws Exception {
    try (var client = new ApiClient(cluster, 0, "ana", PASSWORD)) {
      String path = client.waitForQuery(client.postSql("TABLE notes"));
      assertThat(client.getPath(path + "/results").parseJson().path("rows"))
          .hasToString("[[\"1\"]]");
    }
  }

  @Test
  void onlyTheDefinitionOfAGrantedViewDecidesItsRefusal() throws IOException {
    assertThat(
            runQuery(
                "bob",
                "WITH t AS (SELECT count(*) AS n FROM recent_notes) SELECT a.n + b.n FROM t a, t b"))
        .isEqualTo("2");
    assertThat(runQuery("bob", "TABLE note_count")).startsWith("error 42501");
    assertThat(Files.readAllLines(cluster.getDataDirectory(0).resolve("audit.log")))
        .filteredOn(line -> line.contains("permission_denied") && line.contains("TABLE note_count"))
        .hasSize(1);
  }

  @Test
  void groupWhoseEntryIsDeletedSelectsNoPolicy() throws IOException {
    Path file = cluster.getDirectory().resolve("users.yaml");
    String text = Files.readString(file);
    String sql = "SELECT count(*) FROM cases";
    assertThat(runQuery("auditor", sql)).isEqualTo("3");
    try {
      Files.writeString(file, text.replaceFirst("- name: \"auditors\"\n(  .*\n)+", ""));
      assertThat(runQuery("auditor", sql)).isEqualTo("0");
    } finally {
      Files.writeString(file, text);
    }
  }

  @Test
  void resultNeedsTheExtensionsAndTheAdministratorsRightsThatItUsed() throws Exception {
    cluster.runCommand(PASSWORD, "add-user", "eve", "--admin");
    try (var client = new ApiClient(cluster, 0, "eve", PASSWORD)) {
      List<String> paths = new ArrayList<>();
      for (String sql :
          List.of(
              "TABLE managers",
              "SELECT similarity(login, 'a') FROM managers",
              "TABLE crosswind.queries")) {
        paths.add(client.waitForQuery(client.postSql(sql)) + "/results");
      }
      assertThat(paths).allMatch(path -> client.getPath(path).status() == 200);

      cluster.runCommand("", "add-user", "eve", "--keep-password", "--grant", "managers");

      assertThat(paths)
          .map(path -> client.getPath(path).body().contains("42501"))
          .containsExactly(false, true, true);
    }
  }

  @Test
  void conditionNeverSeesAHiddenEnumLabel() {
    assertThat(runQuery("bob", "SELECT count(*) FROM pg_enum WHERE enumlabel::text::int = 1"))
        .isEqualTo("0");
  }

  @Test
  void maskedKeyDeterminesNoOtherColumn() throws Exception {
    String sql = "SELECT branch, count(*) FROM cases GROUP BY id";
    try (Connection root = cluster.connect(0, "root");
        var statement = root.createStatement()) {
      statement.execute("CREATE VIEW case_counts AS " + sql);
      assertThat(runQuery("ana", sql)).isEqualTo("eu|1");

      updateConfig(
          text -> text.replace(CLAIMS_POLICY, "  - {table: cases, group: eu, masks: {id: '0'}}\n"));

      assertThat(runQuery("ana", sql)).startsWith("error 42803");
      assertThat(runQuery("ana", "TABLE case_counts")).startsWith("error 42803");
      assertThat(runQuery("ana", sql + ", branch ORDER BY 1")).isEqualTo("eu|1; us|2");
      assertThat(runQuery("auditor", sql + " ORDER BY 1")).isEqualTo("eu|1; us|1; us|1");
    } finally {
      updateConfig(text -> text);
    }
  }

  @Test
  void usersMetricsNeedTheirOwnGrant() throws Exception {
    cluster.runCommand(PASSWORD, "add-user", "prometheus", "--grant", "crosswind.metrics");
    try (var scraper = new ApiClient(cluster, 0, "prometheus", PASSWORD);
        var ana = new ApiClient(cluster, 0, "ana", PASSWORD)) {
      waitUntil(() -> scraper.getPath("/metrics").body().contains("user=\""));

      assertThat(ana.getPath("/metrics").body())
          .contains("crosswind_queries_total")
          .doesNotContain("user=\"");
    }
  }

  @Test
  void renamedColumnKeepsItsMaskWhenItsNameIsUsedAgain() throws IOException {
    cluster.getSource().executeScript("sales", "CREATE TABLE cards AS SELECT '4111' AS number");
    try {
      updateConfig(text ->
          text.replace(
              CLAIMS_POLICY,
              CLAIMS_POLICY + "  - {table: cards, group: eu, masks: {number: NULL}}\n"));
      waitUntil(() -> runQuery("ana", "TABLE cards").equals("null"));

      cluster
          .getSource()
          .executeScript(
              "sales",
              "ALTER TABLE cards RENAME number TO old_number; ALTER TABLE cards ADD number text");
      waitUntil(() -> runQuery("root", "SELECT old_number FROM cards").equals("4111"));

      assertThat(runQuery("ana", "SELECT old_number FROM cards"))
          .contains("55000", "needs a mask too");
      updateConfig(text ->
          text.replace(
              CLAIMS_POLICY,
              CLAIMS_POLICY
                  + "  - {table: cards, group: eu, masks: {number: NULL, old_number: NULL}}\n"));
      assertThat(runQuery("ana", "TABLE cards")).isEqualTo("null|null");
    } finally {
      updateConfig(text -> text);
    }
  }

  @Test
  void renamedTableStaysHiddenWhenItsNameIsUsedAgain() throws IOException {
    cluster.getSource().executeScript("sales", "CREATE TABLE visits AS SELECT 'us' AS branch");
    try {
      updateConfig(text ->
          text.replace(
              CLAIMS_POLICY,
              CLAIMS_POLICY + "  - {table: visits, group: eu, row_filter: 'false'}\n"));
      waitUntil(() -> runQuery("ana", "TABLE visits").isEmpty());

      cluster
          .getSource()
          .executeScript(
              "sales",
              "ALTER TABLE visits RENAME TO old_visits; CREATE TABLE visits (LIKE old_visits)");
      waitUntil(() -> runQuery("root", "TABLE old_visits").equals("us"));

      assertThat(runQuery("ana", "TABLE old_visits")).startsWith("error 42501");
      cluster.getSource().executeScript("sales", "ALTER TABLE old_visits RENAME TO first_visits");
      waitUntil(() -> runQuery("root", "TABLE first_visits").equals("us"));
      assertThat(runQuery("ana", "TABLE first_visits")).startsWith("error 42501");
    } finally {
      updateConfig(text -> text);
    }
  }

  /** {@code %s} stands for {@code name}. The query follows the migration before any poll. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          swapped   | ''                            | ALTER TABLE %1$s RENAME TO swap; ALTER TABLE open_%1$s RENAME TO %1$s; ALTER TABLE swap RENAME TO open_%1$s
          attached  | PARTITION BY LIST (branch); CREATE TABLE child_%1$s PARTITION OF open_%1$s DEFAULT | ALTER TABLE open_%1$s ATTACH PARTITION %1$s FOR VALUES IN ('secret')
          inherited | ; CREATE TABLE child_%1$s () INHERITS (open_%1$s) | ALTER TABLE %1$s INHERIT open_%1$s
          """)
  void existingNameNeverShowsRestrictedRows(String name, String definitionSql, String migrationSql)
      throws IOException {
    cluster
        .getSource()
        .executeScript(
            "sales",
            ("CREATE TABLE %1$s AS SELECT 'secret' AS branch; CREATE TABLE open_%1$s (LIKE %1$s) "
                    + definitionSql)
                .formatted(name));
    try {
      updateConfig(text ->
          text.replace(
              CLAIMS_POLICY,
              CLAIMS_POLICY + "  - {table: %s, group: eu, row_filter: 'false'}\n".formatted(name)));
      waitUntil(() -> runQuery("ana", "TABLE " + name).isEmpty());
      assertThat(runQuery("ana", "TABLE sales.open_" + name)).isEmpty();

      cluster.getSource().executeScript("sales", migrationSql.formatted(name));

      assertThat(runQuery("ana", "TABLE sales.open_" + name)).startsWith("error 42501");
    } finally {
      updateConfig(text -> text);
    }
  }

  @ParameterizedTest
  @CsvSource({"logins, logins", "payments, payments_view"})
  void detachedPartitionStaysHidden(String parent, String restrictedName) throws IOException {
    Consumer<String> executor =
        sql -> cluster.getSource().executeScript("sales", sql.formatted(parent));
    executor.accept(
        """
        CREATE TABLE %1$s (branch text) PARTITION BY LIST (branch); CREATE VIEW %1$s_view AS TABLE %1$s;
        CREATE TABLE %1$s_0 PARTITION OF %1$s DEFAULT; INSERT INTO %1$s VALUES ('secret')\
        """);
    try {
      updateConfig(text ->
          text.replace(
              CLAIMS_POLICY,
              CLAIMS_POLICY
                  + "  - {table: %s, group: eu, row_filter: 'false'}\n".formatted(restrictedName)));
      waitUntil(() -> runQuery("ana", "TABLE " + restrictedName).isEmpty());

      executor.accept("ALTER TABLE %1$s DETACH PARTITION %1$s_0");
      for (int index = 1; index <= 2; index++) {
        String sql = "TABLE sales.%s_%d".formatted(parent, index);
        executor.accept("ALTER TABLE %1$s_" + (index - 1) + " RENAME TO %1$s_" + index);
        waitUntil(() -> runQuery("root", sql).equals("secret"));

        assertThat(runQuery("ana", sql)).startsWith("error 42501");
      }
    } finally {
      updateConfig(text -> text);
    }
  }

  @Test
  void renamesOutliveARebuildThatAddsAColumn() throws IOException {
    Consumer<String> executor = sql -> cluster.getSource().executeScript("sales", sql);
    executor.accept("CREATE TABLE passes AS SELECT 'secret' AS number");
    try {
      updateConfig(text ->
          text.replace(
              CLAIMS_POLICY,
              CLAIMS_POLICY + "  - {table: passes, group: eu, masks: {number: NULL}}\n"));
      waitUntil(() -> runQuery("ana", "TABLE passes").equals("null"));
      executor.accept(
          "ALTER TABLE passes RENAME TO old_passes; CREATE TABLE passes AS TABLE old_passes");
      waitUntil(() -> runQuery("root", "TABLE passes").equals("secret"));
      executor.accept(
          "ALTER TABLE passes RENAME number TO old_number; ALTER TABLE passes ADD number text");
      waitUntil(() -> runQuery("root", "SELECT old_number FROM passes").equals("secret"));

      for (String table : List.of("passes", "old_passes")) {
        executor.accept(
            "CREATE TABLE next AS SELECT *, 0 AS added FROM %1$s; DROP TABLE %1$s; ALTER TABLE next RENAME TO %1$s"
                .formatted(table));
      }
      waitUntil(() -> runQuery("root", "SELECT added FROM old_passes").equals("0"));

      assertThat(runQuery("ana", "SELECT old_number FROM passes")).startsWith("error 55000");
      assertThat(runQuery("ana", "TABLE old_passes")).startsWith("error 42501");
    } finally {
      updateConfig(text -> text);
    }
  }

  @Test
  void savedViewNeverReadsAnotherColumnOfTheSameName() throws SQLException {
    cluster.getSource().executeScript("sales", "CREATE TABLE prices AS SELECT 100 AS amount");
    waitUntil(() -> runQuery("root", "TABLE sales.prices").equals("100"));
    try (Connection root = cluster.connect(0, "root");
        var statement = root.createStatement()) {
      statement.execute("CREATE VIEW amounts AS SELECT amount FROM sales.prices");
    }

    cluster
        .getSource()
        .executeScript(
            "sales",
            "ALTER TABLE prices RENAME amount TO net; ALTER TABLE prices ADD amount int DEFAULT 119");
    waitUntil(() -> runQuery("root", "SELECT net FROM sales.prices").equals("100"));

    assertThat(runQuery("root", "TABLE amounts")).isNotEqualTo("119");
  }

  @Test
  void anotherNameOfTheServerHasTheSameGuard() throws IOException {
    String source =
        "  - {name: twin, region: r0, url: 'postgresql://reader@localhost:%d/sales'}\n"
            .formatted(cluster.getSource().getPort());
    try {
      updateConfig(text -> text.replace("\nsources:\n", "\nsources:\n" + source));
      waitUntil(() -> runQuery("ana", "SELECT login FROM twin.managers").equals("ana"));

      assertThat(runQuery("ana", "TABLE twin.claim_view")).startsWith("error 42501");
    } finally {
      updateConfig(text -> text);
    }
  }

  @Test
  void renamedColumnKeepsTheMaskOfItsLogicalName() throws IOException {
    cluster.getSource().executeScript("sales", "CREATE TABLE people AS SELECT 'secret' AS mail");
    try {
      updateConfig(text ->
          text.replace(
                  CLAIMS_ENTRY,
                  CLAIMS_ENTRY
                      + "  - {name: people, partitions: [{source: sales, columns: {email: mail}}]}\n")
              .replace(
                  CLAIMS_POLICY,
                  CLAIMS_POLICY + "  - {table: people, group: eu, masks: {email: NULL}}\n"));
      waitUntil(() -> runQuery("ana", "TABLE people").equals("null"));

      cluster
          .getSource()
          .executeScript(
              "sales",
              "ALTER TABLE people RENAME mail TO old_mail; ALTER TABLE people ADD mail text");
      waitUntil(() -> runQuery("root", "SELECT old_mail FROM people").equals("secret"));

      assertThat(runQuery("ana", "SELECT old_mail FROM people"))
          .contains("55000", "needs a mask too");
    } finally {
      updateConfig(text -> text);
    }
  }

  @Test
  void tableOfARenamedViewStaysHidden() throws IOException {
    assertSecretStaysHidden(
        "phones",
        "TABLE sales.stored_phones",
        "ALTER VIEW phones RENAME TO old_phones; CREATE VIEW phones AS SELECT ''::text AS number, 1 AS marker");
  }

  @Test
  void columnThatIsRenamedBelowARecreatedViewKeepsItsMask() throws IOException {
    assertSecretStaysHidden(
        "faxes",
        "TABLE faxes",
        "DROP VIEW faxes; ALTER TABLE stored_faxes RENAME number TO old_number; ALTER TABLE stored_faxes ADD number text, ADD marker int DEFAULT 1; CREATE VIEW faxes AS TABLE stored_faxes");
  }

  @Test
  void columnThatIsRenamedBelowAReplacedViewKeepsItsMask() throws IOException {
    assertSecretStaysHidden(
        "pagers",
        "TABLE pagers",
        "ALTER TABLE stored_pagers RENAME number TO old_number; ALTER TABLE stored_pagers ADD number text; CREATE OR REPLACE VIEW pagers AS SELECT number, 1 AS marker, old_number FROM stored_pagers");
  }

  @Test
  void columnThatIsRenamedWhileItIsUnreadableKeepsItsMask() throws IOException {
    Consumer<String> executor = sql -> cluster.getSource().executeScript("postgres", sql);
    executor.accept(
        "CREATE ROLE limited LOGIN; CREATE TABLE badges AS SELECT 'secret' AS number; GRANT SELECT ON badges TO limited");
    String source =
        "  - {name: limited, region: r0, url: 'postgresql://limited@127.0.0.1:%d/postgres'}\n"
            .formatted(cluster.getSource().getPort());
    try {
      updateConfig(text ->
          text.replace("\nsources:\n", "\nsources:\n" + source)
              .replace(CLAIMS_ENTRY, CLAIMS_ENTRY + "  - {name: badges, source: limited}\n")
              .replace(
                  CLAIMS_POLICY,
                  CLAIMS_POLICY + "  - {table: badges, group: eu, masks: {number: NULL}}\n"));
      waitUntil(() -> runQuery("ana", "TABLE badges").equals("null"));
      executor.accept("REVOKE SELECT ON badges FROM limited");
      waitUntil(() -> runQuery("root", "TABLE limited.badges").contains("42P01"));

      executor.accept(
          "ALTER TABLE badges RENAME number TO old_number; ALTER TABLE badges ADD number text; GRANT SELECT ON badges TO limited");
      waitUntil(() -> runQuery("root", "SELECT old_number FROM badges").equals("secret"));

      assertThat(runQuery("ana", "TABLE badges")).contains("55000", "needs a mask too");
    } finally {
      updateConfig(text -> text);
    }
  }

  @Test
  @ExpectedToFail(
      value = "as in PostgreSQL's row security, a filter runs in the session's time zone",
      withExceptions = AssertionError.class)
  void timeZoneOfASessionRevealsNoRow() throws Exception {
    String policy =
        "  - {table: cases, group: eu, row_filter: \"to_timestamp(id)::date < '1970-01-01'\"}\n";
    try (Connection connection = cluster.connect(0, "ana");
        var statement = connection.createStatement()) {
      updateConfig(text -> text.replace(CLAIMS_POLICY, policy));
      statement.execute("SET TimeZone = 'UTC'");
      List<String> expectedRows = queryRows(connection, "SELECT count(*) FROM cases");
      statement.execute("SET TimeZone = 'America/New_York'");

      assertThat(queryRows(connection, "SELECT count(*) FROM cases")).isEqualTo(expectedRows);
    } finally {
      updateConfig(text -> text);
    }
  }

  /** Masks a source's view, and runs {@code migrationSql}, which must give it a column marker. */
  private static void assertSecretStaysHidden(String view, String sql, String migrationSql)
      throws IOException {
    cluster
        .getSource()
        .executeScript(
            "sales",
            "CREATE TABLE stored_%1$s AS SELECT 'secret' AS number; CREATE VIEW %1$s AS TABLE stored_%1$s"
                .formatted(view));
    try {
      updateConfig(text ->
          text.replace(
              CLAIMS_POLICY,
              CLAIMS_POLICY
                  + "  - {table: %s, group: eu, masks: {number: NULL}}\n".formatted(view)));
      waitUntil(() -> runQuery("ana", "TABLE " + view).equals("null"));

      cluster.getSource().executeScript("sales", migrationSql);
      waitUntil(() -> runQuery("root", "SELECT marker FROM " + view).equals("1"));

      assertThat(runQuery("ana", sql)).doesNotContain("secret");
    } finally {
      updateConfig(text -> text);
    }
  }

  private static void updateConfig(UnaryOperator<String> change) throws IOException {
    cluster.updateConfig(
        0,
        text ->
            change.apply(
                text.replace("{name: sales,", "{name: sales, group: branches,")
                    .replace("views:\n", TABLES + SECTIONS)));
  }

  /** Returns the rows, separated by semicolons, or the error. */
  private static String runQuery(String user, String sql) {
    try (Connection connection = cluster.connect(0, user)) {
      return String.join("; ", queryRows(connection, sql));
    } catch (SQLException failure) {
      return "error %s %s".formatted(failure.getSQLState(), failure.getMessage());
    }
  }
}
