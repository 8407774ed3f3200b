package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.crosswind.server.node.TestCluster;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;

/** Uses the types of the sources {@code a} and {@code b} outside their tables. */
class ImportedTypesTest {
  private static TestPostgres server;
  private static TestNode node;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
    for (String source : List.of("a", "b")) {
      server.executeScript("postgres", "CREATE DATABASE " + source);
      server.executeScript(source, "CREATE TABLE days AS SELECT 1 AS day");
    }
    node = new TestNode(directory.resolve("node"), server, List.of("a", "b"), "");
    node.awaitTable("a.days");
    node.awaitTable("b.days");
  }

  @AfterAll
  static void stopNode() {
    node.close();
    server.close();
  }

  @Test
  void enumFunctionsSeeEachCommittedLabel() throws SQLException {
    for (String source : List.of("a", "b")) {
      server.executeScript(
          source, "CREATE TYPE state AS ENUM ('new'); CREATE TABLE bills (state state)");
      node.awaitTable(source + ".bills");
    }
    try (Connection connection = node.connect("");
        var first = connection.prepareStatement("SELECT enum_first(NULL::state)::text")) {
      for (int index = 2; index <= 4; index++) {
        server.executeScript("a", "ALTER TYPE state ADD VALUE 'last%d'".formatted(index));
        assertThat(node.query("SELECT count(*) FROM a.days, unnest(enum_range(NULL::state))"))
            .isEqualTo(Integer.toString(index));
      }

      // Source b has only a part of the merged labels until this statement.
      server.executeScript(
          "b",
          "ALTER TYPE state ADD VALUE 'last2'; ALTER TYPE state ADD VALUE 'last3'; ALTER TYPE state ADD VALUE 'last4'; ALTER TYPE state ADD VALUE 'last5'");
      assertThat(node.query("SELECT enum_last(NULL::state)")).isEqualTo("last5");

      assertThat(TestCluster.readRows(first.executeQuery())).containsExactly("new");
      server.executeScript("b", "ALTER TYPE state ADD VALUE 'draft' BEFORE 'new'");
      assertThat(TestCluster.readRows(first.executeQuery())).containsExactly("draft");
    }
  }

  @Test
  void droppingAViewRenamesNoType() throws SQLException {
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE VIEW urgency AS SELECT 1 AS id");
      createOpposedEnums(statement, "urgency");
      statement.execute("DROP VIEW urgency");
      // A new table makes the node merge its catalog again.
      server.executeScript("a", "CREATE TABLE after_drop ()");
      node.awaitTable("a.after_drop");

      assertThat(TestCluster.queryRows(connection, "SELECT max(level) FROM copy"))
          .containsExactly("high");
    }
  }

  @Test
  void temporaryTableIsNotSortedByAnotherEnumThatTakesItsTypeName() throws SQLException {
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      createOpposedEnums(statement, "severity");
      server.executeScript("a", "DROP TABLE severity_levels; CREATE TABLE without_severity ()");
      node.awaitTable("a.without_severity");

      assertSqlState(statement, "SELECT max(level) FROM copy", "55000");
      assertSqlState(statement, "DELETE FROM copy WHERE level > 'low'", "55000");
    }
  }

  @Test
  @ExpectedToFail(
      value = "a temporary table is refused once the other enum has taken its type's name",
      withExceptions = SQLException.class)
  void temporaryTableKeepsItsEnumWhenItsSourceNoLongerUsesIt() throws SQLException {
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      createOpposedEnums(statement, "intensity");
      server.executeScript("a", "DROP TABLE intensity_levels; CREATE TABLE without_intensity ()");
      node.awaitTable("a.without_intensity");

      assertThat(TestCluster.queryRows(connection, "SELECT max(level) FROM copy"))
          .containsExactly("high");
    }
  }

  @Test
  void savedViewIsNotSortedByAnotherEnumThatTakesItsTypeName() throws SQLException {
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      createOpposedEnums(statement, "impact");
      statement.execute("CREATE VIEW impact_order AS SELECT 'low'::impact < 'high' AS is_less");
      server.executeScript(
          "a", "ALTER TYPE impact ADD VALUE 'medium' AFTER 'low'; CREATE TABLE with_medium ()");
      node.awaitTable("a.with_medium");
      assertThat(node.query("SELECT is_less::text FROM impact_order")).isEqualTo("true");

      server.executeScript("a", "DROP TABLE impact_levels; CREATE TABLE without_impact ()");
      node.awaitTable("a.without_impact");
      assertThat(node.query("SELECT is_less::text FROM impact_order"))
          .contains("another source; replace the view");

      statement.execute(
          "CREATE OR REPLACE VIEW impact_order AS SELECT 'low'::impact < 'high' AS is_less");
      assertThat(node.query("SELECT is_less::text FROM impact_order")).isEqualTo("false");
    }
  }

  @Test
  void savedViewIsNotRoundedByAnotherDomainThatTakesItsTypeName() throws SQLException {
    String script = "CREATE DOMAIN fee AS numeric(9, %d); CREATE TABLE fees (fee fee)";
    server.executeScript("a", script.formatted(2));
    server.executeScript("b", script.formatted(0));
    node.awaitTable("a.fees");
    node.awaitTable("b.fees");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE VIEW base_fee AS SELECT 1.25::fee::text AS amount");
    }
    server.executeScript("a", "DROP TABLE fees; CREATE TABLE without_fees ()");
    node.awaitTable("a.without_fees");

    assertThat(node.query("TABLE base_fee")).containsAnyOf("1.25", "replace the view");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          weight  | DOMAIN %s AS numeric(9, 3)   | DOMAIN %s AS numeric(9, 0)   | 1.499::%s
          parcel  | TYPE %s AS (x numeric(9, 3)) | TYPE %s AS (x numeric(9, 0)) | '(1.499)'::%s
          tier    | TYPE %s AS ENUM ('b', 'a')   | DOMAIN %s AS text            | 'a'::%s
          channel | TYPE %s AS ENUM ('a', 'b')   | TYPE %s AS ENUM ('a', 'c')   | 'a'::%s
          sorting | COLLATION %s (LOCALE = 'C')  | COLLATION %s (PROVIDER = icu, LOCALE = 'en') | text 'a' COLLATE %s
          """)
  void nameThatAnEarlierSourceTakesIsRefused(
      String name, String definition, String otherDefinition, String value) throws SQLException {
    String select = "SELECT %s AS value".formatted(value.formatted(name));
    String script = "CREATE %s; CREATE TABLE %s_rows AS %s";
    server.executeScript("b", script.formatted(definition.formatted(name), name, select));
    node.awaitTable("b.%s_rows".formatted(name));
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE copy AS TABLE b.%s_rows".formatted(name));
      statement.execute("CREATE VIEW %s_view AS %s".formatted(name, select));
      server.executeScript("a", script.formatted(otherDefinition.formatted(name), name, select));
      node.awaitTable("a.%s_rows".formatted(name));

      assertSqlState(statement, "TABLE copy", "55000");
      assertSqlState(statement, "DELETE FROM copy WHERE false", "55000");
      assertThat(node.query("TABLE %s_view".formatted(name))).contains("replace the view");
    }
  }

  @Test
  void savedViewFollowsItsColumnWhoseTypeGetsAnotherName() throws SQLException {
    String script =
        "CREATE TYPE risk AS ENUM (%s); CREATE TABLE risks AS SELECT unnest(enum_range(NULL::risk)) AS risk";
    server.executeScript("b", script.formatted("'low', 'high'"));
    node.awaitTable("b.risks");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE VIEW high_risks AS SELECT * FROM b.risks WHERE risk > 'low'");
    }
    server.executeScript("a", script.formatted("'high', 'low'"));
    node.awaitTable("a.risks");

    assertThat(node.query("TABLE high_risks")).isEqualTo("high");
  }

  @Test
  @ExpectedToFail(value = "the imported type takes the name", withExceptions = AssertionError.class)
  void savedViewKeepsItsNameWhenASourceCreatesATypeOfThatName() throws SQLException {
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE VIEW status AS TABLE a.days");
      statement.execute("CREATE VIEW address AS TABLE status");
    }
    server.executeScript(
        "b",
        """
        CREATE TYPE status AS ENUM ('new'); CREATE TYPE address AS (city text);
        CREATE TABLE events AS SELECT 'new'::status AS status, ROW('Oslo')::address AS address
        """);

    node.awaitTable("b.events");
    assertThat(node.query("SELECT * FROM status, address")).isEqualTo("1|1");
  }

  @Test
  void domainFollowsAChangeOfItsCompositeType() {
    server.executeScript(
        "a",
        """
        CREATE TYPE coordinates AS (x int, y int); CREATE DOMAIN location AS coordinates;
        CREATE TABLE trips AS SELECT '(1,2)'::location AS origin
        """);
    node.awaitTable("a.trips");
    String sql =
        "SELECT to_json(origin) FROM a.trips, b.days WHERE random() < 2 ORDER BY origin, day";
    String oidSql = "SELECT 'location'::regtype::oid";
    assertThat(node.query(sql)).isEqualTo("{\"x\":1,\"y\":2}");
    String earlierOid = node.query(oidSql);

    server.executeScript("a", "ALTER TYPE coordinates ADD ATTRIBUTE z int");
    assertThat(node.query(sql)).isEqualTo("{\"x\":1,\"y\":2,\"z\":null}");
    assertThat(node.query(oidSql)).isNotEqualTo(earlierOid);
  }

  @Test
  void multirangeHasItsOperators() {
    String range = "CREATE TYPE timerange AS RANGE (subtype = time);";
    server.executeScript(
        "b", range + "CREATE TABLE shifts AS SELECT '[08:00,12:00)'::timerange AS shift");
    node.awaitTable("b.shifts");
    server.executeScript(
        "a",
        range
            + "CREATE TABLE depots AS SELECT id, hours::timemultirange FROM (VALUES (1, '{[08:00,12:00),[13:00,17:00)}'), (2, '{[06:00,07:00)}')) AS rows (id, hours)");
    node.awaitTable("a.depots");

    for (int seed = 0; seed < 4; seed++) {
      assertThat(node.query("SELECT id FROM a.depots WHERE hours @> time '09:00'", seed))
          .isEqualTo("1");
      assertThat(
              node.query(
                  "SELECT lower(hours), pg_typeof(hours) FROM a.depots ORDER BY hours", seed))
          .isEqualTo("06:00:00|timemultirange; 08:00:00|timemultirange");
      assertThat(node.query("SELECT id FROM a.depots JOIN b.shifts ON hours && shift", seed))
          .isEqualTo("1");
      assertThat(
              node.query(
                  "SELECT id FROM a.depots WHERE hours = '{[06:00,07:00)}'::timemultirange", seed))
          .isEqualTo("2");
    }

    server.executeScript("a", "DROP TABLE depots; CREATE TABLE without_depots ()");
    node.awaitTable("a.without_depots");
    assertThat(node.query("SELECT range_agg(shift) FROM b.shifts"))
        .isEqualTo("{[08:00:00,12:00:00)}");
  }

  @Test
  void multirangeSeesANewLabelOfItsSubtype() {
    server.executeScript(
        "a",
        """
        CREATE TYPE grade AS ENUM ('a', 'c'); CREATE TYPE grades AS RANGE (subtype = grade);
        CREATE TABLE scales AS SELECT '{[a,c]}'::grades_multirange AS span
        """);
    node.awaitTable("a.scales");
    server.executeScript("a", "ALTER TYPE grade ADD VALUE 'b' BEFORE 'c'");
    server.executeScript("a", "UPDATE scales SET span = '{[b,c]}'");

    assertThat(node.query("SELECT lower(span), span::text || random() * 0 FROM a.scales"))
        .isEqualTo("b|{[b,c]}0");
  }

  @Test
  void temporaryTableUsesTheDefaultsOfDomains() throws SQLException {
    server.executeScript(
        "a",
        """
        CREATE TYPE size AS ENUM ('s', 'm');
        CREATE DOMAIN quantity AS numeric DEFAULT -1; CREATE DOMAIN remark AS varchar(9) DEFAULT 'it''s \\';
        CREATE DOMAIN fit AS size DEFAULT 'm'; CREATE DOMAIN stamp AS timestamptz DEFAULT now();
        CREATE DOMAIN plain_quantity AS quantity; ALTER DOMAIN plain_quantity DROP DEFAULT;
        CREATE DOMAIN priority AS int DEFAULT 1;
        CREATE TABLE lines (id int, q quantity, r remark, f fit, p plain_quantity, s stamp, d priority)
        """);
    server.executeScript(
        "b", "CREATE DOMAIN priority AS int DEFAULT 2; CREATE TABLE lines (d priority)");
    node.awaitTable("a.lines");
    node.awaitTable("b.lines");
    assertThat(node.query("TABLE b.lines UNION SELECT d FROM a.lines")).isEmpty();

    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE copy AS TABLE a.lines");
      statement.execute("INSERT INTO copy (id, s, d) VALUES (1, NULL, NULL)");
      assertThat(TestCluster.queryRows(connection, "SELECT q, r, f, p FROM copy"))
          .containsExactly("-1|it's \\|m|null");
      for (String column : List.of("s", "d")) {
        assertSqlState(statement, "INSERT INTO copy (%s) VALUES (NULL)".formatted(column), "0A000");
      }

      server.executeScript("a", "ALTER DOMAIN quantity SET DEFAULT 2.5");
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> {
            statement.execute("UPDATE copy SET q = DEFAULT");
            return TestCluster.queryRows(connection, "SELECT q FROM copy").equals(List.of("2.5"));
          });
    }
  }

  @Test
  void temporaryTableRefusesNullForANotNullDomain() throws Exception {
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      createCodeTable(statement, "notnull", "VALUE <> ''");
      statement.execute("INSERT INTO copy VALUES (2, 'y', 'y')");
      assertSqlState(statement, "INSERT INTO copy VALUES (3, NULL, 'z')", "23502");
      assertSqlState(statement, "INSERT INTO copy (id, code) VALUES (3, 'z')", "23502");
      assertSqlState(statement, "UPDATE copy SET code = NULL", "23502");
      assertThatThrownBy(() ->
              connection
                  .unwrap(PGConnection.class)
                  .getCopyAPI()
                  .copyIn("COPY copy FROM STDIN CSV", new StringReader("3,,z\n")))
          .hasFieldOrPropertyWithValue("SQLState", "23502");

      // As in PostgreSQL, an outer join's NULL is stored, and does not block an update.
      statement.execute(
          "INSERT INTO copy SELECT 3, code, subcode FROM a.days LEFT JOIN a.notnull_codes ON false");
      assertThat(statement.executeUpdate("UPDATE copy SET id = id + 1")).isEqualTo(3);
    }
  }

  @Test
  void temporaryTableRefusesAValueThatAFunctionOfTheSourceRejects() throws SQLException {
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      createCodeTable(statement, "checked", "checked_is_valid(VALUE)");
      assertThatThrownBy(() -> statement.execute("INSERT INTO copy VALUES (2, 'y', '')"))
          .isInstanceOf(SQLException.class);
    }
  }

  @Test
  @ExpectedToFail(
      value = "a node lacks the constraint's function",
      withExceptions = SQLException.class)
  void temporaryTableAcceptsAValueThatAFunctionOfTheSourceAccepts() throws SQLException {
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      createCodeTable(statement, "accepted", "accepted_is_valid(VALUE)");
      assertThat(statement.executeUpdate("INSERT INTO copy VALUES (2, 'y', 'y')")).isOne();
    }
  }

  /**
   * Gives a and b the enum {@code name} in opposite orders, and copies a's values to {@code copy}.
   */
  private static void createOpposedEnums(Statement statement, String name) throws SQLException {
    String script =
        "CREATE TYPE %1$s AS ENUM (%2$s); CREATE TABLE %1$s_levels AS SELECT unnest(enum_range(NULL::%1$s)) AS level";
    server.executeScript("a", script.formatted(name, "'low', 'high'"));
    server.executeScript("b", script.formatted(name, "'high', 'low'"));
    node.awaitTable("a.%s_levels".formatted(name));
    node.awaitTable("b.%s_levels".formatted(name));
    statement.execute("CREATE TEMP TABLE copy AS TABLE a.%s_levels".formatted(name));
  }

  /** Creates the table {@code PREFIX_codes} at source a, and its temporary table {@code copy}. */
  private static void createCodeTable(Statement statement, String prefix, String checkSql)
      throws SQLException {
    server.executeScript(
        "a",
        """
        CREATE FUNCTION %1$s_is_valid(text) RETURNS boolean LANGUAGE sql IMMUTABLE RETURN $1 <> '';
        CREATE DOMAIN %1$s_code AS text NOT NULL;
        CREATE DOMAIN %1$s_subcode AS %1$s_code CHECK (%2$s);
        CREATE TABLE %1$s_codes (id int, code %1$s_code, subcode %1$s_subcode);
        INSERT INTO %1$s_codes VALUES (1, 'x', 'x')
        """
            .formatted(prefix, checkSql));
    node.awaitTable("a.%s_codes".formatted(prefix));
    statement.execute("CREATE TEMP TABLE copy AS TABLE a.%s_codes".formatted(prefix));
  }

  private static void assertSqlState(Statement statement, String sql, String expectedState) {
    assertThatThrownBy(() -> statement.execute(sql), sql)
        .hasFieldOrPropertyWithValue("SQLState", expectedState);
  }
}
