package io.crosswind.server.local.schema;

import static io.crosswind.server.local.LocalFixtures.SETTINGS;
import static io.crosswind.server.local.LocalFixtures.createTable;
import static io.crosswind.server.local.LocalFixtures.executeDirect;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.collect.ImmutableMap;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.UserType;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.local.LocalFixtures;
import io.crosswind.server.query.AnalyzedQuery;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryAnalysisTest {
  private static LocalDatabase database;

  @BeforeAll
  static void startDatabase(@TempDir Path directory) {
    database = LocalFixtures.startDatabase(directory);
    database.setGrants(user -> table -> user.equals("ann") || table.name().schema().equals("crm"));
    database.installCatalog(
        LocalFixtures.createCatalog(
            List.of(new UserType("crm.tier", "CREATE TYPE crm.tier AS ENUM ('b', 'a')", Map.of())),
            createTable("public", "orders", "id bigint", "total numeric(12,2)", "note text"),
            createTable("crm", "Users", "id integer", "tier crm.tier", "name text COLLATE crm.ci"),
            createTable("crm", "broken", "id no_such_type")),
        ImmutableMap.of(
            "large", "SELECT id, total FROM orders WHERE total > 100 AND note <> 'public.large'",
            "Totals", "SELECT sum(total) AS total FROM large;",
            "unpaid", "SELECT * FROM invoices"));
  }

  @AfterAll
  static void stopDatabase() {
    database.close();
  }

  private static AnalyzedQuery analyzeQuery(String sql) {
    return database.analyzeQuery(sql, List.of(), SETTINGS, "ann");
  }

  private static QueryError getError(String sql) {
    return catchThrowableOfType(QueryException.class, () -> analyzeQuery(sql)).getError();
  }

  @Test
  void resolvesNamesTypesAndParameters() {
    AnalyzedQuery query = analyzeQuery("select total, id+1 from orders where id = $1; -- end");
    assertThat(Relations.formatTree(query.relation()))
        .isEqualToNormalizingWhitespace(
            "Project [orders.total, v1 := (orders.id + '1')] Filter orders.id = $1 Scan orders [id, total, note] partitions=[]");
    assertThat(query.parameterTypes()).containsExactly(ValueType.of("bigint"));
    assertThat(query.columns().stream().map(column -> column.name() + " " + column.type().name()))
        .containsExactly("total numeric(12,2)", "?column? bigint");
    assertThat(query.tables()).containsExactly(new TableName("public", "orders"));
    assertThat(analyzeQuery("select * from pg_class where oid = 'orders'::regclass").tables())
        .isEmpty();
  }

  @Test
  void printsConstantsExactlyUnderAnySettings() {
    var settings = new SessionSettings("Asia/Kolkata", "SQL, DMY", "postgres", -5, "hex", "crm");
    String sql = "select '1/2/2020'::timestamptz, '0.1234567890123'::float8, user, 'USER'";
    assertThat(database.analyzeQuery(sql, List.of(), settings, "o'hara").printDirectSql())
        .contains("2020-01-31 18:30:00+00", "0.1234567890123", "'o''hara'::name", "'USER'");
  }

  @Test
  void expandsNestedViews() {
    AnalyzedQuery query =
        analyzeQuery("select t.total, large.id, v.a, v from \"Totals\" t, large, large v(a)");
    assertThat(query.tables()).containsExactly(new TableName("public", "orders"));
    assertThat(Relations.formatTree(query.relation())).contains("'public.large'", "Scan orders3");
  }

  @Test
  void reportsPostgresErrorsAndUnavailableRelations() {
    assertThat(getError("select nope from orders"))
        .extracting(QueryError::sqlState, QueryError::position)
        .containsExactly("42703", 8);
    assertThat(getError("select * from missing").sqlState()).isEqualTo("42P01");
    assertThat(getError("select * from invoices").message()).contains("billing is unreachable");
    assertThat(getError("select * from unpaid").message()).contains("billing is unreachable");
    assertThat(getError("select * from crm.broken").message()).contains("no_such_type");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          25006 | delete from orders
          25006 | with d as (delete from orders returning id) select * from d
          25006 | select * into copied from orders
          25006 | create table t (a int)
          25006 | copy orders to stdout
          25006 | do 'begin end'
          25006 | end
          25006 | begin
          25006 | select (select id from (select * from orders for share) o)
          42601 | select 1; end; drop table orders
          42601 | /* empty */ ;
          0A000 | select query_to_xml('select * from orders', true, true, '')
          0A000 | select table_to_xml('orders', true, true, '')
          0A000 | select * from ts_stat('select note::tsvector from orders')
          0A000 | select 1 order by (select pg_read_file('PG_VERSION'))
          0A000 | select set_config('role', 'none', false)
          0A000 | select pg_advisory_lock(1), lo_creat(1)
          0A000 | select pg_reload_conf()
          0A000 | select ctid from orders
          """)
  void refusesAllButReadOnlySelect(String sqlState, String sql) {
    assertThat(getError(sql).sqlState()).isEqualTo(sqlState);
    assertThat(analyzeQuery("select 1").printDirectSql()).isEqualTo("SELECT 1");
  }

  @Test
  void refusesTextBeyondLimits() {
    assertThat(getError("select 1" + " ".repeat(1 << 20)).sqlState()).isEqualTo("54000");
    assertThat(getError("select 1" + "+1".repeat(500)).sqlState()).isEqualTo("54001");
    assertThat(getError("select 1" + "+1".repeat(100_000)).sqlState()).isEqualTo("54001");
    assertThat(getError("select '\0'").sqlState()).isEqualTo("22021");
  }

  @Test
  void informationSchemaShowsEachUsersTables() {
    String sql =
        "SELECT string_agg(table_name, ' ' ORDER BY table_name) FROM information_schema.tables"
            + " WHERE table_schema IN ('public', 'crm')";
    assertThat(executeDirect(database, sql, "ann"))
        .containsExactly(List.of("Totals Users large orders"));
    assertThat(executeDirect(database, sql, "bob")).containsExactly(List.of("Users"));
  }

  @Test
  void loginsCannotReadEmptyTablesOrOtherSessionsWithoutAnalysis() {
    assertThatThrownBy(() ->
            executeDirect(database, "SELECT table_to_xml('public.orders', true, true, '')", "ann"))
        .hasMessageContaining("permission denied");
    assertThatThrownBy(() ->
            LocalFixtures.executeStage(
                database, "TABLE public.orders", List.of(), List.of(), new CancellationToken()))
        .hasMessageContaining("permission denied");
    assertThat(
            executeDirect(
                database, "SELECT 1 FROM pg_stat_activity WHERE query ~* 'select'", "ann"))
        .isEmpty();
  }

  @Test
  void runsNoFurtherStatementInConstraintOfDomain(@TempDir Path otherDirectory) {
    var domain =
        new UserType(
            "public.checked",
            "CREATE DOMAIN public.checked AS int CHECK (true); CREATE ROLE injected",
            Map.of());
    try (LocalDatabase other = LocalFixtures.startDatabase(otherDirectory)) {
      other.installCatalog(LocalFixtures.createCatalog(List.of(domain)), Map.of());

      assertThat(executeDirect(other, "SELECT 1 FROM pg_roles WHERE rolname = 'injected'", "ann"))
          .isEmpty();
    }
  }
}
