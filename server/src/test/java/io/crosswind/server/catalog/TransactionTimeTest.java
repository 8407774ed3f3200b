package io.crosswind.server.catalog;

import static io.crosswind.server.node.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.crosswind.server.node.TestCluster;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.postgresql.PGConnection;
import org.postgresql.util.PSQLException;

/** Runs the same transactions on a node and on PostgreSQL, in both protocols. */
class TransactionTimeTest {
  private static final String SCHEMA_SQL =
      """
      CREATE TABLE words AS SELECT 'now' AS word;
      CREATE VIEW times AS SELECT now() AS started_at, statement_timestamp() AS sent_at;
      CREATE VIEW hidden_times WITH (security_barrier) AS SELECT now() AS at;
      """;

  private static TestPostgres server;
  private static TestNode node;

  enum Target {
    NODE,
    NODE_SIMPLE,
    POSTGRES,
    POSTGRES_SIMPLE;

    Connection connect() throws SQLException {
      String options = name().endsWith("SIMPLE") ? "preferQueryMode=simple" : "";
      return name().startsWith("NODE")
          ? node.connect(options)
          : DriverManager.getConnection(
              "jdbc:postgresql://127.0.0.1:%d/postgres?user=postgres&%s"
                  .formatted(server.getPort(), options));
    }

    Connection beginTransaction() throws SQLException {
      Connection connection = connect();
      connection.setAutoCommit(false);
      return connection;
    }
  }

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
    server.executeScript("postgres", "CREATE DATABASE a");
    server.executeScript("a", SCHEMA_SQL);
    server.executeScript("postgres", "CREATE SCHEMA a; SET search_path = a; " + SCHEMA_SQL);
    node = new TestNode(directory.resolve("node"), server, List.of("a"), "");
    node.awaitTable("a.times");
  }

  @AfterAll
  static void stopNode() {
    node.close();
    server.close();
  }

  @ParameterizedTest
  @EnumSource
  void everyFormOfNowHasOneValueInABlock(Target target) throws SQLException {
    try (Connection connection = target.beginTransaction()) {
      String now = queryValue(connection, "SELECT now()");
      for (String from : List.of("", " FROM a.words")) {
        for (String condition :
            List.of(
                "now() = T",
                "transaction_timestamp() = T",
                "CURRENT_TIMESTAMP = T",
                "CURRENT_TIMESTAMP(3) = T::timestamptz(3)",
                "LOCALTIMESTAMP = T::timestamp",
                "CURRENT_TIME = T::timetz",
                "LOCALTIME = T::time",
                "'now'::timestamptz = T",
                "'now'::text::timestamptz = T",
                "lower('[now,)'::tstzrange) = T",
                "statement_timestamp() > T",
                "clock_timestamp() >= statement_timestamp()")) {
          String sql =
              "SELECT " + condition.replaceAll("\\bT\\b", "'" + now + "'::timestamptz") + from;
          assertThat(queryValue(connection, sql)).as(sql).isEqualTo("t");
        }
        try (var statement =
            connection.prepareStatement(
                "SELECT ?::timestamptz, ?::text::timestamptz, lower(?::tstzrange)" + from)) {
          statement.setObject(1, "now", Types.OTHER);
          statement.setString(2, "now");
          statement.setObject(3, "[now,)", Types.OTHER);
          assertThat(TestCluster.readRows(statement.executeQuery()))
              .containsExactly(String.join("|", now, now, now));
        }
      }
      assertThat(queryValue(connection, "SELECT word::timestamptz FROM a.words")).isEqualTo(now);
      assertThat(queryValue(connection, "SELECT started_at, sent_at > started_at FROM a.times"))
          .isEqualTo(now + "|t");
      connection.rollback(connection.setSavepoint());
      executeSql(connection, "DECLARE held CURSOR WITH HOLD FOR SELECT now() FROM a.words");
      connection.commit();
      assertThat(queryValue(connection, "FETCH held")).isEqualTo(now);
      assertThat(queryValue(connection, "SELECT now()")).isNotEqualTo(now);
    }
  }

  @ParameterizedTest
  @EnumSource
  void statementsOfOneRequestShareTheirTime(Target target) throws SQLException {
    try (Connection connection = target.connect();
        var statement = connection.createStatement()) {
      List<String> times = new ArrayList<>();
      statement.execute("SELECT now(); SELECT now() FROM a.words; SELECT now()");
      do {
        times.addAll(TestCluster.readRows(statement.getResultSet()));
      } while (statement.getMoreResults());
      assertThat(times).hasSize(3).containsOnly(times.getFirst());
      assertThat(queryValue(connection, "SELECT now()")).isNotEqualTo(times.getFirst());
    }
  }

  @ParameterizedTest
  @EnumSource
  void timeIsThatOfBeginAndEndsWithTheTransaction(Target target) throws SQLException {
    try (Connection connection = target.connect()) {
      for (String sql : List.of("BEGIN", "COMMIT AND CHAIN", "ROLLBACK; BEGIN")) {
        String before = queryValue(connection, "SELECT clock_timestamp()");
        executeSql(connection, sql);
        assertThat(
                queryValue(
                    connection,
                    "SELECT now() > '%s' AND now() < statement_timestamp()".formatted(before)))
            .as(sql)
            .isEqualTo("t");
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void writesOfTemporaryTablesHaveTheTimeOfTheBlock(Target target)
      throws SQLException, IOException {
    try (Connection connection = target.beginTransaction()) {
      for (String sql :
          List.of(
              "CREATE TEMP TABLE log (id int UNIQUE, at timestamptz DEFAULT now() CHECK (at = now()), note text)",
              "INSERT INTO log VALUES (1, DEFAULT), (2, CURRENT_TIMESTAMP), (3, now())",
              "INSERT INTO log VALUES (4, 'now', 'now')",
              "INSERT INTO log SELECT 5, now() FROM a.words",
              "INSERT INTO log SELECT 5 ON CONFLICT (id) DO UPDATE SET at = 'now'",
              "UPDATE log SET at = now() WHERE at < statement_timestamp()",
              "DELETE FROM log WHERE at < now()")) {
        executeSql(connection, sql);
      }
      try (var insert = connection.prepareStatement("INSERT INTO log VALUES (6, ?, ?)")) {
        insert.setObject(1, "now", Types.OTHER);
        insert.setString(2, "now");
        insert.executeUpdate();
      }
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY log (id) FROM STDIN", new StringReader("7\n"));
      assertThat(
              queryValue(
                  connection, "SELECT count(*), string_agg(note, ' ') FROM log WHERE at = now()"))
          .isEqualTo("7|now now");
    }
  }

  @ParameterizedTest
  @EnumSource
  void errorAfterAClockCallInAWriteHasItsPosition(Target target) throws SQLException {
    String sql = "UPDATE log SET at = now() WHERE missing";
    try (Connection connection = target.connect()) {
      executeSql(connection, "CREATE TEMP TABLE log (at timestamptz)");
      assertThatThrownBy(() -> executeSql(connection, sql))
          .isInstanceOf(PSQLException.class)
          .hasMessageContaining("Position: " + (sql.indexOf("missing") + 1));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NODE", "POSTGRES"})
  void psycopgSeesOneTimeInATransactionAndInAPipeline(Target target) throws SQLException {
    Path python = Path.of(System.getProperty("crosswind.home"), ".tools/python/bin/python3");
    assumeTrue(Files.exists(python), "run scripts/setup --tests to install the Python drivers");
    String script =
        """
        import psycopg, psycopg2, sys
        queries = ["SELECT now()", "SELECT now() FROM a.words", "SELECT 'now'::timestamptz"]
        for driver in (psycopg, psycopg2):
            connection = driver.connect(sys.argv[1])
            cursor, times = connection.cursor(), []
            for _ in range(2):
                for sql in queries:
                    cursor.execute(sql)
                    times.append(cursor.fetchone()[0])
                connection.commit()
            print(len(set(times[:3])), len(set(times)))
        with psycopg.connect(sys.argv[1], autocommit=True) as connection:
            with connection.pipeline():
                cursors = [connection.execute(sql) for sql in queries]
            print(len({each.fetchone() for each in cursors}), len({connection.execute(sql).fetchone() for sql in queries}))
        """;
    try (Connection connection = target.connect()) {
      String url = connection.getMetaData().getURL().replaceAll("^jdbc:|&$", "");
      assertThat(TestCluster.runProcess(new ProcessBuilder(python.toString(), "-", url), script))
          .isEqualTo("1 2\n1 2\n1 3\n");
    }
  }

  @Test
  void queryBesideASourceClockMayBeRepeatedInABlock() throws SQLException {
    try (Connection connection = Target.NODE.beginTransaction()) {
      String sql = "SELECT at = now(), at::date = current_date FROM a.hidden_times";
      assertThat(queryValue(connection, sql)).isEqualTo("t|t");
      String now = queryValue(connection, "SELECT now()");
      assertThat(queryValue(connection, sql)).isEqualTo("t|t");
      assertThat(queryValue(connection, "SELECT started_at FROM a.times")).isEqualTo(now);
    }
  }

  @Test
  void queryBesideASourceClockCannotCompareNowWithAStoredNow() throws SQLException {
    try (Connection connection = Target.NODE.beginTransaction()) {
      String sql = "SELECT count(*) > 0 FROM stored, a.hidden_times WHERE stored_at <= now()";
      executeSql(
          connection, "CREATE TEMP TABLE stored AS SELECT timestamptz '2020-01-01' stored_at");
      for (String write :
          List.of("INSERT INTO stored SELECT now()", "UPDATE stored SET stored_at = now()")) {
        connection.commit();
        executeSql(connection, "SELECT now()");
        assertThat(queryValue(connection, sql)).isEqualTo("t");
        executeSql(connection, write);
        assertThat(queryValue(connection, "SELECT at = now() FROM a.hidden_times")).isEqualTo("t");
        assertThatThrownBy(() -> executeSql(connection, sql))
            .hasMessageContaining("the transaction would see two times");
        connection.rollback();
      }
    }
  }

  @Test
  void storedTimeIsNeverComparedWithAnotherTimeOfItsBlock() throws SQLException {
    String storeNow = "CREATE TEMP TABLE stored AS SELECT now() AS at";
    String storeSourceTime = "CREATE TEMP TABLE stored AS TABLE a.hidden_times";
    String joinSourceTime = "SELECT count(*) FROM stored JOIN a.hidden_times USING (at)";
    try (Connection connection = Target.NODE.beginTransaction()) {
      for (List<String> statements :
          List.of(
              List.of(storeNow, joinSourceTime),
              List.of(storeNow, "INSERT INTO stored TABLE a.hidden_times"),
              List.of(storeSourceTime, joinSourceTime),
              List.of(storeSourceTime, "SELECT at = now() FROM stored"),
              List.of(storeSourceTime, "SELECT at = started_at FROM stored, a.times"),
              List.of(storeSourceTime, "DELETE FROM stored WHERE at = now()"),
              List.of(storeSourceTime, "INSERT INTO stored VALUES ('now'::text::timestamptz)"))) {
        executeSql(connection, statements.getFirst());
        assertThat(queryValue(connection, "SELECT count(*) FROM stored")).isEqualTo("1");
        assertThat(queryValue(connection, "SELECT at = now() FROM a.hidden_times")).isEqualTo("t");
        assertThatThrownBy(() -> executeSql(connection, statements.getLast()), "%s", statements)
            .hasMessageContaining("the transaction would see two times");
        connection.rollback();
      }
      executeSql(connection, storeSourceTime);
      connection.commit();
      assertThat(queryValue(connection, joinSourceTime)).isEqualTo("0");
    }
  }

  @Test
  void writeWithItsOwnClockIsTheOnlyStatementThatReadsNow() throws SQLException {
    try (Connection connection = Target.NODE.beginTransaction()) {
      executeSql(connection, "CREATE TEMP TABLE log AS SELECT timestamptz '2020-01-01' AS at");
      connection.commit();
      for (String sql :
          List.of(
              "INSERT INTO log SELECT now() FROM a.hidden_times",
              "CREATE TEMP TABLE copied AS SELECT now() FROM a.hidden_times",
              "INSERT INTO log VALUES ('now'::text::timestamptz)",
              "ALTER TABLE log ADD added_at timestamptz DEFAULT now()")) {
        for (List<String> order :
            List.of(
                List.of(sql, "SELECT now()"),
                List.of("SELECT now()", sql),
                List.of("TABLE a.times", sql))) {
          executeSql(connection, "TABLE a.hidden_times");
          executeSql(connection, order.getFirst());
          assertThatThrownBy(() -> executeSql(connection, order.getLast()))
              .hasMessageContaining("the transaction would see two times");
          connection.rollback();
        }
      }
    }
  }

  @Test
  void reportHasTheTimeOfTheSubmission() throws SQLException {
    try (Connection connection = Target.NODE.beginTransaction()) {
      executeSql(connection, "SELECT pg_sleep(0.05)");
      executeSql(connection, "SELECT word AS reported FROM a.words");
      assertThat(
              queryValue(
                  connection,
                  "SELECT submitted_at > now() + '40 ms' FROM crosswind.queries WHERE sql LIKE 'SELECT word AS reported%'"))
          .isEqualTo("t");
    }
  }

  private static String queryValue(Connection connection, String sql) throws SQLException {
    return String.join("; ", queryRows(connection, sql));
  }

  private static void executeSql(Connection connection, String sql) throws SQLException {
    try (var statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
