package io.crosswind.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.exchange.TcpExchange;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.source.FakeMembership;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StallMonitorTest {
  @Test
  void forgetsALocalStallAsSoonAsItEnds(@TempDir Path directory) throws IOException {
    ClusterConfig config =
        TestConfigs.createConfig(
            directory,
            1,
            "sources: [{name: s, region: r0, url: 'postgresql://reader@127.0.0.1/s'}]\n");
    var stalls = new AtomicReference<>(new SiteStalls(0, 0, Map.of("s", 5.0)));
    try (var exchange = new TcpExchange(config, "n0");
        var monitor =
            new StallMonitor(exchange, new FakeMembership(config, "n0", "n0", 1), stalls::get)) {
      TestPostgres.waitUntil(() -> monitor.getStalls("n0").getMaxSeconds() == 5);
      stalls.set(SiteStalls.NONE);
      assertThat(monitor.getStalls("n0").getMaxSeconds()).isZero();
    }
  }
}
