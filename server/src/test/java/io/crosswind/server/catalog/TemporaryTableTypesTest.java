package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.server.node.TestCluster;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;

/** Temporary tables whose columns have the sources' types. */
class TemporaryTableTypesTest {
  private static TestPostgres server;
  private static TestNode node;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
    for (String source : List.of("a", "b")) {
      server.executeScript("postgres", "CREATE DATABASE " + source);
      server.executeScript(source, "CREATE TABLE days AS SELECT 1 AS day");
    }
    server.executeScript(
        "postgres", "CREATE DATABASE c TEMPLATE template0 ENCODING LATIN1 LOCALE 'C'");
    node = new TestNode(directory.resolve("node"), server, List.of("a", "b", "c"), "");
    node.awaitTable("a.days");
    node.awaitTable("b.days");
  }

  @AfterAll
  static void stopNode() {
    node.close();
    server.close();
  }

  @Test
  void temporaryTableChecksNewValuesAgainstNonStrictAndUnvalidatedConstraints() throws Exception {
    server.executeScript(
        "a",
        """
        CREATE DOMAIN pallets AS int CHECK (VALUE IS NOT NULL AND VALUE > 0);
        CREATE DOMAIN full_pallets AS pallets; CREATE TYPE cargo AS (pallets pallets);
        CREATE DOMAIN port AS varchar(5); CREATE DOMAIN dock AS int CHECK (coalesce(VALUE, 0) < 5);
        CREATE TABLE loads (id int, pallets full_pallets, port port, cargo cargo[], dock dock);
        INSERT INTO loads VALUES (1, 1, 'old', '{(1)}');
        ALTER DOMAIN port ADD CHECK (VALUE ~ '^[A-Z]{5}$') NOT VALID
        """);
    server.executeScript(
        "b",
        "CREATE DOMAIN dock AS int CHECK (coalesce(VALUE, 0) < 9); CREATE TABLE docks (dock dock)");
    node.awaitTable("a.loads");
    node.awaitTable("b.docks");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute(
          "CREATE TEMP TABLE copy AS SELECT loads.* FROM generate_series(1, 2) n LEFT JOIN a.loads ON id = n");
      for (String sql :
          List.of(
              "INSERT INTO copy VALUES (3, 0)",
              "INSERT INTO copy VALUES (3)",
              "INSERT INTO copy VALUES (3, 1, 'old')",
              "UPDATE copy SET pallets = NULL WHERE id = 1",
              "UPDATE copy SET port = 'new'",
              "UPDATE copy SET cargo = '{(1),(0)}'",
              "ALTER TABLE copy ADD spare pallets DEFAULT 0")) {
        assertSqlState(statement, sql, "23514");
      }
      assertThatThrownBy(() ->
              connection
                  .unwrap(PGConnection.class)
                  .getCopyAPI()
                  .copyIn("COPY copy (pallets) FROM STDIN", new StringReader("-1\n")))
          .hasFieldOrPropertyWithValue("SQLState", "23514");

      statement.execute(
          """
          INSERT INTO copy VALUES (3, 2, 'NLRTM', '{NULL,(2)}'); UPDATE copy SET id = id + 1;
          ALTER TABLE copy RENAME port TO origin; ALTER TABLE copy RENAME TO renamed;
          CREATE TEMP TABLE docks AS TABLE b.docks; INSERT INTO docks VALUES (7)
          """);
      assertThat(
              TestCluster.queryRows(
                  connection, "SELECT id, pallets, origin FROM renamed ORDER BY id"))
          .containsExactly("2|1|old", "4|2|NLRTM", "null|null|null");
    }
  }

  @Test
  void tableWithAMissingTypeAffectsNoOtherStatement() throws SQLException {
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      copyAndDropSourceTable(statement, "phase");

      statement.execute("CREATE TEMP TABLE other (id int)");
      assertThat(
              TestCluster.queryRows(
                  connection,
                  "SELECT relname FROM pg_class WHERE relpersistence = 't' AND relkind = 'r' ORDER BY 1"))
          .containsExactly("other", "saved");
      assertSqlState(statement, "ALTER TABLE other RENAME TO saved", "42P07");
      assertSqlState(statement, "CREATE TEMP TABLE derived (note text, LIKE saved)", "42809");
    }
  }

  @Test
  @ExpectedToFail(
      value = "only the types of a source's readable columns are imported",
      withExceptions = AssertionError.class)
  void tableOutlivesTheLastSourceTableWithItsType() throws SQLException {
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      copyAndDropSourceTable(statement, "stage");

      assertThatNoException()
          .isThrownBy(() ->
              assertThat(TestCluster.queryRows(connection, "TABLE saved")).containsExactly("new"));
    }
  }

  /** Copies the only table with the new enum {@code typeName} to {@code saved}, and drops it. */
  private static void copyAndDropSourceTable(Statement statement, String typeName)
      throws SQLException {
    server.executeScript(
        "a",
        "CREATE TYPE %1$s AS ENUM ('new'); CREATE TABLE %1$s_rows AS SELECT 'new'::%1$s"
            .formatted(typeName));
    node.awaitTable("a.%s_rows".formatted(typeName));
    statement.execute("CREATE TEMP TABLE saved AS TABLE a.%s_rows".formatted(typeName));
    server.executeScript(
        "a", "DROP TABLE %1$s_rows; CREATE TABLE without_%1$s (id int)".formatted(typeName));
    node.awaitTable("a.without_" + typeName);
  }

  @Test
  void writeDoesNotCheckStoredDomainValuesAgain() throws SQLException {
    server.executeScript(
        "a",
        """
        CREATE DOMAIN stops AS jsonb; CREATE DOMAIN terminal AS varchar(5);
        CREATE TABLE routes (id int, stops stops, origin terminal, destination terminal, via terminal[]);
        INSERT INTO routes VALUES (1, '{}', 'old', 'NLRTM', '{older}'), (2, '{}', 'old', 'NLRTM', NULL);
        ALTER DOMAIN stops ADD CHECK (jsonb_array_length(VALUE) > 0) NOT VALID;
        ALTER DOMAIN terminal ADD CHECK (VALUE ~ '^[A-Z]{5}$') NOT VALID
        """);
    node.awaitTable("a.routes");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE copy AS TABLE a.routes; UPDATE copy SET id = id + 1");
      assertSqlState(statement, "UPDATE copy SET stops = '[]'", "23514");
      assertSqlState(statement, "UPDATE copy SET stops = '1'", "22023");
      assertSqlState(statement, "UPDATE copy SET destination = 'new'", "23514");
      statement.execute(
          """
          UPDATE copy SET destination = origin, via = via || via; DELETE FROM copy WHERE id = 3;
          CREATE INDEX ON copy (id); ALTER TABLE copy DROP stops
          """);
      assertThat(TestCluster.queryRows(connection, "TABLE copy"))
          .containsExactly("2|old|old|{older,older}");
    }
  }

  @Test
  void updateChecksAConstantThatEqualsAViolationInAnotherColumn() throws SQLException {
    server.executeScript(
        "a",
        """
        CREATE DOMAIN gate AS int; CREATE TABLE legs AS SELECT 0::gate AS origin, 1::gate AS destination;
        ALTER DOMAIN gate ADD CHECK (VALUE > 0) NOT VALID
        """);
    node.awaitTable("a.legs");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE copy AS TABLE a.legs");
      assertSqlState(statement, "UPDATE copy SET destination = 0", "23514");
    }
  }

  @Test
  void partialAssignmentDoesNotCheckImplicitNulls() throws SQLException {
    server.executeScript(
        "a",
        """
        CREATE DOMAIN weight AS int CHECK (VALUE IS NOT NULL); CREATE TYPE weights AS (net weight, gross weight);
        CREATE TABLE trucks AS SELECT '{1}'::weight[] AS axles, NULL::weights AS total
        """);
    node.awaitTable("a.trucks");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute(
          "CREATE TEMP TABLE copy AS TABLE a.trucks; UPDATE copy SET axles[3] = 3, total.net = 4");
      assertThat(TestCluster.queryRows(connection, "TABLE copy"))
          .containsExactly("{1,NULL,3}|(4,)");
    }
  }

  @Test
  void updateChecksAnExplicitNullElement() throws SQLException {
    server.executeScript(
        "a",
        "CREATE DOMAIN seal AS int CHECK (VALUE IS NOT NULL); CREATE TABLE containers AS SELECT '{1}'::seal[] AS seals");
    node.awaitTable("a.containers");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE copy AS TABLE a.containers");
      assertSqlState(statement, "UPDATE copy SET seals = '{NULL}'", "23514");
    }
  }

  @Test
  void insertSelectAndItsChecksSeeOneTime() throws SQLException {
    server.executeScript(
        "a", "CREATE VIEW stamped WITH (security_barrier) AS SELECT 1 AS id, now() AS at");
    node.awaitTable("a.stamped");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute(
          """
          CREATE TEMP TABLE log (id int UNIQUE, at timestamptz CHECK (at <= now()));
          CREATE TEMP TABLE statements (at timestamptz CHECK (at <= statement_timestamp()));
          CREATE TEMP TABLE events (at timestamptz, stored_at timestamptz DEFAULT now(), CHECK (at <= stored_at))
          """);
      for (String sql :
          List.of(
              "INSERT INTO log SELECT 1, now()",
              "INSERT INTO log SELECT 1 ON CONFLICT (id) DO UPDATE SET at = 'now'",
              "INSERT INTO statements SELECT statement_timestamp()",
              "INSERT INTO events SELECT now()")) {
        assertThat(statement.executeUpdate(sql)).as(sql).isOne();
      }
      assertSqlState(statement, "INSERT INTO log SELECT 2, now() + interval '1 hour'", "23514");
      assertSqlState(statement, "INSERT INTO log SELECT id, now() FROM a.stamped", "0A000");
      assertSqlState(statement, "INSERT INTO events SELECT now() FROM a.stamped", "0A000");
    }
  }

  @Test
  void insertSelectRejectsARowThatPassesItsCheckOnlyAfterTheQuery() throws SQLException {
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE log (at timestamptz CHECK (at < now()))");
      assertSqlState(statement, "INSERT INTO log SELECT now()", "23514");
    }
  }

  @Test
  void insertSelectRefusesACheckOfTheClockBesideASourceClock() throws SQLException {
    server.executeScript("a", "CREATE VIEW ticks WITH (security_barrier) AS SELECT now() AS at");
    node.awaitTable("a.ticks");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE log (at timestamptz CHECK (at < now()))");
      assertSqlState(statement, "INSERT INTO log SELECT at FROM a.ticks", "0A000");
    }
  }

  @Test
  void conflictActionHasTheTimeOfItsQuery() throws SQLException {
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute(
          "CREATE TEMP TABLE log (id int UNIQUE, at timestamptz CHECK (at > now())); INSERT INTO log VALUES (1)");
      assertSqlState(
          statement, "INSERT INTO log SELECT 1 ON CONFLICT (id) DO UPDATE SET at = 'now'", "23514");
    }
  }

  @Test
  void rollbackDoesNotReuseIdentityValues() throws SQLException {
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE log (id int GENERATED ALWAYS AS IDENTITY)");
      statement.execute("BEGIN; INSERT INTO log DEFAULT VALUES; ROLLBACK");
      statement.execute("INSERT INTO log DEFAULT VALUES");
      assertThat(TestCluster.queryRows(connection, "TABLE log")).containsExactly("2");

      statement.execute(
          """
          BEGIN; SAVEPOINT first; INSERT INTO log DEFAULT VALUES; ROLLBACK TO first; INSERT INTO log DEFAULT VALUES;
          TRUNCATE log RESTART IDENTITY; INSERT INTO log DEFAULT VALUES; ROLLBACK
          """);
      statement.execute("INSERT INTO log DEFAULT VALUES");
      assertThat(TestCluster.queryRows(connection, "TABLE log ORDER BY id"))
          .containsExactly("2", "5");
    }
  }

  @Test
  void failedInsertDoesNotReuseIdentityValues() throws SQLException {
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute(
          "CREATE TEMP TABLE log (code int NOT NULL, id int GENERATED ALWAYS AS IDENTITY)");
      assertSqlState(statement, "INSERT INTO log VALUES (NULL)", "23502");
      statement.execute("INSERT INTO log VALUES (0)");
      assertThat(TestCluster.queryRows(connection, "TABLE log")).containsExactly("0|2");
    }
  }

  @Test
  void sequencesMatchPostgresAfterRollbacksPastDdl() throws SQLException {
    try (Connection connection = node.connect("");
        Connection reference = connectToSource()) {
      for (Connection target : List.of(connection, reference)) {
        try (var statement = target.createStatement()) {
          statement.execute(
              "CREATE TEMP TABLE log (position int GENERATED ALWAYS AS IDENTITY, id int GENERATED ALWAYS AS IDENTITY)");
          for (String change :
              List.of(
                  "CREATE INDEX ON log (id)",
                  "ALTER TABLE log ADD other int GENERATED ALWAYS AS IDENTITY",
                  "ALTER TABLE log DROP position",
                  "ALTER TABLE log DROP position; ALTER TABLE log ADD position int GENERATED ALWAYS AS IDENTITY",
                  "ALTER TABLE log ALTER id RESTART WITH 100",
                  "ALTER TABLE log ALTER id SET INCREMENT 10",
                  "ALTER TABLE log ALTER id TYPE bigint, ALTER position TYPE bigint",
                  "ALTER TABLE log RENAME TO renamed; INSERT INTO renamed DEFAULT VALUES; CREATE TEMP TABLE log (id int GENERATED ALWAYS AS IDENTITY)",
                  "DROP TABLE log; CREATE TEMP TABLE log (id int GENERATED ALWAYS AS IDENTITY)")) {
            statement.execute(
                "BEGIN; %s; INSERT INTO log DEFAULT VALUES; ROLLBACK".formatted(change));
            statement.execute("INSERT INTO log DEFAULT VALUES");
          }
        }
      }
      assertThat(TestCluster.queryRows(connection, "TABLE log ORDER BY id"))
          .hasSize(9)
          .isEqualTo(TestCluster.queryRows(reference, "TABLE log ORDER BY id"));
    }
  }

  @Test
  void sequencesMatchPostgresAfterFailedWrites() throws Exception {
    try (Connection connection = node.connect("");
        Connection reference = connectToSource()) {
      for (Connection target : List.of(connection, reference)) {
        try (var statement = target.createStatement();
            var batch = target.prepareStatement("INSERT INTO log VALUES (?)")) {
          var copyApi = target.unwrap(PGConnection.class).getCopyAPI();
          statement.execute(
              "BEGIN; CREATE TEMP TABLE log (code int CHECK (code > 0), id int GENERATED ALWAYS AS IDENTITY)");
          copyApi.copyIn("/* load */ COPY log (code) FROM STDIN (FREEZE)", new StringReader("1\n"));
          statement.execute("COMMIT");
          assertSqlState(statement, "INSERT INTO log SELECT generate_series(2, -2, -1)", "23514");
          statement.execute("INSERT INTO log VALUES (2)");
          assertThatThrownBy(
                  () -> copyApi.copyIn("COPY log (code) FROM STDIN", new StringReader("1\n0\n1\n")))
              .hasFieldOrPropertyWithValue("SQLState", "23514");
          statement.execute("INSERT INTO log VALUES (3)");
          for (int code : List.of(1, 1, 0, 1)) {
            batch.setInt(1, code);
            batch.addBatch();
          }
          assertThatThrownBy(batch::executeBatch).hasFieldOrPropertyWithValue("SQLState", "23514");
          statement.execute("INSERT INTO log VALUES (4)");
        }
      }
      assertThat(TestCluster.queryRows(connection, "TABLE log ORDER BY id"))
          .hasSize(4)
          .isEqualTo(TestCluster.queryRows(reference, "TABLE log ORDER BY id"));
    }
  }

  @Test
  void insertSelectChecksOmittedColumnsAndConflictActionsButNotCopiedValues() throws SQLException {
    server.executeScript(
        "a",
        """
        CREATE DOMAIN berth AS int NOT NULL; CREATE DOMAIN lanes AS int[];
        CREATE TABLE calls AS SELECT 1 AS id, 0::berth, '{}'::lanes;
        ALTER DOMAIN berth ADD CONSTRAINT positive CHECK (VALUE > 0) NOT VALID;
        ALTER DOMAIN lanes ADD CHECK (cardinality(VALUE) > 0) NOT VALID
        """);
    node.awaitTable("a.calls");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute(
          """
          CREATE TEMP TABLE copy (id int UNIQUE, berth berth, lanes lanes, position int GENERATED ALWAYS AS IDENTITY);
          INSERT INTO copy SELECT n, berth, lanes FROM generate_series(1, 2) n LEFT JOIN a.calls ON id = n ORDER BY n DESC
          """);
      String upsert = "INSERT INTO copy TABLE a.calls ON CONFLICT (id) DO UPDATE SET berth = ";
      assertSqlState(statement, "INSERT INTO copy SELECT 3", "23502");
      assertSqlState(statement, "UPDATE copy SET berth = NULL", "23502");
      assertSqlState(statement, "ALTER TABLE copy ADD spare berth", "23502");
      assertSqlState(statement, upsert + "NULL", "23502");
      assertThatThrownBy(() -> statement.execute(upsert + "0"))
          .hasMessageContaining("value for domain berth violates check constraint \"positive\"");
      statement.execute(upsert + "excluded.berth; CREATE TEMP TABLE numbers (n int)");
      assertSqlState(statement, "INSERT INTO numbers VALUES (0::berth)", "23514");
      assertThat(TestCluster.queryRows(connection, "TABLE copy ORDER BY id"))
          .containsExactly("1|0|{}|2", "2|null|null|1");
    }
  }

  @Test
  void insertSelectRefusesLiteralsAndParametersWithAnUncheckedDomain() throws SQLException {
    server.executeScript("a", "CREATE DOMAIN bay AS int NOT NULL; CREATE TABLE yards (bays bay[])");
    node.awaitTable("a.yards");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE copy AS TABLE a.yards");
      assertSqlState(statement, "INSERT INTO copy SELECT '{NULL}'::bay[]", "0A000");
      assertSqlState(statement, "CREATE TEMP TABLE other AS SELECT '{NULL}'::bay[]", "0A000");
      try (var insert = connection.prepareStatement("INSERT INTO copy SELECT ?::bay[]")) {
        insert.setObject(1, "{NULL}", Types.OTHER);
        assertThatThrownBy(insert::executeUpdate).hasFieldOrPropertyWithValue("SQLState", "0A000");
      }
      try (var insert = connection.prepareStatement("INSERT INTO copy SELECT ?::int[]")) {
        insert.setObject(1, "{1}", Types.OTHER);
        assertThat(insert.executeUpdate()).isOne();
        insert.setObject(1, "{NULL}", Types.OTHER);
        assertThatThrownBy(insert::executeUpdate).hasFieldOrPropertyWithValue("SQLState", "23502");
      }
    }
  }

  @Test
  void queryRefusesALiteralWhoseTypeContainsAnUncheckedDomain() {
    server.executeScript(
        "a",
        """
        CREATE DOMAIN pier AS int NOT NULL; CREATE TYPE mooring AS (pier pier, name text);
        CREATE TABLE harbors AS SELECT '{1}'::pier[] AS piers, '(1,x)'::mooring, '{}'::mooring[] AS moorings
        """);
    node.awaitTable("a.harbors");
    assertThat(
            List.of(
                "'{NULL}'::pier[]",
                "piers = '{1}'",
                "mooring = '(,x)'::mooring",
                "moorings @> '{\"(,x)\"}'"))
        .allSatisfy(value ->
            assertThat(node.query("SELECT " + value + " FROM a.harbors"))
                .matches("0A000 .* domain public.pier; use that domain's base type.*"));
    assertThat(
            node.query(
                "SELECT piers::int[] = '{1}' AND piers[1] = '1' AND (mooring).pier = 1 AND coalesce(piers, '{}') IS DISTINCT FROM NULL::pier[] FROM a.harbors"))
        .isEqualTo("t");
  }

  @Test
  void writeChecksConstraintsWithClockCallsTextCastsAndExtensionOperators() throws SQLException {
    server.executeScript(
        "a",
        """
        CREATE EXTENSION citext; CREATE DOMAIN email AS citext CHECK (VALUE ~ '^[a-z]+@');
        CREATE DOMAIN past AS timestamptz CHECK (VALUE <= now()) CHECK (extract(year FROM VALUE) > 1999);
        CREATE DOMAIN digits AS text CHECK (VALUE::int > 0);
        CREATE TABLE contacts AS SELECT 'a@b'::email, now()::past AS at, '1'::digits
        """);
    node.awaitTable("a.contacts");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE copy AS TABLE a.contacts");
      assertThat(statement.executeUpdate("INSERT INTO copy VALUES ('A@B', now(), '2')")).isOne();
      for (String assignment :
          List.of("email = '@'", "at = 'tomorrow'", "at = '1990-01-01'", "digits = '0'")) {
        assertSqlState(statement, "UPDATE copy SET " + assignment, "23514");
      }
    }
  }

  @Test
  void constraintWithASourceFunctionRefusesOnlyNewValues() throws SQLException {
    server.executeScript(
        "a",
        """
        CREATE FUNCTION is_even(int) RETURNS boolean LANGUAGE sql IMMUTABLE STRICT RETURN $1 % 2 = 0;
        CREATE DOMAIN axles AS int CHECK (is_even(VALUE)); CREATE TABLE wagons AS SELECT 1 AS id, 2::axles
        """);
    node.awaitTable("a.wagons");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute(
          """
          CREATE TEMP TABLE copy AS TABLE a.wagons; INSERT INTO copy (axles) SELECT axles FROM a.wagons;
          INSERT INTO copy VALUES (2); UPDATE copy SET id = id + 1
          """);
      assertSqlState(statement, "INSERT INTO copy VALUES (4, 3)", "0A000");
      statement.execute("ALTER TABLE copy ALTER axles TYPE int; INSERT INTO copy VALUES (4, 3)");
      assertThat(TestCluster.queryRows(connection, "TABLE copy ORDER BY id"))
          .containsExactly("2|2", "3|null", "4|3", "null|2");
    }
  }

  @Test
  void constraintWithASourceFunctionAllowsLiteralsOfTheBaseTypeInConditions() throws SQLException {
    createTaggedTable("posts");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute(
          "CREATE TEMP TABLE copy AS SELECT * FROM a.posts WHERE tags::text[] @> '{a}'");
      try (var insert =
          connection.prepareStatement(
              "INSERT INTO copy SELECT * FROM a.posts WHERE tags::text[] = ?")) {
        insert.setObject(1, "{a}", Types.OTHER);
        assertThat(insert.executeUpdate()).isOne();
      }
      assertSqlState(
          statement, "INSERT INTO copy SELECT 1, (SELECT tags || '{bad}') FROM a.posts", "0A000");
      assertSqlState(statement, "DELETE FROM copy WHERE tags <> '{bad}'", "0A000");
      assertThat(statement.executeUpdate("DELETE FROM copy WHERE tags::text[] = '{a}'"))
          .isEqualTo(2);
      assertThat(TestCluster.queryRows(connection, "TABLE copy")).isEmpty();
    }
  }

  @Test
  void constraintWithASourceFunctionAllowsALiteralOfTheBaseTypeInAnUpdateCondition()
      throws SQLException {
    createTaggedTable("drafts");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE copy AS TABLE a.drafts");
      assertSqlState(statement, "UPDATE copy SET id = 2 WHERE tags <> '{bad}'", "0A000");
      assertThatNoException()
          .isThrownBy(() -> statement.execute("UPDATE copy SET id = 2 WHERE tags::text[] = '{a}'"));
      statement.execute("INSERT INTO copy VALUES (9)");
      assertThat(statement.executeUpdate("UPDATE ONLY copy SET id = 0 WHERE tags::text[] = '{b}'"))
          .isZero();
      assertSqlState(
          statement, "UPDATE copy SET tags = '{bad}' WHERE tags::text[] = '{a}'", "0A000");
      assertSqlState(
          statement, "UPDATE copy SET tags[1] = 'bad' WHERE tags::text[] = '{a}'", "0A000");
      try (var update =
          connection.prepareStatement(
              "UPDATE copy c SET id = c.id + ?, tags = coalesce(?, tags) -- comment\nWHERE c.tags::text[] = ?")) {
        update.setInt(1, 3);
        update.setObject(2, null, Types.OTHER);
        update.setObject(3, "{a}", Types.OTHER);
        assertThat(update.executeUpdate()).isOne();
        update.setObject(2, "{bad}", Types.OTHER);
        assertThatThrownBy(update::executeUpdate).hasFieldOrPropertyWithValue("SQLState", "0A000");
      }
      assertThat(TestCluster.queryRows(connection, "TABLE copy ORDER BY id"))
          .containsExactly("5|{a}", "9|null");
    }
  }

  @Test
  void constraintWithASourceFunctionRefusesALiteralInACondition() throws SQLException {
    createTaggedTable("replies");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      assertSqlState(
          statement,
          "CREATE TEMP TABLE copy AS SELECT id FROM a.replies WHERE tags = '{bad}'",
          "0A000");
    }
  }

  /** The column {@code tags} is an array of a domain whose CHECK calls a source's function. */
  private static void createTaggedTable(String tableName) {
    server.executeScript(
        "a",
        """
        CREATE FUNCTION is_%1$s_tag(text) RETURNS boolean LANGUAGE sql IMMUTABLE RETURN $1 <> 'bad';
        CREATE DOMAIN %1$s_tag AS text CHECK (is_%1$s_tag(VALUE));
        CREATE TABLE %1$s AS SELECT 1 AS id, '{a}'::%1$s_tag[] AS tags
        """
            .formatted(tableName));
    node.awaitTable("a." + tableName);
  }

  @Test
  void statementTimestampEqualsNowInAWrite() throws SQLException {
    server.executeScript(
        "a",
        "CREATE DOMAIN instant AS timestamptz CHECK (VALUE = now()) CHECK (VALUE = statement_timestamp()); CREATE TABLE instants (at instant)");
    node.awaitTable("a.instants");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE log (id int, at instant DEFAULT statement_timestamp())");
      assertThat(statement.executeUpdate("INSERT INTO log VALUES (1)")).isOne();
      assertThat(statement.executeUpdate("UPDATE log SET at = pg_catalog.statement_timestamp()"))
          .isOne();
      assertSqlState(statement, "UPDATE log SET at = statement_timestamp() + '1 s'", "23514");
    }
  }

  @Test
  void statementTimestampEqualsNowInTheDefaultOfANewColumn() throws SQLException {
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE log AS SELECT 1 AS id");
      statement.execute(
          "ALTER TABLE log ADD is_equal boolean DEFAULT statement_timestamp() = now()");
      assertThat(TestCluster.queryRows(connection, "SELECT id FROM log WHERE is_equal"))
          .containsExactly("1");
    }
  }

  @Test
  void alterTableKeepsStatementTimestampInTheDefinition() throws SQLException {
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      // Only the first statement of a transaction has one time for both functions.
      statement.execute(
          "CREATE TEMP TABLE log (at timestamptz CHECK (at = statement_timestamp()), note text DEFAULT 'LEAST(LEAST(now()))')");
      statement.execute("INSERT INTO log VALUES (now())");
      statement.execute("ALTER TABLE log ALTER at TYPE timestamptz USING now()");
      statement.execute(
          "ALTER TABLE log ADD added timestamptz DEFAULT pg_catalog.statement_timestamp() CHECK (added = now())");
      assertThat(
              TestCluster.queryRows(
                  connection,
                  """
                  SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'log'::regclass
                  UNION ALL SELECT pg_get_expr(conbin, conrelid) FROM pg_constraint WHERE conrelid = 'log'::regclass
                  """))
          .containsExactlyInAnyOrder(
              "'LEAST(LEAST(now()))'::text",
              "statement_timestamp()",
              "(at = statement_timestamp())",
              "(added = now())");
    }
  }

  @Test
  void rolledBackRestartDoesNotAdvanceAnUnusedSequence() throws SQLException {
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE log (id int GENERATED ALWAYS AS IDENTITY)");
      statement.execute(
          "BEGIN; TRUNCATE log RESTART IDENTITY; INSERT INTO log DEFAULT VALUES; ROLLBACK");
      statement.execute("INSERT INTO log DEFAULT VALUES");
      assertThat(TestCluster.queryRows(connection, "TABLE log")).containsExactly("1");
    }
  }

  @Test
  void insertSelectRefusesToParseAnUncheckedDomainFromJsonOrText() throws SQLException {
    server.executeScript(
        "a",
        "CREATE DOMAIN deck AS int; CREATE TABLE ships (deck deck, decks deck[]); ALTER DOMAIN deck ADD CHECK (VALUE > 0) NOT VALID");
    node.awaitTable("a.ships");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE copy AS TABLE a.ships");
      assertThat(
              List.of(
                  "SELECT deck FROM jsonb_to_record('{\"deck\": 0}') AS r (deck deck)",
                  "SELECT 1, '{0}'::text::deck[]",
                  "(decks) SELECT '{0}'::text::deck[]"))
          .allSatisfy(query -> assertSqlState(statement, "INSERT INTO copy " + query, "0A000"));
    }
  }

  @Test
  void queryRefusesToParseAnUncheckedDomainBelowEachOperator() throws SQLException {
    createTableWithInvalidValues("hulls");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE copy AS TABLE a.hulls; INSERT INTO copy TABLE copy");
      for (String query :
          List.of(
              "SELECT * FROM jsonb_populate_record(NULL::a.hulls, '{\"size\": %d}')",
              "SELECT (json_populate_recordset(NULL::a.hulls, '[{\"size\": %d}]')).size",
              "SELECT (r).size FROM (SELECT r FROM json_to_record('{\"size\": %d}') AS r (size hulls_size)) q",
              "SELECT * FROM XMLTABLE('/n' PASSING '<n>%d</n>' COLUMNS size hulls_size PATH '.')",
              "SELECT size, (SELECT '{%d}'::text::hulls_size[]) FROM copy LIMIT 1",
              "(sizes) SELECT array_agg(n) FROM unnest('{%d}'::text::hulls_size[]) n",
              "SELECT first_value(n) OVER () FROM unnest('{%d}'::text::hulls_size[]) n",
              "SELECT size FROM unnest(ARRAY['(%d,)']::text[]::a.hulls[])",
              "(sizes) SELECT * FROM (VALUES (NULL), ('{%d}'::text::hulls_size[])) v",
              "(sizes) WITH q AS MATERIALIZED (SELECT '{%d}'::text::hulls_size[]) TABLE q UNION TABLE q",
              """
              (sizes) WITH RECURSIVE q (n, a, b) AS (SELECT 1, NULL::hulls_size[], NULL::hulls_size[]
                UNION ALL SELECT n + 1, b, '{%d}'::text::hulls_size[] FROM q WHERE n < 3) SELECT a FROM q
              """)) {
        String select = query.formatted(0).replace("(sizes) ", "");
        assertSqlState(statement, "INSERT INTO copy " + query.formatted(0), "0A000");
        assertSqlState(statement, "CREATE TEMP TABLE other AS " + select, "0A000");
        assertSqlState(statement, select, "0A000");
      }
    }
  }

  @Test
  void insertSelectChecksItsAssignmentCasts() throws SQLException {
    server.executeScript(
        "a",
        """
        CREATE DOMAIN flag AS varchar(3) COLLATE "C" NOT NULL; CREATE DOMAIN "Ensign" AS flag;
        CREATE DOMAIN signals AS varchar(3)[] NOT NULL;
        CREATE TABLE vessels AS SELECT 'old'::flag, 'old'::"Ensign" AS ensign, '{old}'::flag[] AS flags, '{}'::signals;
        ALTER DOMAIN flag ADD CHECK (VALUE <> 'old') NOT VALID
        """);
    node.awaitTable("a.vessels");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute(
          """
          CREATE TEMP TABLE copy AS SELECT flag, ensign, flags FROM a.vessels;
          CREATE TEMP TABLE lists AS SELECT signals FROM a.vessels;
          CREATE TEMP TABLE upload AS SELECT word, '{' || word || '}' AS words FROM unnest('{old,new}'::text[]) word
          """);
      for (String columns :
          List.of(
              "word, ensign, flags",
              "flag, lower(word), flags",
              "flag, ensign, ARRAY[word]",
              "flag, ensign, words::text[]")) {
        String insert =
            "INSERT INTO copy SELECT " + columns + " FROM a.vessels, upload WHERE word = ";
        assertThat(statement.executeUpdate(insert + "'new'")).as(columns).isOne();
        assertSqlState(statement, insert + "'old'", "23514");
      }
      for (String table : List.of("a.vessels", "copy")) {
        String rest = ", ensign, flags FROM " + table;
        assertSqlState(statement, "INSERT INTO copy SELECT NULL" + rest, "23502");
        assertSqlState(statement, "INSERT INTO copy SELECT 'old'" + rest, "23514");
        assertSqlState(statement, "INSERT INTO copy SELECT lower(flag)" + rest, "23514");
        assertSqlState(statement, "INSERT INTO copy SELECT flag || 'er'" + rest, "22001");
        assertThat(statement.executeUpdate("INSERT INTO copy SELECT upper(flag)" + rest))
            .isPositive();
      }
      assertThatThrownBy(() -> statement.execute("INSERT INTO lists SELECT NULL::text[]"))
          .isInstanceOfSatisfying(
              SQLException.class,
              failure -> assertThat(failure.getSQLState()).isIn("23502", "0A000"));
    }
  }

  @Test
  void insertSelectAssignsToADomainOverAnArrayWithALength() throws SQLException {
    server.executeScript(
        "a", "CREATE DOMAIN codes AS varchar(3)[] NOT NULL; CREATE TABLE beacons (codes codes)");
    node.awaitTable("a.beacons");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE copy AS TABLE a.beacons");
      assertThatNoException()
          .isThrownBy(() -> statement.execute("INSERT INTO copy SELECT ARRAY['a']"));
    }
  }

  @Test
  @ExpectedToFail(
      value = "a write checks all values of a column that may contain parsed ones",
      withExceptions = AssertionError.class)
  void insertSelectCopiesAnInvalidValueBesideParsedOnes() throws SQLException {
    createTableWithInvalidValues("masts");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      assertThatNoException()
          .isThrownBy(() ->
              statement.execute(
                  "CREATE TEMP TABLE copy AS SELECT sizes FROM a.masts UNION ALL SELECT '{1}'::text::masts_size[]"));
    }
  }

  @Test
  void queryChecksValuesThatItParsesFromText() {
    createTableWithInvalidValues("keels");
    assertThat(node.query("SELECT '{0}'::text::keels_size[]")).matches("(23514|0A000) .*");
  }

  /**
   * The values of {@code size} and {@code sizes} violate a NOT VALID constraint of their domain.
   */
  private static void createTableWithInvalidValues(String tableName) {
    server.executeScript(
        "a",
        """
        CREATE DOMAIN %1$s_size AS int;
        CREATE TABLE %1$s AS SELECT 0::%1$s_size AS size, '{0}'::%1$s_size[] AS sizes;
        ALTER DOMAIN %1$s_size ADD CHECK (VALUE > 0) NOT VALID
        """
            .formatted(tableName));
    node.awaitTable("a." + tableName);
  }

  @Test
  void writeSurvivesAConcurrentChangeOfItsDomain() throws SQLException {
    server.executeScript(
        "a", "CREATE DOMAIN crane AS int DEFAULT 1; CREATE TABLE quays (crane crane)");
    node.awaitTable("a.quays");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE copy AS TABLE a.quays");
      var change =
          CompletableFuture.runAsync(() -> {
            server.executeScript(
                "a", "ALTER DOMAIN crane ADD CHECK (VALUE > 0); CREATE TABLE new_quays ()");
            node.awaitTable("a.new_quays");
          });
      try {
        do {
          assertThatNoException()
              .isThrownBy(() -> statement.execute("INSERT INTO copy VALUES (1), (DEFAULT)"));
        } while (!change.isDone());
      } finally {
        change.join();
      }
      assertThat(TestCluster.queryRows(connection, "SELECT DISTINCT crane FROM copy"))
          .containsExactly("1");
    }
  }

  @Test
  void preparedWriteSurvivesAChangeOfItsParameterDomain() throws SQLException {
    server.executeScript("a", "CREATE DOMAIN winch AS int; CREATE TABLE tugs (winch winch)");
    node.awaitTable("a.tugs");
    try (Connection connection = node.connect("prepareThreshold=1");
        var statement = connection.createStatement();
        var insert = connection.prepareStatement("INSERT INTO copy VALUES (?)")) {
      statement.execute("CREATE TEMP TABLE copy AS TABLE a.tugs");
      insert.setObject(1, "1", Types.OTHER);
      assertThat(insert.executeUpdate()).isOne();
      server.executeScript(
          "a", "ALTER DOMAIN winch ADD CHECK (VALUE > 0); CREATE TABLE new_tugs ()");
      node.awaitTable("a.new_tugs");
      assertThatNoException().isThrownBy(insert::executeUpdate);
    }
  }

  @Test
  void replacedAttributeDoesNotKeepItsStoredValue() throws SQLException {
    server.executeScript(
        "a",
        "CREATE TYPE toll AS (net int, fee int); CREATE TABLE bridges AS SELECT (1, 2)::toll AS toll");
    node.awaitTable("a.bridges");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE copy AS TABLE a.bridges");
      server.executeScript(
          "a",
          "ALTER TYPE toll DROP ATTRIBUTE fee, ADD ATTRIBUTE fee int; CREATE TABLE new_bridges ()");
      node.awaitTable("a.new_bridges");
      assertLastFieldIsNotStale(connection, "TABLE copy");
    }
  }

  @Test
  void replacedAttributeDoesNotKeepItsValueInAViewConstant() throws SQLException {
    server.executeScript(
        "a",
        "CREATE TYPE fare AS (net int, fee int); CREATE TABLE trams AS SELECT (1, 2)::fare AS fare");
    node.awaitTable("a.trams");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE VIEW constant_fare AS SELECT '(1,2)'::fare FROM a.trams");
      statement.execute("CREATE VIEW stored_fare AS SELECT fare FROM a.trams WHERE (fare).net = 1");
      assertThat(TestCluster.queryRows(connection, "TABLE constant_fare")).containsExactly("(1,2)");

      server.executeScript(
          "a",
          "ALTER TYPE fare DROP ATTRIBUTE fee, ADD ATTRIBUTE fee int; CREATE TABLE new_trams ()");
      node.awaitTable("a.new_trams");

      assertLastFieldIsNotStale(connection, "TABLE constant_fare");
      assertThat(TestCluster.queryRows(connection, "TABLE stored_fare")).containsExactly("(1,)");
      statement.execute(
          "CREATE OR REPLACE VIEW constant_fare AS SELECT '(1,3)'::fare FROM a.trams");
      assertThat(TestCluster.queryRows(connection, "TABLE constant_fare")).containsExactly("(1,3)");
    }
  }

  @Test
  void viewWithARowTypeRemainsReadableAfterANewConstraint() throws SQLException {
    server.executeScript("a", "CREATE TABLE canoes AS SELECT 1 AS net, 2 AS fee");
    node.awaitTable("a.canoes");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute(
          """
          CREATE VIEW constant_canoe AS SELECT jsonb_populate_record(NULL::a.canoes, '{"net": 1, "fee": 2}');
          CREATE VIEW computed_canoe AS SELECT jsonb_populate_record(c, jsonb_build_object('fee', fee * 2)) FROM a.canoes c
          """);
      server.executeScript(
          "a", "ALTER TABLE canoes ADD CHECK (fee > 0); CREATE TABLE new_canoes ()");
      node.awaitTable("a.new_canoes");
      assertThat(node.query("TABLE constant_canoe")).isEqualTo("(1,2)");
      assertThat(node.query("TABLE computed_canoe")).isEqualTo("(1,4)");
    }
  }

  @Test
  void viewWithoutACompositeConstantFollowsChangedAttributes() throws SQLException {
    server.executeScript(
        "a",
        "CREATE TYPE tariff AS (net int, fee int); CREATE TABLE buses AS SELECT 1 AS id, (1, 2)::tariff AS tariff");
    node.awaitTable("a.buses");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute(
          """
          CREATE VIEW masked_tariff AS SELECT CASE WHEN id = 1 THEN tariff END FROM a.buses;
          CREATE VIEW padded_tariff AS SELECT tariff FROM (SELECT tariff, id FROM a.buses UNION ALL SELECT NULL, 2) t (tariff, id) WHERE id = 1;
          CREATE VIEW coalesced_tariff AS SELECT coalesce(NULL::tariff, tariff) FROM a.buses;
          CREATE VIEW constructed_tariff AS SELECT CASE WHEN id = 2 THEN tariff ELSE ROW(1, 2)::tariff END FROM a.buses;
          CREATE VIEW tariff_array AS SELECT ('{"(1,2)"}'::tariff[])[1] FROM a.buses
          """);

      server.executeScript(
          "a",
          "ALTER TYPE tariff DROP ATTRIBUTE fee, ADD ATTRIBUTE fee int; CREATE TABLE new_buses ()");
      node.awaitTable("a.new_buses");
      List<String> queries =
          List.of("TABLE masked_tariff", "TABLE padded_tariff", "TABLE coalesced_tariff");
      assertThat(queries).allSatisfy(sql -> assertThat(node.query(sql)).isEqualTo("(1,)"));
      assertLastFieldIsNotStale(connection, "TABLE constructed_tariff");
      assertLastFieldIsNotStale(connection, "TABLE tariff_array");

      server.executeScript(
          "a", "ALTER TYPE tariff RENAME ATTRIBUTE fee TO tax; CREATE TABLE renamed_buses ()");
      node.awaitTable("a.renamed_buses");
      assertThat(queries).allSatisfy(sql -> assertThat(node.query(sql)).isEqualTo("(1,)"));
    }
  }

  /**
   * {@code viewSql} and {@code change} have {@code %1$s} for the name of the type and its table.
   */
  private static String readViewAfterAttributeChange(String name, String viewSql, String change)
      throws SQLException {
    server.executeScript(
        "a",
        "CREATE TYPE %1$s AS (code int, net int); CREATE TABLE %1$s_rows AS SELECT (1, 100)::%1$s AS fee"
            .formatted(name));
    node.awaitTable("a.%s_rows".formatted(name));
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute(("CREATE VIEW %1$s_view AS " + viewSql).formatted(name));
    }
    server.executeScript(
        "a", ("ALTER TYPE %1$s " + change + "; CREATE TABLE %1$s_changed ()").formatted(name));
    node.awaitTable("a.%s_changed".formatted(name));
    return node.query("TABLE %s_view".formatted(name));
  }

  @Test
  void viewKeepsItsOrdinalityAfterAnAttributeIsAdded() throws SQLException {
    assertThat(
            readViewAfterAttributeChange(
                "numbered_fee",
                "SELECT r.n FROM a.%1$s_rows, unnest(ARRAY[fee]) WITH ORDINALITY r (code, net, n)",
                "ADD ATTRIBUTE tax bigint"))
        .matches("(?s)1|55000 .*");
  }

  @Test
  void viewDoesNotCallAFunctionInPlaceOfADroppedAttribute() throws SQLException {
    server.executeScript(
        "a",
        "CREATE TYPE tally AS (net int, count bigint); CREATE TABLE tallies AS SELECT (1, 20)::tally AS tally");
    node.awaitTable("a.tallies");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE VIEW tally_count AS SELECT (tally).count FROM a.tallies");
    }
    server.executeScript("a", "ALTER TYPE tally DROP ATTRIBUTE count; CREATE TABLE new_tallies ()");
    node.awaitTable("a.new_tallies");
    assertThat(node.query("TABLE tally_count")).matches("(?s)(42703|55000) .*");
  }

  @Test
  void viewSelectsAFieldAfterAnEarlierAttributeIsDropped() throws SQLException {
    assertThat(
            readViewAfterAttributeChange(
                "shortened_fee",
                "SELECT (fee).net FROM a.%1$s_rows WHERE fee IN (SELECT fee FROM a.%1$s_rows)",
                "DROP ATTRIBUTE code"))
        .isEqualTo("100");
  }

  @Test
  void viewDoesNotReadAnotherAttributeAfterTheAttributeCountChanges() throws SQLException {
    String parsingSql =
        """
        SELECT r.net FROM a.%1$s_rows, jsonb_populate_record(NULL::%1$s, '{"code": 1, "net": 100}') r\
        """;
    assertThat(readViewAfterAttributeChange("appended_fee", parsingSql, "ADD ATTRIBUTE tax int"))
        .isEqualTo("100");
    assertThat(
            List.of(
                readViewAfterAttributeChange(
                    "moved_fee",
                    parsingSql,
                    "DROP ATTRIBUTE code, ADD ATTRIBUTE code int, ADD ATTRIBUTE tax int"),
                readViewAfterAttributeChange(
                    "shifted_fee",
                    parsingSql,
                    "DROP ATTRIBUTE code, ADD ATTRIBUTE tax int, ADD ATTRIBUTE duty int"),
                readViewAfterAttributeChange(
                    "renamed_fee",
                    "SELECT (coalesce(fee, NULL)).net FROM a.%1$s_rows",
                    "RENAME ATTRIBUTE net TO old_net; ALTER TYPE %1$s ADD ATTRIBUTE net int")))
        .allSatisfy(outcome -> assertThat(outcome).matches("(?s)100|55000 .*"));
  }

  @Test
  void viewDoesNotReadAnotherAttributeOfAnExpandedColumn() throws SQLException {
    assertThat(
            readViewAfterAttributeChange(
                "expanded_fee",
                "SELECT r.net FROM a.%1$s_rows, unnest(ARRAY[fee]) r",
                "DROP ATTRIBUTE code, ADD ATTRIBUTE code int"))
        .matches("(?s)100|55000 .*");
  }

  @Test
  void viewWithANullConstantDoesNotReadAnotherAttribute() throws SQLException {
    server.executeScript(
        "a",
        "CREATE TYPE levy AS (net int, fee int); CREATE TABLE taxis AS SELECT (1, 2)::levy AS levy");
    node.awaitTable("a.taxis");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute(
          """
          CREATE VIEW aliased_levy AS SELECT fee FROM a.taxis, json_populate_record(NULL::levy, '{"net": 1, "fee": 2}');
          CREATE VIEW selected_levy AS SELECT (coalesce(NULL::levy, levy)).fee FROM a.taxis
          """);
      server.executeScript(
          "a",
          """
          ALTER TYPE levy RENAME ATTRIBUTE fee TO tax; ALTER TYPE levy RENAME ATTRIBUTE net TO fee;
          CREATE TABLE new_taxis ()
          """);
      node.awaitTable("a.new_taxis");
      assertThat(List.of("TABLE aliased_levy", "TABLE selected_levy"))
          .allSatisfy(sql -> assertThat(node.query(sql)).startsWith("55000 "));
    }
  }

  @Test
  void serialColumnGeneratesValues() throws SQLException {
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE tickets (id serial, seat int)");
      assertThatCode(() -> statement.execute("INSERT INTO tickets (seat) VALUES (7), (8)"))
          .doesNotThrowAnyException();
      assertThat(TestCluster.queryRows(connection, "SELECT id FROM tickets ORDER BY seat"))
          .containsExactly("1", "2");
    }
  }

  private static void assertLastFieldIsNotStale(Connection connection, String sql) {
    try {
      assertThat(TestCluster.queryRows(connection, sql)).containsExactly("(1,)");
    } catch (SQLException failure) {
      assertThat(failure.getSQLState()).isEqualTo("55000");
    }
  }

  @Test
  void writeChecksTheConstraintsOfASourceWithAnotherEncoding() throws SQLException {
    server.executeScript(
        "c",
        "CREATE DOMAIN country AS text CONSTRAINT \"Two letters\" CHECK (VALUE ~ '^[A-Z]{2}$'); CREATE TABLE countries (code country)");
    node.awaitTable("c.countries");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute(
          "CREATE TEMP TABLE copy AS TABLE c.countries; INSERT INTO copy VALUES ('NL')");
      assertThatThrownBy(() -> statement.execute("INSERT INTO copy VALUES ('1')"))
          .hasMessageContaining("violates check constraint \"Two letters\"");
    }
  }

  @Test
  void defaultWithARenamedLabelAffectsNoOtherStatement() throws SQLException {
    server.executeScript("a", "CREATE TYPE tier AS ENUM ('old'); CREATE TABLE tiers (tier tier)");
    node.awaitTable("a.tiers");
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE saved (note text DEFAULT 'old'::tier)");
      server.executeScript(
          "a", "ALTER TYPE tier RENAME VALUE 'old' TO 'new'; CREATE TABLE new_tiers ()");
      node.awaitTable("a.new_tiers");

      statement.execute("CREATE TEMP TABLE other (id int)");
      assertThat(
              TestCluster.queryRows(
                  connection,
                  "SELECT relname FROM pg_class WHERE relpersistence = 't' AND relkind = 'r' ORDER BY 1"))
          .containsExactly("other", "saved");
    }
  }

  private static Connection connectToSource() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/a?user=reader".formatted(server.getPort()));
  }

  private static void assertSqlState(Statement statement, String sql, String expectedState) {
    assertThatThrownBy(() -> statement.execute(sql), sql)
        .hasFieldOrPropertyWithValue("SQLState", expectedState);
  }
}
