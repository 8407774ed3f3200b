package io.crosswind.testbed.mysql;

import static io.crosswind.testbed.mysql.MySqlFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.testbed.client.JdbcClient;
import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.FleetSpec;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.fleet.MySqlProduct;
import io.crosswind.testbed.fleet.MySqlServer;
import io.crosswind.testbed.fleet.SourceSpec;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The server's idle timeouts end the connections of a hung gateway, and no others. */
@Timeout(300)
class MariaDbTimeoutTest {
  /** Exceeds the server's timeout for an idle transaction. */
  private static final Duration RESPONSE_DELAY = Duration.ofSeconds(18);

  private static final String OLD_TRANSACTION_COUNT_SQL =
      "SELECT COUNT(*) FROM information_schema.innodb_trx WHERE TIMESTAMPDIFF(SECOND, trx_started, NOW()) > 16";
  private static final String CONNECTION_COUNT_SQL =
      "SELECT COUNT(*) FROM information_schema.processlist WHERE user = 'reader'";

  @Test
  void keepsTheConnectionOfALateResultButNoneOfAHungGateway(@TempDir Path directory)
      throws Exception {
    assumeTrue(
        MySqlProduct.listInstalled().contains(MySqlProduct.MARIADB), "MariaDB is not installed");
    try (Fleet fleet =
        Fleet.start(FleetSpec.builder(List.of(new SourceSpec("my", "us-east"))).build())) {
      MySqlServer server = fleet.convertToMySql("my", MySqlProduct.MARIADB, List.of(), null);
      server.executeSql(
          "CREATE TABLE notes (id INT PRIMARY KEY, note TEXT); INSERT INTO notes SELECT seq, REPEAT('x', 1000) FROM seq_1_to_100");
      try (var relay = new MySqlRelay(server.getReaderUrl(), _ -> {})) {
        String passwordFile =
            Files.writeString(directory.resolve("password"), "reader\n").toString();
        fleet.startCluster(
            new ClusterSpec(Layout.SINGLE_NODE, List.of())
                .withConfiguration("limits", Map.of("max_queue_ms", Integer.MAX_VALUE))
                .withConfiguration(
                    "sources",
                    List.of(
                        Map.of(
                            "name",
                            "my",
                            "region",
                            "us-east",
                            "url",
                            relay.getUrl(),
                            "password_file",
                            passwordFile))));
        CrosswindNode node = fleet.getNodes().getFirst();
        try (var client = new JdbcClient(node::openConnection, 1, Duration.ofSeconds(90))) {
          waitUntil(() ->
              MySqlFixture.executeQuery(client, "SELECT count(*) FROM my.notes").equals("100"));
          var oldTransactionCount = new AtomicLong();
          // Only the last row has this value, so the gateway has read the first rows.
          var isDelayed = new AtomicBoolean();
          relay.setResponseListener(bytes -> {
            if (bytes.contains("100007") && !isDelayed.getAndSet(true)) {
              Uninterruptibles.sleepUninterruptibly(RESPONSE_DELAY);
              oldTransactionCount.set(server.queryLong(OLD_TRANSACTION_COUNT_SQL));
            }
          });

          assertThat(
                  MySqlFixture.executeQuery(
                          client, "SELECT id::bigint * 1000 + 7, note FROM my.notes")
                      .lines())
              .hasSize(100);
          assertThat(oldTransactionCount).hasPositiveValue();
        }
        assertThat(server.queryLong(CONNECTION_COUNT_SQL)).isGreaterThan(1);
        node.pause();
        try {
          waitUntil(() -> server.queryLong(CONNECTION_COUNT_SQL) == 0);
        } finally {
          node.resume();
        }
      }
    }
  }
}
