package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.exchange.TcpExchange;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.source.FakeMembership;
import io.crosswind.server.source.SourceGateway;
import io.crosswind.server.source.postgresql.PostgresDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimeZoneComparisonTest {
  @Test
  void agreesOnlyWithANodeThatHasTheSameZoneFiles(@TempDir Path directory) throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 3, "sources: []\n");
    List<TimeZoneComparison> comparisons = new ArrayList<>();

    List<String> readingNodes = new CopyOnWriteArrayList<>();

    try (Closer closer = Closer.create()) {
      for (String node : List.of("n0", "n1", "n2")) {
        var membership = new FakeMembership(config, node, "n0", 1);
        var exchange = new TcpExchange(config, node);
        closer.register(exchange::close);
        var gateway =
            new SourceGateway(
                config,
                membership,
                exchange,
                new PostgresDriver(_ -> null),
                new SpoolFactory(directory.resolve(node), 1 << 20, 1 << 20),
                directory.resolve(node + ".json"));
        closer.register(gateway::close);
        comparisons.add(
            new TimeZoneComparison(
                () -> config,
                membership,
                exchange,
                gateway,
                _ -> {
                  readingNodes.add(node);
                  return node.equals("n2") ? "2026b" : "2026a";
                }));
        exchange.start();
      }

      TestPostgres.waitUntil(() -> {
        comparisons.getFirst().prefetchNodeDigests();
        return readingNodes.containsAll(List.of("n0", "n1", "n2"));
      });
      TestPostgres.waitUntil(() -> comparisons.getFirst().agreesWithNode("n1"));
      assertThat(comparisons.getFirst().agreesWithNode("n2")).isFalse();
    }
  }
}
