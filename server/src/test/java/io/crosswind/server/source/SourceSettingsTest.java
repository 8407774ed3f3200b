package io.crosswind.server.source;

import static io.crosswind.server.source.TestGateway.getError;
import static io.crosswind.server.source.TestGateway.queryValue;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source's settings do not change answers. See journal/source-settings.md. */
class SourceSettingsTest {
  private static final Path VERSION_18 =
      Path.of(System.getProperty("crosswind.home", "."), ".tools/postgresql-18/bin");

  /** The categories that affect only plans, resources, logs, logins and writes. */
  private static final String NEUTRAL_CATEGORY_REGEX =
      "^(Query Tuning|Resource Usage|Reporting and Logging|Statistics|Vacuuming|Write-Ahead Log"
          + "|Replication|Connections and Authentication|Developer Options|Lock Management"
          + "|File Locations)";

  /**
   * The three paragraphs have the settings that are fixed, the role's own, and without effect on
   * reads.
   */
  private static final Pattern CLASSIFIED_SETTING =
      Pattern.compile(
          """
          DateStyle|IntervalStyle|TimeZone|array_nulls|bytea_output|client_encoding|isn\\.weak
          |extra_float_digits|gin_fuzzy_search_limit|lc_numeric|lc_time|quote_all_identifiers
          |search_path|standard_conforming_strings|timezone_abbreviations|transform_null_equals
          |xmloption|client_min_messages|exit_on_error|(lock|statement|idle_\\w+)_timeout
          |(default_)?transaction_(isolation|read_only)

          |default_text_search_config|lc_monetary|xmlbinary|row_security|lo_compat_privileges
          |restrict_nonsystem_relation_kind|backslash_quote|transaction_timeout|lc_messages

          |(default_)?transaction_deferrable|check_function_bodies|createrole_self_grant
          |default_(table_access_method|tablespace|toast_compression)|temp_tablespaces
          |event_triggers|session_replication_role|gin_pending_list_limit|vacuum_\\w+
          |icu_validation_level|escape_string_warning|synchronize_seqscans
          |dynamic_library_path|extension_control_path|(local|session)_preload_libraries
          """,
          Pattern.COMMENTS);

  private static @Nullable TestPostgres server;
  private static TestGateway gateway;

  @BeforeAll
  static void startGateway(@TempDir Path serverDirectory, @TempDir Path directory)
      throws IOException {
    assumeTrue(Files.isDirectory(VERSION_18), "scripts/setup --tests installs PostgreSQL 18");
    server = new TestPostgres(serverDirectory, VERSION_18);
    server.executeScript(
        "postgres",
        """
        CREATE TABLE posts AS SELECT ARRAY[1] AS tags, 'é' AS title FROM generate_series(1, 4000);
        CREATE INDEX ON posts USING gin (tags);
        CREATE VIEW tagged AS SELECT count(*) FROM posts WHERE tags @> ARRAY[1];
        CREATE VIEW latin AS SELECT title, set_config('client_encoding', 'LATIN1', false) FROM posts;
        CREATE VIEW fuzzy AS SELECT set_config('gin_fuzzy_search_limit', '10', true);
        CREATE VIEW quoting AS SELECT set_config('quote_all_identifiers', 'on', false);
        CREATE EXTENSION isn;
        CREATE VIEW books AS SELECT (left(title, 0) || '978-0-393-04002-0')::isbn13 FROM posts;
        ALTER DATABASE postgres SET gin_fuzzy_search_limit = 100;
        ALTER DATABASE postgres SET enable_seqscan = off;
        ALTER ROLE reader SET isn.weak = on;
        CREATE FUNCTION configure_login() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
          IF session_user = 'reader' THEN
            SET client_encoding = LATIN1; SET quote_all_identifiers = on; SET xmloption = document;
            SET plan_cache_mode = auto; SET default_transaction_read_only = off;
            SET application_name = 'other';
          END IF;
        END $$;
        CREATE EVENT TRIGGER configure_login ON login EXECUTE FUNCTION configure_login()\
        """);
    // The only worker runs every statement.
    gateway = new TestGateway(TestGateway.createConfig(directory, server.getPort(), 2), 1);
  }

  @AfterAll
  static void stopGateway() {
    if (server != null) {
      gateway.close();
      server.close();
    }
  }

  @Test
  void ginScanReturnsEveryRow() {
    assertThat(queryOnce("SELECT count(*) FROM public.posts WHERE tags @> ARRAY[1]"))
        .isEqualTo("4000");
    assertThat(queryOnce("TABLE public.tagged", gateway.readVersion("tagged"))).isEqualTo("4000");
  }

  @Test
  void overridesALoginTrigger() {
    assertThat(queryOnce("SELECT max(title) FROM public.posts WHERE title = 'é'")).isEqualTo("é");
    assertThat(queryOnce("SELECT quote_ident('a') || 'b'::xml::text")).isEqualTo("ab");
    assertThat(queryOnce("SELECT current_setting('default_transaction_read_only')"))
        .isEqualTo("on");
    assertThat(queryOnce("SELECT count(*) FROM pg_stat_activity WHERE application_name = 'other'"))
        .isEqualTo("0");
  }

  @Test
  void overridesAConfigurationReload() {
    TestPostgres source = requireNonNull(server);
    source.executeScript("postgres", "ALTER SYSTEM SET lc_numeric = 'POSIX'");
    source.executeScript("postgres", "ALTER SYSTEM SET exit_on_error = on");
    source.executeScript("postgres", "ALTER SYSTEM SET work_mem = '5MB'");
    source.executeScript("postgres", "SELECT pg_reload_conf()");
    TestPostgres.waitUntil(() -> queryOnce("SELECT current_setting('work_mem')").equals("5MB"));

    assertThat(
            queryOnce("SELECT current_setting('lc_numeric') || current_setting('exit_on_error')"))
        .isEqualTo("Coff");
  }

  @Test
  void onlyAViewAcceptsAWrongCheckDigitAsItsRoleDoes() {
    assertThat(queryOnce("TABLE public.books", gateway.readVersion("books")))
        .isEqualTo("978-0-393-04002-9!");
    try (SnapshotLease lease = gateway.openSnapshot()) {
      assertThat(getError(lease, "SELECT '978-0-393-04002-0'::public.isbn13").message())
          .contains("invalid check digit");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"latin", "fuzzy"})
  void refusesAViewThatChangesASettingOfItsStatement(String view) {
    try (SnapshotLease lease = gateway.openSnapshot()) {
      assertThat(getError(lease, "TABLE public." + view, gateway.readVersion(view)).message())
          .contains("a function has set");
    }
    assertThat(queryOnce("SELECT max(title) FROM public.posts")).isEqualTo("é");
  }

  @Test
  void viewLeavesNoSettingOnItsConnection() {
    assertThat(queryOnce("TABLE public.quoting", gateway.readVersion("quoting"))).isEqualTo("on");
    assertThat(queryOnce("SELECT quote_ident('a')")).isEqualTo("a");
  }

  @Test
  void reportedChangeOfTheEncodingFailsTheStatement() {
    try (SnapshotLease lease = gateway.openSnapshot()) {
      assertThat(getError(lease, "SELECT set_config('client_encoding', 'LATIN1', false)").message())
          .contains("a function has set client_encoding to \"LATIN1\"");
    }
    assertThat(queryOnce("SELECT max(title) FROM public.posts")).isEqualTo("é");
  }

  @Test
  void everySessionSettingIsClassified(@TempDir Path directory) {
    try (var systemServer = new TestPostgres(directory)) {
      for (TestPostgres each : List.of(systemServer, requireNonNull(server))) {
        try (PostgresConnection connection = each.openConnection("postgres")) {
          connection.executeScript(
              "LOAD 'citext'; LOAD 'cube'; LOAD 'hstore'; LOAD 'isn'; LOAD 'ltree'; LOAD 'seg'");
          assertThat(
                  connection
                      .execute(
                          "SELECT name FROM pg_settings WHERE context ~ 'user|backend' AND category !~ $1 AND name !~ '^plpgsql'",
                          NEUTRAL_CATEGORY_REGEX)
                      .getRows())
              .extracting(row -> row.getString(0))
              .contains("gin_fuzzy_search_limit")
              .allMatch(CLASSIFIED_SETTING.asMatchPredicate());
        }
      }
    }
  }

  private static String queryOnce(String sql, TableVersion... tables) {
    try (SnapshotLease lease = gateway.openSnapshot()) {
      return queryValue(lease, sql, tables);
    }
  }
}
