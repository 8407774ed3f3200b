package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.crosswind.server.node.TestCluster;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.SoftAssertions;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Queries one node in front of sources that differ and change. Each test has its own tables. */
class SourceSemanticsTest {
  private static final int PLAN_COUNT = 3;

  private static TestPostgres server;
  private static TestNode node;
  private final SoftAssertions assertions = new SoftAssertions();

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
    for (String database : List.of("a", "b", "c", "spare", "ascii ENCODING SQL_ASCII LOCALE 'C'")) {
      server.executeScript("postgres", "CREATE DATABASE " + database + " TEMPLATE template0");
    }
    server.executeScript("a", "CREATE EXTENSION citext");
    server.executeScript(
        "b",
        "CREATE SCHEMA ext; CREATE EXTENSION hstore SCHEMA ext; CREATE EXTENSION citext SCHEMA ext");
    server.executeScript(
        "c",
        """
        ALTER ROLE reader IN DATABASE c SET timezone_abbreviations = 'India';
        ALTER DATABASE c SET search_path = app, public; CREATE SCHEMA app;
        CREATE TABLE other AS SELECT generate_series(1, 3) AS id\
        """);
    node =
        new TestNode(
            directory.resolve("node"), server, List.of("a", "b", "c", "spare", "ascii"), "");
  }

  @AfterAll
  static void stopNode() {
    node.close();
    server.close();
  }

  @AfterEach
  void checkAssertions() {
    assertions.assertAll();
  }

  @Test
  void viewsAndPoliciesRunUnderTheRolesSearchPath() {
    server.executeScript(
        "a",
        """
        CREATE TABLE accounts (id int, email citext); INSERT INTO accounts VALUES (1, 'Ann@x.org'), (2, 'b');
        CREATE FUNCTION is_ann(e citext) RETURNS boolean LANGUAGE sql AS $$ SELECT e = 'ann@x.org' $$;
        CREATE FUNCTION is_vip(e citext) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN e = 'B'; END $$;
        CREATE VIEW anns AS SELECT id FROM accounts WHERE is_ann(email);
        CREATE VIEW vips AS SELECT id FROM accounts WHERE is_vip(email);
        CREATE TABLE secured AS TABLE accounts; ALTER TABLE secured ENABLE ROW LEVEL SECURITY;
        CREATE POLICY only_ann ON secured USING (is_ann(email))\
        """);
    server.executeScript(
        "c",
        """
        CREATE TABLE rates AS SELECT 2::numeric AS rate;
        CREATE FUNCTION get_rate() RETURNS numeric LANGUAGE sql STABLE AS $$ SELECT rate FROM rates $$;
        CREATE VIEW prices AS SELECT 10 * get_rate() AS price\
        """);
    node.awaitTable("a.secured");
    node.awaitTable("c.prices");
    expectRows("TABLE a.anns", "1");
    expectRows("TABLE a.vips", "2");
    expectRows("SELECT id FROM a.secured", "1");
    expectRows("TABLE c.prices", "20");
  }

  @Test
  void functionsOfIndexesAndConstraintsArePlannedUnderTheRolesSearchPath() throws IOException {
    server.executeScript(
        "c",
        """
        CREATE FUNCTION app.inner_key(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower($1)';
        CREATE FUNCTION app.outer_key(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT inner_key($1)';
        CREATE TABLE indexed AS SELECT 'A' AS name; CREATE INDEX ON indexed (outer_key(name));
        CREATE TABLE checked (name text NOT NULL CHECK (name = 'A'), CHECK (outer_key(name) <> ''));
        INSERT INTO checked VALUES ('A')\
        """);
    node.configure(
        "checked",
        "tables: [{name: checked, partition_column: name, partitions: [{source: c, values: [A]}]}]\n");
    expectRows("SELECT * FROM c.indexed, checked", "A|A");
  }

  @Test
  void queryWithTwoClocksIsRefused() {
    server.executeScript(
        "a",
        """
        CREATE FUNCTION read_clock() RETURNS timestamptz LANGUAGE plpgsql STABLE AS 'BEGIN RETURN NOW (); END';
        CREATE FUNCTION wrap_clock() RETURNS timestamptz LANGUAGE sql STABLE RETURN read_clock();
        CREATE FUNCTION get_epoch() RETURNS timestamptz LANGUAGE sql STABLE RETURN 'epoch'::timestamptz;
        CREATE VIEW called_clock AS SELECT wrap_clock() AS at, now() AS own;
        CREATE VIEW barrier_clock WITH (security_barrier) AS SELECT now() AS at;
        CREATE VIEW outer_clock AS TABLE barrier_clock;
        CREATE FUNCTION run_sql(sql text, OUT result timestamptz) LANGUAGE plpgsql STABLE AS 'BEGIN EXECUTE sql INTO result; END';
        CREATE VIEW dynamic_clock AS SELECT run_sql('SELECT now()') AS at;
        CREATE FUNCTION read_compiled_clock() RETURNS timestamptz LANGUAGE internal STABLE AS 'now';
        CREATE VIEW compiled_clock AS SELECT read_compiled_clock() AS at;
        CREATE FUNCTION read_view() RETURNS timestamptz LANGUAGE sql STABLE AS 'SELECT at FROM outer_clock';
        CREATE VIEW indirect_clock AS SELECT read_view() AS at;
        CREATE VIEW xml_clock AS SELECT substring(query_to_xml('SELECT now()', true, true, '')::text, '<now>(.*)</now>')::timestamptz AS at;
        CREATE VIEW no_clock AS SELECT get_epoch() AS at\
        """);
    node.awaitTable("a.no_clock");
    for (String view :
        List.of(
            "a.called_clock",
            "a.barrier_clock",
            "a.outer_clock",
            "a.dynamic_clock",
            "a.compiled_clock",
            "a.indirect_clock",
            "a.xml_clock")) {
      expectRows(
          "WITH v AS (TABLE %s) SELECT count(*) FROM v JOIN v w USING (at)".formatted(view), "1");
      expectRows("SELECT count(*) FROM %1$s v JOIN %1$s w USING (at)".formatted(view), "1");
      expectRows("SELECT at = now(), at::date = current_date FROM " + view, "t|t");
      expectRows(
          "SELECT max(at) = now() FROM %s, generate_series(1, 2) n WHERE at = now() AND random() < n GROUP BY at"
              .formatted(view),
          "t");
      for (String sql :
          List.of(
              "SELECT max(at) = now() FROM %s",
              "SELECT now() FROM generate_series(1, 2) LEFT JOIN %s ON at IS NULL")) {
        assertions.assertThat(node.query(sql.formatted(view))).matches("0A000 .*two times.*");
      }
    }
    expectRows("SELECT at = own FROM a.called_clock", "t");
    expectRows("SELECT at < now() FROM a.no_clock", "t");
  }

  @Test
  void tableWithCopiesAndTheirClocksIsReadOnlyOnce() throws IOException {
    for (String source : List.of("a", "b")) {
      server.executeScript(
          source, "CREATE VIEW copied_clock WITH (security_barrier) AS SELECT now() AS at");
    }
    node.configure(
        "copied_clock", "tables: [{name: copied_clock, copies: [{source: a}, {source: b}]}]\n");
    expectRows("SELECT count(at) FROM copied_clock", "1");
    assertThat(node.query("SELECT count(*) FROM copied_clock v JOIN copied_clock w USING (at)"))
        .matches("0A000 .*two times.*");
  }

  @Test
  void userDefinedCastOfAColumnRunsInItsScan() {
    server.executeScript(
        "a",
        """
        CREATE TYPE priority AS ENUM ('lo');
        CREATE FUNCTION format_priority(priority) RETURNS text IMMUTABLE LANGUAGE sql RETURN 'Low';
        CREATE CAST (priority AS text) WITH FUNCTION format_priority;
        CREATE TABLE claims AS SELECT 1 AS id, 'lo'::priority AS priority
        """);
    node.awaitTable("a.claims");
    expectRows("SELECT priority::text || to_char(id, 'FM9') FROM a.claims", "Low1");
    for (int seed = 0; seed < 10; seed++) {
      assertThat(
              node.query(
                  "SELECT priority, priority || to_char(count(*), 'FM9') FROM a.claims GROUP BY 1",
                  seed))
          .isEqualTo("lo|Low1");
      assertThat(
              node.query(
                  "SELECT * FROM a.claims WHERE priority::text || to_char(id, 'FM9') = 'Low1' UNION TABLE a.claims",
                  seed))
          .isEqualTo("1|lo");
      assertThat(
              node.query(
                  "SELECT max(s.priority::text) FROM a.claims s JOIN a.claims t ON s.priority || to_char(t.id, 'FM9') = t.priority || '1'",
                  seed))
          .isEqualTo("Low");
      for (String rows :
          List.of(
              "(TABLE a.claims OFFSET 0) t",
              "generate_series(1, 1) id LEFT JOIN a.claims USING (id)")) {
        assertThat(node.query("SELECT priority || to_char(id, 'FM9') FROM " + rows, seed))
            .matches("Low1|0A000 .*user-defined cast.*");
      }
    }
  }

  /** PostgreSQL estimates that the left join is cheaper before the inner one, and then fails. */
  @Test
  void leftJoinConditionDoesNotFailOnRowsThatAnEarlierJoinRemoves() {
    server.executeScript(
        "a",
        """
        CREATE TABLE periods AS
          SELECT id, CASE WHEN id = 1 THEN 'year' ELSE 'timezone' END AS unit FROM generate_series(1, 30) id;
        CREATE TABLE selected_periods AS SELECT 1 AS id FROM generate_series(1, 5000);
        ANALYZE periods, selected_periods
        """);
    node.awaitTable("a.selected_periods");
    String sql =
        "SELECT count(q.id) FROM a.periods p JOIN a.selected_periods s ON %s LEFT JOIN a.periods q"
            + " ON q.id = extract(day FROM date_trunc(p.unit, timestamp '2020-01-01'))::int %s";
    expectRows(sql.formatted("s.id = p.id", ""), "5000");
    expectRows(sql.formatted("s.id <= p.id", "WHERE p.id = 1"), "5000");
  }

  @Test
  void storedSizeIsRefusedForAValueThatHasLeftItsTable() {
    server.executeScript(
        "a", "CREATE TABLE memos AS SELECT repeat('x', 100000) AS body, 'abc' AS label");
    node.awaitTable("a.memos");
    expectRows("SELECT pg_column_size(body) < 2000 FROM a.memos", "t");
    for (String sql :
        List.of(
            "SELECT pg_column_size(body) FROM (TABLE a.memos UNION ALL TABLE a.memos) m",
            "SELECT pg_column_size(coalesce(body, '')) FROM a.memos",
            "SELECT pg_column_size(m.*) FROM a.memos m",
            "SELECT pg_column_size(x) FROM a.memos, upper('abc') x",
            "SELECT pg_column_size(x) FROM a.memos, text_larger(body, '') x",
            "SELECT x, pg_column_size(x) FROM (SELECT lag(body, random()::int) OVER () AS x FROM a.memos) m",
            "SELECT pg_column_size(label::varchar(20)) FROM a.memos",
            "SELECT pg_column_compression((SELECT body FROM a.memos))")) {
      expectError(sql, "0A000", "need a plain column");
    }
  }

  @Test
  void clockOfAScanIsNotNullForUnmatchedRows() {
    server.executeScript(
        "a",
        "CREATE VIEW offers WITH (security_barrier) AS SELECT 1 AS id, now() + '1 day' AS expires");
    node.awaitTable("a.offers");
    String join = "FROM generate_series(1, 4) n LEFT JOIN a.offers ON id = n AND expires > now()";
    expectRows("SELECT count(*), count(id) " + join, "4|1");
    for (String sql :
        List.of("SELECT count(now()) %s", "SELECT count(*) %s WHERE now() > '2000-01-01'")) {
      assertThat(node.query(sql.formatted(join))).matches("4|0A000 .*two times.*");
    }
  }

  @Test
  void userDefinedCastKeepsItsValueOrIsRefused() {
    server.executeScript(
        "a",
        """
        CREATE TYPE step AS ENUM ('new', 'void');
        CREATE DOMAIN checked_step AS step;
        CREATE FUNCTION format_step(step) RETURNS text IMMUTABLE LANGUAGE plpgsql AS
          $$BEGIN RETURN format('%s-%s', 1 / ($1 IS DISTINCT FROM 'void')::int, $1); END$$;
        CREATE CAST (step AS text) WITH FUNCTION format_step;
        CREATE FUNCTION abbreviate_step(step) RETURNS bpchar IMMUTABLE LANGUAGE sql RETURN 'N'::bpchar;
        CREATE CAST (step AS bpchar) WITH FUNCTION abbreviate_step;
        CREATE TABLE tasks (id int, step step, checked checked_step);
        INSERT INTO tasks VALUES (1, 'new', 'new'), (2, NULL, NULL), (3, 'void', NULL)
        """);
    node.awaitTable("a.tasks");
    String suffix = " || to_char(id, 'FM9')";
    expectRows("SELECT step::char(2)::text%s FROM a.tasks WHERE id = 1".formatted(suffix), "N1");
    expectRows("SELECT checked::text%s FROM a.tasks WHERE id = 1".formatted(suffix), "1-new1");
    expectRows("SELECT step%s IS NULL FROM a.tasks WHERE id = 2".formatted(suffix), "t");
    expectRows("SELECT step::text%s FROM a.tasks WHERE id = 2".formatted(suffix), "1-2");
    Map.of(
            "SELECT count(step::text) FROM generate_series(1, 2) n LEFT JOIN a.tasks ON id = n AND id = 1 AND step::text = '1-new'",
            "2",
            "SELECT count(CASE WHEN to_char(id, 'FM9') < '3' THEN step::text END) FROM a.tasks",
            "2",
            "SELECT count(step::text) FILTER (WHERE to_char(id, 'FM9') < '3') FROM a.tasks",
            "2",
            "SELECT count(step::text) FROM a.tasks WHERE to_char(id, 'FM9') < '3'",
            "2",
            "SELECT enum_first(NULL::step)::text",
            "1-new",
            "SELECT enum_first(NULL::step)::checked_step::text",
            "1-new")
        .forEach((sql, expected) ->
            assertions
                .assertThat(node.query(sql))
                .as(sql)
                .matches(expected + "|0A000 .*user-defined cast.*"));
    expectRows("SELECT enum_first(NULL::step), to_json(1)", "new|1");
  }

  @Test
  void updateOfATemporaryTableDoesNotIgnoreAUserDefinedCast() throws SQLException {
    server.executeScript(
        "a",
        """
        CREATE TYPE grade AS ENUM ('lo');
        CREATE FUNCTION format_grade(grade) RETURNS text IMMUTABLE LANGUAGE sql RETURN 'Low';
        CREATE CAST (grade AS text) WITH FUNCTION format_grade;
        CREATE TABLE grades AS SELECT 'lo'::grade AS grade, '' AS label
        """);
    node.awaitTable("a.grades");
    try (Connection connection = node.connect("preferQueryMode=simple");
        var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE copied AS TABLE a.grades");
      try {
        statement.execute("UPDATE copied SET label = grade::text");
        assertThat(TestCluster.queryRows(connection, "SELECT label FROM copied"))
            .containsExactly("Low");
      } catch (SQLException failure) {
        if (!"0A000".equals(failure.getSQLState())) {
          throw failure;
        }
      }
    }
  }

  @Test
  void writeOfATemporaryTableIsRefusedOnlyIfItNeedsAUserDefinedCast() throws Exception {
    server.executeScript(
        "a",
        """
        CREATE TYPE tier AS ENUM ('lo', 'hi'); CREATE DOMAIN checked_tier AS tier;
        CREATE FUNCTION format_tier(tier) RETURNS text IMMUTABLE LANGUAGE sql RETURN 'Low';
        CREATE CAST (tier AS text) WITH FUNCTION format_tier AS ASSIGNMENT;
        CREATE FUNCTION parse_tier(varchar) RETURNS tier IMMUTABLE LANGUAGE sql RETURN 'hi'::tier;
        CREATE CAST (varchar AS tier) WITH FUNCTION parse_tier;
        CREATE FUNCTION encode_tier(tier) RETURNS json IMMUTABLE LANGUAGE sql RETURN '1'::json;
        CREATE CAST (tier AS json) WITH FUNCTION encode_tier;
        CREATE TABLE tiers (id int, tier tier, checked checked_tier, history tier[], label text);
        INSERT INTO tiers VALUES (1, 'lo', 'lo', '{lo}', 'lo')
        """);
    node.awaitTable("a.tiers");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement();
        var update = connection.prepareStatement("UPDATE copied SET tier = ?::tier");
        var insert =
            connection.prepareStatement(
                "INSERT INTO copied (tier) VALUES (?)" + ", (?)".repeat(100))) {
      statement.execute("CREATE TEMP TABLE copied AS TABLE a.tiers");
      statement.execute("CREATE UNIQUE INDEX ON copied (id)");
      String conflictClause = " ON CONFLICT (id) DO UPDATE SET label = copied.tier";
      for (String sql :
          List.of(
              "UPDATE copied SET label = tier",
              "UPDATE copied SET label = checked::text -- comment",
              "UPDATE copied SET label = label || coalesce(tier, 'hi')",
              "UPDATE copied SET label = quote_literal(history[1])",
              "UPDATE copied SET label = (history::text[])[1]",
              "UPDATE copied SET label = to_json(copied)",
              "UPDATE copied SET label = jsonb_build_array(ROW(history))",
              "UPDATE copied SET tier = 'High'::varchar::tier",
              "DELETE FROM copied WHERE tier::text <> 'Low'",
              "INSERT INTO copied (label) VALUES (''), ('lo'::tier)",
              "INSERT INTO copied (label) SELECT tier FROM copied",
              "INSERT INTO copied VALUES (1)" + conflictClause,
              "INSERT INTO copied SELECT 1" + conflictClause,
              "CREATE TEMP TABLE defined (label text DEFAULT 'lo'::tier)",
              "CREATE TEMP TABLE defined (tier tier CHECK (tier::text = 'Low'))",
              "ALTER TABLE copied ADD note text DEFAULT 'lo'::tier::text",
              "ALTER TABLE copied ADD CHECK (tier::text <> 'Low')",
              "ALTER TABLE copied ALTER id TYPE numeric(9, 0), ALTER tier TYPE text",
              "ALTER TABLE copied ALTER COLUMN label SET DATA TYPE text[] COLLATE \"C\" USING ARRAY[label, tier::text]")) {
        expectCastError(sql, () -> statement.execute(sql));
      }
      update.setString(1, "lo");
      expectCastError("varchar parameter", update::execute);
      CopyManager copyManager = connection.unwrap(PGConnection.class).getCopyAPI();
      String copy = "COPY copied (tier) FROM STDIN WHERE ";
      expectCastError(
          copy, () -> copyManager.copyIn(copy + "tier::text <> 'Low'", new StringReader("lo\n")));
      assertions.assertAll();
      assertThat(TestCluster.queryRows(connection, "TABLE copied"))
          .containsExactly("1|lo|lo|{lo}|lo");

      statement.execute(
          """
          UPDATE copied SET tier = 'hi', label = concat(tier, tier::varchar, history::text, id::text, to_json(id));
          INSERT INTO copied SELECT 1 ON CONFLICT (id) DO UPDATE SET checked = 'hi'::text::tier;
          ALTER TABLE copied ALTER history TYPE text, ALTER id TYPE int USING E'1'::int + id, ALTER tier SET DEFAULT 'lo', ADD CHECK (tier >= 'lo')
          """);
      assertThat(TestCluster.queryRows(connection, "TABLE copied"))
          .containsExactly("2|hi|hi|{lo}|lolo{lo}11");
      assertThat(copyManager.copyIn(copy + "tier > 'lo'", new StringReader("lo\nhi\n")))
          .isEqualTo(1);
      for (int number = 1; number <= 101; number++) {
        insert.setObject(number, "lo", Types.OTHER);
      }
      assertThat(insert.executeUpdate()).isEqualTo(101);
    }
  }

  private void expectCastError(String description, ThrowingCallable write) {
    assertions
        .assertThat(catchThrowable(write))
        .as(description)
        .isInstanceOfSatisfying(
            SQLException.class,
            failure ->
                assertThat(failure.getSQLState() + " " + failure.getMessage())
                    .matches("0A000 .*user-defined cast of type .*tier.*"));
  }

  @Test
  @ExpectedToFail(value = "a node lacks the cast's function", withExceptions = AssertionError.class)
  void userDefinedCastRunsAboveAnOuterJoin() {
    server.executeScript(
        "a",
        """
        CREATE TYPE severity AS ENUM ('lo');
        CREATE FUNCTION format_severity(severity) RETURNS text IMMUTABLE LANGUAGE sql RETURN 'Low';
        CREATE CAST (severity AS text) WITH FUNCTION format_severity;
        CREATE TABLE alerts AS SELECT 1 AS id, 'lo'::severity AS severity
        """);
    node.awaitTable("a.alerts");
    assertThat(
            node.query(
                "SELECT severity::text FROM c.other LEFT JOIN a.alerts USING (id) WHERE id = 1"))
        .isEqualTo("Low");
  }

  @Test
  @ExpectedToFail(
      value = "a view that calls age with one argument counts as having its source's clock",
      withExceptions = AssertionError.class)
  void ageInAViewHasTheTimeOfTheQuery() {
    server.executeScript(
        "a",
        """
        CREATE TABLE birthdays AS SELECT 1 AS id, timestamptz '2020-01-01' AS born_at;
        CREATE VIEW ages AS SELECT id, age(born_at) FROM birthdays
        """);
    server.executeScript("c", "CREATE TABLE birthday_cards AS SELECT 1 AS id");
    node.awaitTable("a.ages");
    node.awaitTable("c.birthday_cards");
    assertThat(
            node.query(
                "SELECT count(now() - age) FROM c.birthday_cards LEFT JOIN a.ages USING (id)"))
        .isEqualTo("1");
  }

  @Test
  void storedClockWordHasTheTimeOfTheQuery() {
    server.executeScript("a", "CREATE TABLE deadlines AS SELECT 'now' AS word");
    node.awaitTable("a.deadlines");
    assertThat(node.query("SELECT word::timestamptz = now() FROM a.deadlines")).isEqualTo("t");
  }

  @Test
  @ExpectedToFail(
      value = "a stage prints an offset that the next stage's PostgreSQL cannot parse",
      withExceptions = AssertionError.class)
  void timestampPassesBetweenStagesInAZoneWithAnOffsetOf16Hours() throws SQLException {
    server.executeScript(
        "a", "CREATE TABLE departures AS SELECT timestamptz '2020-01-02 20:00+00' AS at");
    node.awaitTable("a.departures");
    // TM makes the format depend on the locale, so only a node evaluates it.
    String sql = "SELECT to_char(at, 'TMDy HH24') FROM a.departures";
    try (Connection connection = node.connect("preferQueryMode=simple");
        var statement = connection.createStatement()) {
      statement.execute("SET TimeZone = 'ZONE+15'");
      assertThat(TestCluster.queryRows(connection, sql)).containsExactly("Thu 05");
      statement.execute("SET TimeZone = 'ZONE+16'");
      assertThatCode(
              () -> assertThat(TestCluster.queryRows(connection, sql)).containsExactly("Thu 04"))
          .doesNotThrowAnyException();
    }
  }

  @Test
  void savedViewKeepsItsEnumLabelIfTheSecondSourceSwapsLabels() throws SQLException {
    for (String source : List.of("a", "b")) {
      server.executeScript(
          source,
          "CREATE TYPE berth_kind AS ENUM ('p', 'q'); CREATE TABLE berths (id int, kind berth_kind); INSERT INTO berths VALUES (1, 'p'), (2, 'q')");
      node.awaitTable(source + ".berths");
    }
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE VIEW q_berths AS SELECT id FROM b.berths WHERE kind = 'q'");
    }
    server.executeScript(
        "b",
        """
        ALTER TYPE berth_kind RENAME VALUE 'p' TO 'x'; ALTER TYPE berth_kind RENAME VALUE 'q' TO 'p';
        ALTER TYPE berth_kind RENAME VALUE 'x' TO 'q'; CREATE TABLE swapped_berths ()
        """);
    node.awaitTable("b.swapped_berths");
    assertThat(node.query("TABLE q_berths")).matches("(?s)2|55000 .*");
  }

  @Test
  void viewWithSystemColumnNamesFollowsItsDefinition() {
    server.executeScript(
        "a",
        """
        CREATE VIEW extents AS SELECT 1.5::numeric(3,1) AS xmin, 'a'::text COLLATE "C" AS ctid;
        COMMENT ON VIEW extents IS 'bounding boxes'
        """);
    node.awaitTable("a.extents");
    for (int seed = 0; seed < 10; seed++) {
      assertThat(node.query("SELECT e, ctid < 'B', to_char(xmin, 'FM9.9') FROM a.extents e", seed))
          .isEqualTo("(1.5,a)|f|1.5");
    }
    server.executeScript("a", "DROP VIEW extents; CREATE TABLE extents AS SELECT 2 AS width");
    TestPostgres.waitUntil(() -> node.query("SELECT width FROM a.extents").equals("2"));
  }

  @Test
  void parameterMayBeANewEnumLabel() throws SQLException {
    server.executeScript(
        "a",
        "CREATE TYPE phase AS ENUM ('draft'); CREATE TABLE drafts AS SELECT 1 AS id, 'draft'::phase AS p");
    node.awaitTable("a.drafts");
    try (Connection connection = node.connect("stringtype=unspecified");
        java.sql.PreparedStatement prepared =
            connection.prepareStatement("SELECT id FROM a.drafts WHERE p <> ?")) {
      for (String label : List.of("sent", "read")) {
        server.executeScript("a", "ALTER TYPE phase ADD VALUE '%s'".formatted(label));
        prepared.setString(1, label);
        assertThat(TestCluster.readRows(prepared.executeQuery())).containsExactly("1");
      }
    }
  }

  @Test
  void objectsOnTheRolesPathNeverReplaceBuiltInOnes() {
    server.executeScript(
        "c",
        """
        CREATE FUNCTION cardinality(int[]) RETURNS int LANGUAGE sql AS 'SELECT -1';
        CREATE FUNCTION round(float8, int) RETURNS int LANGUAGE sql AS 'SELECT -1';
        CREATE TABLE lists AS SELECT ARRAY[1, 2] AS items, 1.25 AS n; CREATE VIEW list_view AS TABLE lists\
        """);
    node.awaitTable("c.list_view");
    expectRows("SELECT cardinality(items) FROM c.lists", "2");
    expectRows("SELECT round(n, 1) FROM c.list_view", "1.3");
    assertions
        .assertThat(node.query("SELECT cardinality(items) FROM c.list_view"))
        .matches("2|0A000 .*overrides");
  }

  @Test
  void timeZoneAbbreviationsOfTheRoleApplyInsideViewsOnly() {
    server.executeScript(
        "c",
        """
        CREATE TABLE calls AS SELECT '2024-01-01 12:00 IST'::text AS s;
        CREATE VIEW parsed_calls AS SELECT s, s::timestamptz AS at FROM calls\
        """);
    node.awaitTable("c.parsed_calls");
    expectRows("SELECT count(*) FROM c.calls WHERE s::timestamptz = '2024-01-01 12:00 IST'", "1");
    expectRows("SELECT s::timestamptz - at FROM c.parsed_calls", "03:30:00");
  }

  @Test
  void detectsChangesInsideTypesAndCollations() {
    server.executeScript(
        "b",
        """
        CREATE TYPE pair AS (x int, y int); CREATE TYPE nest AS (p pair[]);
        CREATE DOMAIN price AS numeric(10, 0);
        CREATE COLLATION sorting (provider = icu, locale = 'und');
        CREATE TABLE pairs (id int, p pair); INSERT INTO pairs VALUES (1, (10, 20));
        CREATE TABLE nests AS SELECT 1 AS id, ROW(ARRAY[(10, 20)::pair])::nest AS n;
        CREATE TABLE offers (id int, p price); INSERT INTO offers VALUES (1, 2);
        CREATE TABLE words (id int, w text COLLATE sorting); INSERT INTO words VALUES (1, '10'), (2, '9')\
        """);
    node.awaitTable("b.words");
    server.executeScript("b", "ALTER TYPE pair DROP ATTRIBUTE x, ADD ATTRIBUTE z int");
    expectRows("SELECT (n).p[1].y FROM b.nests JOIN c.other USING (id)", "20");
    expectRows("SELECT (p).y FROM b.pairs JOIN c.other USING (id)", "20");
    server.executeScript(
        "b",
        """
        ALTER TABLE offers ALTER p TYPE numeric; DROP DOMAIN price; CREATE DOMAIN price AS numeric(10, 2);
        ALTER TABLE offers ALTER p TYPE price; UPDATE offers SET p = 2.49\
        """);
    expectRows("SELECT p FROM b.offers JOIN c.other USING (id)", "2.49");
    server.executeScript(
        "b",
        """
        ALTER TABLE words ALTER w TYPE text; DROP COLLATION sorting;
        CREATE COLLATION sorting (provider = icu, locale = 'und-u-kn');
        ALTER TABLE words ALTER w TYPE text COLLATE sorting\
        """);
    expectRows("SELECT w FROM b.words JOIN c.other USING (id) ORDER BY w", "9; 10");
  }

  @Test
  void extensionTypesHaveTheirOperators() throws IOException, SQLException {
    server.executeScript(
        "a",
        "CREATE TABLE emails (id int, e citext, f citext); INSERT INTO emails VALUES (1, 'Ann', 'ANN'), (2, 'bob', 'x')");
    server.executeScript(
        "b",
        """
        CREATE EXTENSION ltree; CREATE EXTENSION cube SCHEMA pg_catalog; CREATE EXTENSION lo SCHEMA pg_catalog;
        CREATE TABLE emails (id int, e ext.citext, f ext.citext); INSERT INTO emails VALUES (3, 'aNN', 'y');
        CREATE TABLE things (id int, attrs ext.hstore, path ltree, box cube, blob lo);
        INSERT INTO things VALUES (1, 'k=>v', 'a.b', '(1, 2)', 7)\
        """);
    node.awaitTable("a.emails");
    node.awaitTable("b.things");
    node.configure(
        "emails",
        """
        tables: [{name: emails, partitions: [{source: a}, {source: b}]}]
        views: [{name: same, sql: 'SELECT id FROM emails WHERE e IS NOT DISTINCT FROM f'}]
        """);
    expectRows(
        "SELECT to_jsonb(t) -> 'attrs', attrs -> 'k', attrs['k'], akeys(attrs) FROM b.things t",
        "{\"k\": \"v\"}|v|v|{k}");
    expectRows("SELECT path || 'c'::text, cube_dim(box), blob FROM b.things", "a.b.c|2|7");
    expectRows("SELECT id FROM emails WHERE e = 'ANN' ORDER BY id", "1; 3");
    expectRows(
        "SELECT id FROM emails WHERE e LIKE 'an%' AND e IN ('ann', 'z') ORDER BY id", "1; 3");
    expectRows("SELECT id FROM emails WHERE e IS NOT DISTINCT FROM f", "1");
    expectRows("SELECT id FROM a.emails WHERE nullif(e, f) IS NULL", "1");
    expectRows("SELECT CASE e WHEN 'BOB' THEN 1 END FROM a.emails WHERE id = 2", "1");
    expectRows("TABLE same", "1");
    assertions
        .assertThat(node.query("EXPLAIN SELECT id FROM b.emails WHERE e = 'ANN'"))
        .contains("OPERATOR(ext.=)");
    expectRows("SELECT lower(e), count(*) FROM emails GROUP BY e ORDER BY e", "ann|2; bob|1");
    expectRows("SELECT count(DISTINCT e), max(e) FROM emails", "2|bob");
    expectRows("SELECT x.id, y.id FROM a.emails x JOIN b.emails y USING (e)", "1|3");
    expectRows("SELECT id FROM a.emails WHERE e IN (SELECT e FROM b.emails)", "1");
    expectRows("SELECT count(*) FROM (SELECT e FROM a.emails UNION SELECT e FROM b.emails) u", "2");
    String oid = node.query("SELECT 'citext'::regtype::oid");
    try (Connection connection = node.connect("prepareThreshold=-1&binaryTransferEnable=" + oid);
        ResultSet rows = connection.prepareStatement("SELECT e FROM b.emails").executeQuery()) {
      assertThat(rows.next()).isTrue();
      assertThat(rows.getBytes(1)).asString().isEqualTo("aNN");
    }
  }

  @Test
  void otherBaseTypesNeverBehaveAsText() {
    server.executeScript(
        "b",
        """
        CREATE EXTENSION intarray;
        CREATE FUNCTION to_document(query_int) RETURNS json LANGUAGE sql AS $$ SELECT '{}'::json $$;
        CREATE CAST (query_int AS json) WITH FUNCTION to_document;
        CREATE TABLE filters AS SELECT 1 AS id, '1&2'::query_int AS q\
        """);
    node.awaitTable("b.filters");
    expectRows("SELECT q, q::text || 'x' FROM b.filters JOIN c.other USING (id)", "1 & 2|1 & 2x");
    expectError("SELECT q || 'x'::text FROM b.filters", "42883", "without a cast to text");
    assertions
        .assertThat(node.query("SELECT to_json(q), o.id FROM b.filters, c.other o LIMIT 1"))
        .matches("(?s)\\{}.*|42883 .*");
  }

  @Test
  void sqlAsciiIsPaddedByCharacters() {
    String script =
        "CREATE TABLE labels AS SELECT i AS id, ('é' || i % 10)::char(4) AS c FROM generate_series(1, 20000) i; ANALYZE labels";
    for (String source : List.of("a", "ascii")) {
      server.executeScript(source, script);
      node.awaitTable(source + ".labels");
    }
    expectRows("SELECT count(*) FROM a.labels JOIN ascii.labels y USING (id, c)", "20000");
    expectRows("SELECT c FROM ascii.labels WHERE id = 1", "é1  ");
  }

  @Test
  void castsCheckADomainsConstraints() {
    server.executeScript(
        "b",
        """
        CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE DOMAIN required AS int NOT NULL;
        CREATE DOMAIN legacy AS int; CREATE DOMAIN derived AS required;
        CREATE TABLE amounts (id int, n positive, r derived, l legacy); INSERT INTO amounts VALUES (1, 1, 1, -1);
        ALTER DOMAIN legacy ADD CHECK (VALUE > 0) NOT VALID\
        """);
    node.awaitTable("b.amounts");
    expectError("SELECT (id - 2)::positive FROM c.other", "23514", "positive_check");
    expectRows("SELECT id::positive FROM c.other ORDER BY 1", "1; 2; 3");
    expectError("SELECT nullif(id, 1)::derived FROM c.other", "0A000", "public.derived");
    expectError("SELECT (-id)::legacy FROM c.other", "0A000", "public.legacy");
    expectRows(
        "SELECT n, r, l FROM c.other LEFT JOIN b.amounts USING (id) WHERE id < 3 ORDER BY id",
        "1|1|-1; null|null|null");
  }

  @Test
  void partitionNeverPassesARowOutsideItsValues() throws IOException {
    server.executeScript("a", "CREATE TABLE sales AS SELECT 1 AS id, 1 AS branch");
    server.executeScript("b", "CREATE TABLE sales AS SELECT 2 AS id, 2 AS branch");
    String table =
        "tables: [{name: sales, trust_values: %s, partition_column: branch, partitions: [{source: a, values: [1]}, {source: b, values: [2]}]}]\n";
    node.configure("sales", table.formatted(false));
    expectRows("SELECT id FROM sales WHERE branch = 2", "2");
    server.executeScript("a", "INSERT INTO sales VALUES (3, 2), (4, NULL), (5, 987654)");
    for (String sql :
        List.of(
            "SELECT id FROM sales WHERE branch = 2",
            "SELECT branch, count(*) FROM sales GROUP BY 1",
            "SELECT count(*) FROM sales WHERE id = 4")) {
      expectError(sql, "23514", "source \"a\": table \"sales\" has a row whose \"branch\"");
    }
    assertions.assertThat(node.query("TABLE sales")).doesNotContain("987654");
    expectRows("SELECT id FROM sales WHERE id < 3 ORDER BY id", "1; 2");
    node.configure("sales", table.formatted(true));
    expectRows("SELECT id FROM sales WHERE branch = 2", "2");
    expectError("SELECT branch, count(*) FROM sales GROUP BY 1", "23514", "source \"a\"");
  }

  @Test
  void keyWithProvenPartitionColumnIsTheTablesKey() throws IOException {
    String script =
        "CREATE TABLE staff (id int, branch int CHECK (branch = %1$d), name text, PRIMARY KEY (branch, id)); INSERT INTO staff VALUES (1, %1$d, 'n%1$d')";
    server.executeScript("a", script.formatted(1));
    server.executeScript("b", script.formatted(2));
    node.configure(
        "staff",
        "tables: [{name: staff, partition_column: branch, partitions: [{source: a, values: [1]}, {source: b, values: [2]}]}]\n");
    expectRows("SELECT name FROM staff GROUP BY branch, id ORDER BY name", "n1; n2");
  }

  @Test
  void keyOfEachPartitionGroupsUnlessTwoPartitionsShareIt() throws IOException {
    String script =
        "CREATE TABLE members (id int PRIMARY KEY, name text, doc json); INSERT INTO members VALUES (%1$d, 'n%1$d', '[%1$d]')";
    server.executeScript("a", script.formatted(1));
    server.executeScript("b", script.formatted(2));
    node.configure(
        "members", "tables: [{name: members, partitions: [{source: a}, {source: b}]}]\n");
    String joined =
        "SELECT name, count(*) FROM members m, c.other o GROUP BY m.id, ROLLUP (nullif(o.id / 2, 0)) HAVING m.id = 1 ORDER BY 2";
    expectRows("SELECT id, name, doc FROM members GROUP BY id ORDER BY id", "1|n1|[1]; 2|n2|[2]");
    expectRows(joined, "n1|1; n1|2; n1|3");
    server.executeScript("b", "INSERT INTO members VALUES (1, 'other', '[]')");
    expectRows("SELECT id, count(*) FROM members GROUP BY id ORDER BY id", "1|2; 2|1");
    expectRows("SELECT count(*) FROM (SELECT DISTINCT id FROM members) d", "2");
    for (String sql :
        List.of(
            "SELECT name FROM members GROUP BY id",
            "SELECT doc FROM members GROUP BY id",
            "SELECT id FROM members GROUP BY id HAVING name = 'n1'",
            joined)) {
      expectError(sql, "42803", "two partitions of members have the same primary key");
    }
  }

  @Test
  void migrationGoesRegionByRegion() throws IOException, SQLException {
    String script =
        """
        CREATE TYPE state AS ENUM ('open', 'closed');
        CREATE TABLE tickets (id int PRIMARY KEY, title varchar(30), s state, n int, r real);
        INSERT INTO tickets VALUES (%d, 't', 'open', 2147483647, 0.5)\
        """;
    server.executeScript("a", script.formatted(1));
    server.executeScript("b", script.formatted(2));
    node.configure(
        "tickets", "tables: [{name: tickets, partitions: [{source: a}, {source: b}]}]\n");
    String oid = node.query("SELECT 'state'::regtype::oid");
    try (Connection connection = node.connect("prepareThreshold=1");
        java.sql.PreparedStatement prepared =
            connection.prepareStatement("SELECT s FROM tickets WHERE id = 1")) {
      assertThat(TestCluster.readRows(prepared.executeQuery())).containsExactly("open");
      for (String source : List.of("b", "a")) {
        server.executeScript(source, "ALTER TYPE state ADD VALUE 'held' BEFORE 'closed'");
        server.executeScript(
            source,
            "ALTER TABLE tickets ALTER id TYPE bigint, ALTER title TYPE text, ALTER n TYPE bigint, ALTER r TYPE float8");
        server.executeScript("b", "UPDATE tickets SET s = 'held'");
        expectRows("SELECT id FROM tickets WHERE s <> 'held'", "1");
        expectRows(
            "SELECT max(s), sum(n + 1), pg_typeof(min(n)), sum(r) FROM tickets WHERE title = 't'",
            "held|4294967296|bigint|1");
        expectRows("SELECT s FROM tickets JOIN c.other USING (id) ORDER BY s DESC", "held; open");
        assertThat(TestCluster.readRows(prepared.executeQuery())).containsExactly("open");
        expectRows(
            "SELECT 'state'::regtype::oid, enum_range(NULL::state)", oid + "|{open,held,closed}");
      }
    }
  }

  @Test
  void changeAtEveryPartitionCostsNoError() throws IOException {
    List<String> sources = List.of("a", "b", "c");
    sources.forEach(
        source -> server.executeScript(source, "CREATE TABLE counters AS SELECT '1'::text AS n"));
    node.configure(
        "counters",
        "tables: [{name: counters, partitions: [{source: a}, {source: b}, {source: c}]}]\n");
    sources.forEach(source ->
        server.executeScript(source, "ALTER TABLE counters ALTER n TYPE int USING n::int"));
    expectRows("SELECT max(n) FROM counters", "1");
  }

  @Test
  void partitionsMapTheirSchemaTableAndColumns() throws IOException {
    server.executeScript(
        "a",
        """
        CREATE TYPE size AS ENUM ('s', 'm');
        CREATE TABLE parcels (id bigint PRIMARY KEY, kg numeric, size size, note text, code text COLLATE "C");
        INSERT INTO parcels SELECT i, 1.5, 's', 'x', 'c' FROM generate_series(1, 30000) i; ANALYZE parcels;
        COMMENT ON TABLE parcels IS 'It''s a \\ table'; COMMENT ON COLUMN parcels.kg IS 'Weight'\
        """);
    server.executeScript(
        "b",
        """
        CREATE SCHEMA "Lager"; CREATE TYPE "Lager".groesse AS ENUM ('s', 'm', 'l');
        CREATE TABLE "Lager".pakete ("Nr" int PRIMARY KEY, gramm int, size "Lager".groesse);
        INSERT INTO "Lager".pakete SELECT -i, 500, 'l' FROM generate_series(1, 30000) i; ANALYZE "Lager".pakete\
        """);
    String table =
        """
        tables:
          - name: parcels
            partition_column: region
            optional_columns: [note]
            partitions:
              - {source: a, values: [us], columns: {region: "'us'"}}
              - source: b
                schema: Lager
                table: pakete
                values: [de]
                columns: {id: '"Nr"', kg: "%s", region: "'de'", code: NULL}
        """;
    node.configure("parcels", table.formatted("round(gramm / 1000.0, 1) -- kg"));
    expectRows(
        "SELECT * FROM parcels WHERE id IN (1, -1) ORDER BY id",
        "-1|0.5|l|null|null|de; 1|1.5|s|x|c|us");
    expectRows(
        "SELECT region, sum(kg), count(note), max(size) FROM parcels GROUP BY 1 ORDER BY 1",
        "de|15000.0|0|l; us|45000.0|30000|s");
    expectRows(
        "SELECT p FROM parcels p JOIN c.other o ON p.id = -o.id WHERE o.id = 2", "(-2,0.5,l,,,de)");
    expectRows("SELECT count(*) FROM parcels WHERE size = 'l'", "30000");
    expectRows("SELECT count(*) FROM parcels TABLESAMPLE SYSTEM (100) WHERE size = 'l'", "30000");
    assertions
        .assertThat(node.query("EXPLAIN SELECT kg FROM parcels WHERE id = -5"))
        .containsPattern("stored#0\"? (OPERATOR|=)");
    assertions
        .assertThat(node.query("EXPLAIN SELECT id FROM parcels WHERE region = 'de'"))
        .contains("pakete")
        .doesNotContain("server a");
    expectRows(
        "SELECT obj_description(oid), col_description(oid, 2), reltuples FROM pg_class WHERE oid = 'parcels'::regclass",
        "It's a \\ table|Weight|60000");
    for (String expression :
        List.of(
            "'now'::timestamptz",
            "DATE 'Today'",
            "random()",
            "(SELECT 1)",
            "sum(gramm)",
            "missing")) {
      node.configure("parcels", table.formatted(expression));
      assertions
          .assertThat(node.query("TABLE parcels"))
          .contains("source \"b\": cannot apply the expression of column \"kg\"");
    }
  }

  @Test
  void copiedTableHasEachRowOnceAndOutlivesACopy() throws IOException {
    for (String source : List.of("spare", "b")) {
      server.executeScript(source, "CREATE TABLE carriers AS SELECT generate_series(1, 4) AS id");
    }
    node.configure(
        "carriers", "tables: [{name: carriers, copies: [{source: spare}, {source: b}]}]\n");
    expectRows("SELECT count(*) FROM carriers", "4");
    server.executeScript("postgres", "ALTER DATABASE spare ALLOW_CONNECTIONS false");
    server.executeScript(
        "postgres",
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'spare'");
    TestPostgres.waitUntil(() -> node.query("SELECT count(*) FROM carriers").equals("4"));
  }

  private void expectRows(String sql, String expectedRows) {
    for (int seed = 0; seed < PLAN_COUNT; seed++) {
      assertions
          .assertThat(node.query(sql, seed))
          .as("%s, seed %d", sql, seed)
          .isEqualTo(expectedRows);
    }
  }

  private void expectError(String sql, String expectedState, String expectedText) {
    for (int seed = 0; seed < PLAN_COUNT; seed++) {
      assertions
          .assertThat(node.query(sql, seed))
          .as("%s, seed %d", sql, seed)
          .startsWith(expectedState)
          .contains(expectedText);
    }
  }

  @Test
  @ExpectedToFail(
      value = "each partition has the time of its own snapshot",
      withExceptions = AssertionError.class)
  void partitionsWithPoliciesSeeOneClock() throws IOException {
    for (String source : List.of("a", "b")) {
      server.executeScript(
          source,
          """
          CREATE TABLE beats AS SELECT generate_series(0, 999) AS id;
          ALTER TABLE beats ENABLE ROW LEVEL SECURITY;
          CREATE POLICY current_beat ON beats USING (id = extract(microsecond FROM now())::int % 1000)
          """);
    }
    node.configure("beats", "tables: [{name: beats, partitions: [{source: a}, {source: b}]}]\n");
    for (int seed = 0; seed < PLAN_COUNT; seed++) {
      assertThat(node.query("SELECT max(id) - min(id) FROM beats", seed))
          .matches("0|0A000 .*two times.*");
    }
  }

  @Test
  void policiesOfTwoSourcesSeeOneClock() {
    for (String source : List.of("a", "c")) {
      server.executeScript(
          source,
          """
          CREATE TABLE ticks AS SELECT generate_series(0, 999) AS id;
          ALTER TABLE ticks ENABLE ROW LEVEL SECURITY;
          CREATE POLICY current_tick ON ticks USING (id = extract(microsecond FROM now())::int % 1000)
          """);
      node.awaitTable(source + ".ticks");
    }
    // Two clocks select the same row in one of 1,000 queries.
    for (int seed = 0; seed < PLAN_COUNT; seed++) {
      assertThat(node.query("SELECT x.id - y.id FROM a.ticks x, c.ticks y", seed))
          .matches("0|0A000 .*two times.*");
    }
  }
}
