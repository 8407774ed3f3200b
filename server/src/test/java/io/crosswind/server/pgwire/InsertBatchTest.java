package io.crosswind.server.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.crosswind.server.node.TestCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sends the same messages to a node and to PostgreSQL. */
class InsertBatchTest {
  private final TestCluster cluster = TestCluster.getOpen();

  @Test
  void answersRandomPipelinesLikePostgres() throws IOException {
    assertThat(runPipelines(cluster.getNode(0).sqlPort(), "crosswind"))
        .isEqualTo(runPipelines(cluster.getSource().getPort(), "postgres"));
  }

  @ParameterizedTest
  @CsvSource({"bool, 1", "float8, 8", "date, 4", "timestamp, 8", "timestamptz, 8"})
  void decodesBinaryParametersLikePostgres(String type, int byteCount) throws IOException {
    assertThat(selectRandomValues(cluster.getNode(0).sqlPort(), "crosswind", type, byteCount))
        .isEqualTo(selectRandomValues(cluster.getSource().getPort(), "postgres", type, byteCount));
  }

  private static List<String> runPipelines(int port, String database) throws IOException {
    var random = new Random(1);
    try (var client = RawClient.logIn(port, database)) {
      List<String> responses =
          new ArrayList<>(client.runQuery("CREATE TEMP TABLE t (id int PRIMARY KEY)"));
      client
          .addParse("insert", "INSERT INTO t VALUES ($1)")
          .addParse("count", "SELECT count(*) FROM t");
      for (int pipeline = 0; pipeline < 30; pipeline++) {
        for (int index = random.nextInt(12); index > 0; index--) {
          if (random.nextInt(6) == 0) {
            client.addBind("", random.nextInt(4) == 0 ? "missing" : "count", false);
          } else {
            addBind(client, "insert", ByteBuffer.allocate(4).putInt(random.nextInt(400)).array());
          }
          client.addMessage('D', 'P', "").addMessage('E', "", 0);
        }
        responses.addAll(client.synchronize());
      }
      assertThat(responses).anyMatch(response -> response.contains("23505"));
      return responses;
    }
  }

  private static List<String> selectRandomValues(
      int port, String database, String type, int byteCount) throws IOException {
    var random = new Random(1);
    List<String> rows = new ArrayList<>();
    try (var client = RawClient.logIn(port, database)) {
      client.runQuery("SET DateStyle = German; SET TimeZone = 'Asia/Tokyo'");
      client.addParse("select", "SELECT $1::" + type).synchronize();
      for (int index = 0; index < 100; index++) {
        long bits = random.nextLong() >> random.nextInt(Long.SIZE);
        addBind(
            client,
            "select",
            Arrays.copyOfRange(Longs.toByteArray(bits), Long.BYTES - byteCount, Long.BYTES));
        client.addMessage('E', "", 0).synchronize().stream()
            .filter(response -> response.matches("[DE] .*"))
            .forEach(rows::add);
      }
    }
    return rows;
  }

  private static void addBind(RawClient client, String statement, byte[] value) {
    client.addMessage(
        'B', "", statement, (short) 1, (short) 1, (short) 1, value.length, value, (short) 0);
  }
}
