package io.crosswind.server.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.crosswind.server.local.process.PostgresInstallation;
import io.crosswind.server.node.TestCluster;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs psql and the Python drivers, which scripts/setup installs, against secured nodes. */
@Tag("slow")
class CommandLineClientsTest {

  private final TestCluster cluster = TestCluster.getSecured();

  @ParameterizedTest
  @ValueSource(strings = {"root", "analyst"})
  void runsPsqlMetaCommands(String user) {
    String script =
        """
        \\set ON_ERROR_STOP on
        \\dt
        \\dt+ sales.*
        \\d orders
        \\d+ customers
        \\d crosswind.queries
        \\dn+
        \\dT+ *.tier
        \\dv
        \\di
        \\df lower
        \\dp
        \\du
        \\l
        \\set FETCH_COUNT 7
        SELECT name FROM customers ORDER BY id;
        \\copy (SELECT id, amount FROM orders WHERE id < 3 ORDER BY id) TO pstdout CSV HEADER
        EXPLAIN ANALYZE SELECT count(*) FROM orders;
        """;
    assertThat(TestCluster.runProcess(createClient(user, findPsql(), "-X"), script))
        .doesNotContain("exit code")
        .contains(
            "Table \"public.orders\"",
            "numeric(10,2)",
            "customer 20",
            "id,amount\n1,0.25\n2,0.50\n",
            "QUERY PLAN",
            "estimated_ms=");
  }

  @Test
  void reportsAnOversizedMessageToAClientThatIsStillSending() {
    String script = "SELECT '%s';".formatted("x".repeat(MessageQueue.MAX_MESSAGE_BYTE_COUNT + 1));
    assertThat(TestCluster.runProcess(createClient("root", findPsql(), "-X"), script))
        .contains("invalid message length");
  }

  @Test
  void describesTemporaryTableAndUncommittedView() {
    String script =
        """
        BEGIN;
        CREATE TEMP TABLE upload (code varchar(7) PRIMARY KEY);
        CREATE VIEW draft AS SELECT amount AS draft_amount FROM orders;
        \\d upload
        \\d+ draft
        """;

    assertThat(TestCluster.runProcess(createClient("analyst", findPsql(), "-X"), script))
        .contains("character varying(7)", "upload_pkey", "amount AS draft_amount");
  }

  @Test
  void cancelsPsqlQueryOnInterrupt() throws Exception {
    Process psql = createClient("analyst", findPsql(), "-X", "-c", "TABLE sales.slow_rows").start();
    TestPostgres.waitUntil(() -> cluster.countSlowStatements() == 1);
    new ProcessBuilder("sh", "-c", "kill -INT " + psql.pid()).start().waitFor();
    assertThat(psql.getErrorStream())
        .asString(StandardCharsets.UTF_8)
        .contains("canceling statement due to user request");
    TestPostgres.waitUntil(() -> cluster.countSlowStatements() == 0);
  }

  @Test
  void runsPsycopg() {
    String script =
        """
        import datetime, decimal, psycopg
        with psycopg.connect() as connection:
            sql = "SELECT amount, %s, %s FROM orders WHERE id = ANY(%s)"
            values = [datetime.date(2024, 2, 29), decimal.Decimal("1.50"), [2]]
            for is_binary in (False, True):
                print(connection.execute(sql, values, prepare=True, binary=is_binary).fetchall())
            with connection.transaction(), connection.cursor("named") as cursor:
                print(sum(1 for _ in cursor.execute("SELECT id FROM orders WHERE id <= %s", [250])))
            with connection.cursor().copy("COPY (SELECT max(id) FROM orders) TO STDOUT BINARY") as copy:
                copy.set_types(["int8"])
                print(list(copy.rows()))
        """;
    String row = "[(Decimal('0.50'), datetime.date(2024, 2, 29), Decimal('1.50'))]\n";
    assertThat(TestCluster.runProcess(createClient("analyst", findPython(), "-"), script))
        .isEqualTo(row + row + "250\n[(40000,)]\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"root", "analyst"})
  void runsSqlAlchemyWithPandas(String user) {
    String script =
        """
        import pandas, sqlalchemy
        engine = sqlalchemy.create_engine("postgresql+psycopg2://")
        print(sqlalchemy.inspect(engine).get_pk_constraint("orders")["constrained_columns"])
        print(pandas.read_sql_table("customers", engine).tier.value_counts().to_dict())
        with engine.connect().execution_options(stream_results=True) as connection:
            frames = pandas.read_sql(sqlalchemy.text("SELECT id FROM orders"), connection, chunksize=9000)
            print(sum(frame.id.sum() for frame in frames))
        """;
    assertThat(
            TestCluster.runProcess(createClient(user, findPython(), "-W", "ignore", "-"), script))
        .isEqualTo("['id']\n{'gold': 6}\n800020000\n");
  }

  @Test
  void runsAsyncpgWithPoolAndTypeIntrospection() {
    String script =
        """
        import asyncio, asyncpg
        async def main():
            async with asyncpg.create_pool(password=f"p{chr(228)}:ss word", min_size=1, max_size=1) as pool:
                for _ in range(2):
                    print(tuple(await pool.fetchrow("SELECT tier, ARRAY[tier] FROM customers WHERE id = $1", 3)))
                async with pool.acquire() as connection:
                    await connection.execute("SELECT set_config('TimeZone', $1, $2)", "asia/tokyo", False)
                    print(await connection.fetchval("SELECT ordered_at::text FROM orders WHERE id = 1"))
                print(await pool.fetchval("SELECT current_setting('TimeZone')"))
        asyncio.run(main())
        """;
    assertThat(TestCluster.runProcess(createClient("analyst", findPython(), "-"), script))
        .isEqualTo("('gold', ['gold'])\n".repeat(2) + "2024-03-01 10:00:00+09\nUTC\n");
  }

  @Test
  void joinsDataFrameWithSourceTable() {
    String script =
        """
        import pandas, sqlalchemy
        frame = pandas.DataFrame({"id": [2, 3], "day": pandas.to_datetime(["2024-02-29", None])})
        with sqlalchemy.create_engine("postgresql+psycopg2://").begin() as connection:
            frame.to_sql("first", connection, schema="pg_temp")
            connection.execute(sqlalchemy.text("SET search_path = pg_temp, public"))
            for mode in ("fail", "append"):
                frame.to_sql("second", connection, if_exists=mode, index=False)
            sql = "SELECT name, count(s.day) FROM first JOIN second s USING (id) JOIN customers USING (id) GROUP BY 1 ORDER BY 1"
            print(pandas.read_sql(sqlalchemy.text(sql), connection).values.tolist())
        """;
    assertThat(
            TestCluster.runProcess(
                createClient("analyst", findPython(), "-W", "ignore", "-"), script))
        .isEqualTo("[['customer 2', 2], ['customer 3', 0]]\n");
  }

  @Test
  void handlesAnExistingTableOfADataFrameLikePostgres() {
    String script =
        """
        import itertools, pandas, sqlalchemy
        for schema, mode in itertools.product((None, "pg_temp"), ("replace", "append", "fail")):
            try:
                with sqlalchemy.create_engine("postgresql+psycopg2://").begin() as connection:
                    connection.execute(sqlalchemy.text("SET search_path = pg_temp, public"))
                    for value in (1, 2):
                        pandas.DataFrame({"id": [value]}).to_sql("ids", connection, schema=schema, if_exists=mode, index=False)
                    print(schema, mode, connection.execute(sqlalchemy.text("TABLE ids")).fetchall())
            except (ValueError, sqlalchemy.exc.SQLAlchemyError) as error:
                print(schema, mode, type(error).__name__)
        """;
    ProcessBuilder reference = createClient("postgres", findPython(), "-W", "ignore", "-");
    reference
        .environment()
        .putAll(
            Map.of(
                "PGPORT",
                Integer.toString(cluster.getSource().getPort()),
                "PGDATABASE",
                "postgres",
                "PGSSLMODE",
                "disable",
                "PGCHANNELBINDING",
                "disable"));

    assertThat(
            TestCluster.runProcess(
                createClient("analyst", findPython(), "-W", "ignore", "-"), script))
        .isEqualTo(TestCluster.runProcess(reference, script))
        .contains("None append [(1,), (2,)]");
  }

  @Test
  void endsCancelConnectionWithCloseNotify() {
    String script =
        """
        import os, socket, ssl, struct
        plain = socket.create_connection(("127.0.0.1", int(os.environ["PGPORT"])))
        plain.sendall(struct.pack("!ii", 8, 80877103))
        plain.recv(1)
        context = ssl.create_default_context(cafile=os.environ["PGSSLROOTCERT"])
        context.options &= ~getattr(ssl, "OP_IGNORE_UNEXPECTED_EOF", 0)
        secured = context.wrap_socket(plain, server_hostname="127.0.0.1", suppress_ragged_eofs=False)
        secured.sendall(struct.pack("!iiii", 16, 80877102, 1, 1))
        print(secured.recv(1))
        """;
    assertThat(TestCluster.runProcess(createClient("analyst", findPython(), "-"), script))
        .isEqualTo("b''\n");
  }

  private static String findPython() {
    Path python = Path.of(System.getProperty("crosswind.home"), ".tools/python/bin/python3");
    assumeTrue(Files.exists(python), "run scripts/setup --tests to install the Python drivers");
    return python.toString();
  }

  private static String findPsql() {
    return PostgresInstallation.findBinaryDirectory().resolve("psql").toString();
  }

  private ProcessBuilder createClient(String user, String... command) {
    var builder = new ProcessBuilder(command);
    try {
      // A file carries the non-ASCII password whatever the JVM's locale is.
      Path passwordFile = Files.createTempFile(cluster.getDirectory(), "pgpass", "");
      Files.writeString(passwordFile, "*:*:*:*:" + TestCluster.PASSWORD.replace(":", "\\:"));
      builder.environment().put("PGPASSFILE", passwordFile.toString());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    builder
        .environment()
        .putAll(
            Map.of(
                "PGHOST", "127.0.0.1",
                "PGPORT", Integer.toString(cluster.getNode(0).sqlPort()),
                "PGDATABASE", "crosswind",
                "PGUSER", user,
                "PGSSLMODE", "verify-full",
                "PGSSLROOTCERT", cluster.getAuthorityFile().toString(),
                "PGCHANNELBINDING", "require"));
    return builder;
  }
}
