package io.crosswind.server.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.crosswind.server.http.ApiClient;
import io.crosswind.server.node.TestCluster;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.sql.parser.StatementParser;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class ProtocolRobustnessTest {
  private static final List<String> WORDS =
      Splitter.on(' ')
          .splitToList(
              "SELECT SET SHOW RESET BEGIN COMMIT ROLLBACK SAVEPOINT RELEASE DECLARE FETCH MOVE CLOSE COPY EXPLAIN"
                  + " DISCARD DEALLOCATE TO FROM FOR STDOUT CSV CURSOR WITH HOLD ALL LOCAL TIME ZONE ISOLATION LEVEL"
                  + " ANALYZE FORMAT DELIMITER timezone statement_timeout crosswind.notices crosswind.links customers"
                  + " c s ( ) , ; . = * - 0 1 1e9 99999999999999999999 $1 $9 'a' '' ' \" $$ E'\\ /* é😀");
  private static final List<String> STATEMENTS =
      List.of(
          "SELECT id, name FROM customers",
          "SELECT $1::int",
          "BEGIN",
          "ROLLBACK",
          "",
          "SHOW ALL",
          "DECLARE c CURSOR WITH HOLD FOR SELECT 1",
          "FETCH 2 c",
          "CLOSE c",
          "DISCARD ALL",
          "COPY (SELECT 1) TO STDOUT");

  private static RawClient logIn() throws IOException {
    return RawClient.logIn(TestCluster.getOpen().getNode(0).sqlPort(), "crosswind");
  }

  /** Every request ends in ReadyForQuery, with no internal error, and the session still works. */
  @Property(tries = 60, seed = "3")
  void survivesRandomMessages(@ForAll long seed) throws IOException {
    var random = new Random(seed);
    try (RawClient client = logIn()) {
      for (int requestIndex = 0; requestIndex < 25; requestIndex++) {
        List<String> responses =
            random.nextBoolean()
                ? client.runQuery(createSql(random))
                : sendRandomMessages(client, random);
        assertThat(responses)
            .noneMatch(response -> response.contains(" XX000"))
            .last()
            .asString()
            .startsWith("Z");
      }
      assertThat(client.runQuery("ROLLBACK; RESET ALL; SELECT 42"))
          .endsWith("C SELECT 1<00>", "Z I");
    }
  }

  @Property(tries = 60, seed = "4")
  void closesConnectionAfterRandomBytes(@ForAll long seed, @ForAll boolean isLoggedIn)
      throws IOException {
    byte[] bytes = new byte[64];
    new Random(seed).nextBytes(bytes);
    try (RawClient client =
        isLoggedIn ? logIn() : new RawClient(TestCluster.getOpen().getNode(0).sqlPort())) {
      client.sendBytes(bytes);
      client.shutdownOutput();
      assertThat(client.readResponses())
          .allMatch(response -> response.matches("E FATAL (08P01|54000) "));
    }
  }

  @Test
  void refusesOversizedMessageBeforeReadingIt() throws IOException {
    try (RawClient client = logIn()) {
      client.sendBytes(
          ByteBuffer.allocate(5)
              .put((byte) 'Q')
              .putInt(MessageQueue.MAX_MESSAGE_BYTE_COUNT + 1)
              .array());
      assertThat(client.readResponses()).containsExactly("E FATAL 54000 ");
    }
  }

  @Test
  void refusesInputPastSessionLimits() throws IOException {
    try (RawClient client = logIn()) {
      assertThat(client.runQuery("SELECT 1" + " ".repeat(StatementParser.MAX_SQL_LENGTH)))
          .contains("E ERROR 54000 ");
      IntStream.range(0, 1100).forEach(index -> client.addParse("s" + index, "BEGIN"));
      assertThat(client.synchronize()).contains("E ERROR 54000 ");
      IntStream.range(0, 33).forEach(index -> client.addBind("p" + index, "s0", false));
      assertThat(client.synchronize()).hasSize(34).contains("E ERROR 54000 ");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          DELETE FROM orders                                          | 25006
          WITH gone AS (DELETE FROM orders RETURNING id) TABLE gone   | 25006
          EXPLAIN ANALYZE UPDATE orders SET id = 0                    | 25006
          COPY (DELETE FROM orders RETURNING id) TO STDOUT            | 25006
          COPY orders FROM STDIN                                      | 25006
          COPY orders TO 'orders.csv'                                 | 42501
          BEGIN ISOLATION LEVEL REPEATABLE READ                       | 0A000
          SET default_transaction_isolation = 'serializable'          | 0A000
          SET standard_conforming_strings = off                       | 0A000
          SET transform_null_equals = on                              | 0A000
          SET ROLE postgres                                           | 0A000
          SET client_encoding = 'LATIN1'                              | 0A000
          SELECT $1                                                   | 42P02
          COPY orders TO STDOUT (FORMAT xml)                          | 22023
          SELECT FROM orders, information_schema.tables               | 0A000
          SET DateStyle = SQL; COPY orders TO STDOUT BINARY           | 0A000
          SET crosswind.notices = maybe                               | 22023
          SET statement_timeout = 100; SELECT * FROM sales.slow_rows  | 57014
          SET statement_timeout = 100; SELECT pg_sleep(600)           | 57014
          """)
  void refusesStatement(String sql, String expectedSqlState) throws IOException {
    try (RawClient client = logIn()) {
      assertThat(client.runQuery(sql))
          .anyMatch(response -> response.startsWith("E ERROR " + expectedSqlState));
    }
  }

  @Test
  void negotiatesNewerMinorVersionAndAppliesOptions() throws IOException {
    try (var client = new RawClient(TestCluster.getOpen().getNode(0).sqlPort())) {
      client.sendStartup(
          (3 << 16) + 2, "user", "a", "options", "-c application_name=a\\ b --TimeZone=Asia/Tokyo");
      assertThat(client.readResponses())
          .startsWith("v <00><03><00><00><00><00><00><00>")
          .contains("S application_name<00>a b<00>", "S TimeZone<00>Asia/Tokyo<00>");
    }
  }

  @Test
  void sendsTwoNoticesForQueriesThatReadSources() throws IOException {
    try (RawClient client = logIn()) {
      client.runQuery(
          "\uFEFFSELECT 1;\r\nSELECT count(*) FROM orders;\r\nSET crosswind.notices = off; TABLE customers");
      assertThat(client.getNotices()).hasSize(2);
      String first = client.getNotices().getFirst();
      assertThat(first).matches("query_id=\\w+ estimated_ms=\\d+");
      assertThat(client.getNotices().getLast())
          .matches(first + " actual_ms=\\d+ plan_switches=\\d+");
    }
  }

  @Test
  void cancelsQueryOfDisconnectedClient() throws IOException {
    TestCluster cluster = TestCluster.getOpen();
    TestPostgres.waitUntil(() -> cluster.countSlowStatements() == 0);
    try (RawClient client = logIn()) {
      client.addMessage('Q', "SELECT * FROM sales.slow_rows").sendBytes(new byte[0]);
      TestPostgres.waitUntil(() -> cluster.countSlowStatements() == 1);
    }
    TestPostgres.waitUntil(() -> cluster.countSlowStatements() == 0);
  }

  @Test
  void cancelsQueryOfDisconnectedClientWithFullPipeline() throws IOException {
    TestCluster cluster = TestCluster.getOpen();
    TestPostgres.waitUntil(() -> cluster.countSlowStatements() == 0);
    try (RawClient client = logIn()) {
      client.addMessage('Q', "SELECT * FROM sales.slow_rows");
      for (int index = 0; index < 500; index++) {
        client.addMessage('Q', "SELECT 1");
      }
      client.sendBytes(new byte[0]);
      TestPostgres.waitUntil(() -> cluster.countSlowStatements() == 1);
    }
    TestPostgres.waitUntil(() -> cluster.countSlowStatements() == 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsACopyThatWaitsForDataAtItsTimeoutOrCancellation(boolean isCancelled) throws IOException {
    try (RawClient client = logIn();
        RawClient other = logIn()) {
      client.runQuery("CREATE TEMP TABLE upload (n integer)");
      client.runQuery("SET statement_timeout = " + (isCancelled ? 0 : 3_000));
      client.addMessage('Q', "COPY upload FROM STDIN").readResponsesUntil('G');
      client.addMessage('d', "1\n".getBytes(StandardCharsets.UTF_8));
      if (isCancelled) {
        other.runQuery(
            "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query = 'COPY upload FROM STDIN'");
      }

      assertThat(client.readResponses().getFirst()).startsWith("E ERROR 57014");

      assertThat(client.addMessage('c').runQuery("TABLE upload")).contains("C SELECT 0<00>");
    }
  }

  @Test
  void excludesPauseWithinPipelineFromStatementTimeout() throws Exception {
    try (RawClient client = logIn()) {
      client
          .addParse("", "SET statement_timeout = '3s'")
          .addBind("", "", false)
          .addMessage('E', "", 0)
          .sendBytes(new byte[0]);
      Thread.sleep(3500);
      client.addParse("", "SELECT count(*) FROM customers").addBind("", "", false);

      assertThat(client.addMessage('E', "", 0).synchronize()).contains("C SELECT 1<00>");
    }
  }

  @Test
  void succeedsQueryWhoseLastRowFillsTheRowLimit() throws Exception {
    try (RawClient client = logIn();
        var api = new ApiClient(TestCluster.getOpen(), 0, "reader", "")) {
      client.runQuery("BEGIN");
      client
          .addParse("", "SELECT count(*) FROM customers")
          .addBind("", "", false)
          .addMessage('E', "", 1)
          .synchronize();
      String id = client.getNotices().getFirst().replaceAll("query_id=| .*", "");

      TestPostgres.waitUntil(() -> api.getPath("/v1/queries/" + id).body().contains("succeeded"));
    }
  }

  @Test
  void appliesStatementTimeoutToSourceFreeQueryThatWaitsForSlot() throws Exception {
    List<RawClient> sleepers = new ArrayList<>();
    try (RawClient client = logIn();
        Connection observer = TestCluster.getOpen().connect(0, "observer")) {
      client.runQuery("SET statement_timeout = 200");
      while (sleepers.size() < 14) {
        sleepers.add(logIn());
        sleepers
            .getLast()
            .addMessage('Q', "SELECT pg_sleep(60) FROM pg_am LIMIT 1")
            .sendBytes(new byte[0]);
      }
      while (TestCluster.queryRows(
                  observer, "SELECT FROM pg_locks WHERE relation = 'pg_am'::regclass")
              .size()
          < 12) {
        Thread.sleep(10);
      }

      assertThat(client.runQuery("SELECT 1")).contains("E ERROR 57014 ");
    } finally {
      for (RawClient sleeper : sleepers) {
        sleeper.close();
      }
    }
  }

  @Test
  void servesFourThousandSessions() throws IOException {
    List<RawClient> clients = new ArrayList<>();
    try {
      while (clients.size() < 4000) {
        clients.add(logIn());
      }
      for (RawClient client : clients) {
        assertThat(client.runQuery("SHOW TimeZone")).contains("C SHOW<00>");
      }
    } finally {
      for (RawClient client : clients) {
        client.close();
      }
    }
  }

  private static List<String> sendRandomMessages(RawClient client, Random random)
      throws IOException {
    for (int messageIndex = 0; messageIndex < 6; messageIndex++) {
      String name = chooseElement(List.of("", "", "c", "s"), random);
      byte[] bytes = new byte[random.nextInt(12)];
      random.nextBytes(bytes);
      switch (random.nextInt(12)) {
        case 0, 1, 2 ->
            client.addParse("", createSql(random)).addBind(name, "", random.nextBoolean());
        case 3 ->
            client.addMessage('P', name, createSql(random), (short) 1, random.nextInt(16, 27));
        case 4 ->
            client.addMessage(
                'B', "", name, (short) 1, (short) 1, (short) 1, bytes.length, bytes, (short) 0);
        case 5, 6, 7, 8 -> client.addMessage('E', name, random.nextInt(-1, 3));
        case 9, 10 ->
            client.addMessage(
                chooseElement(List.of('D', 'D', 'C'), random),
                random.nextBoolean() ? 'S' : 'P',
                name);
        default -> client.addMessage("PBDECHdcf".charAt(random.nextInt(9)), bytes);
      }
    }
    return client.synchronize();
  }

  private static String createSql(Random random) {
    if (random.nextBoolean()) {
      return chooseElement(STATEMENTS, random);
    }
    return Stream.concat(
            Stream.of(WORDS.get(random.nextInt(17))),
            Stream.generate(() -> chooseElement(WORDS, random)).limit(random.nextInt(6)))
        .collect(Collectors.joining(" "));
  }

  private static <T> T chooseElement(List<T> elements, Random random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
