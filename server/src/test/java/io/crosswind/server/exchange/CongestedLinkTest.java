package io.crosswind.server.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.ConfigLoader;
import io.crosswind.server.config.TestConfigs;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A link that a transfer fills, so that the control connection is in TCP's backoff. */
@Tag("slow")
class CongestedLinkTest {
  private volatile boolean isCongested;

  @Test
  void keepsAPeerReachableWhileItReceivesATransfer(@TempDir Path directory) throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 2, "sources: []");
    int targetPort = config.getNode("n1").clusterPort();
    Path file = directory.resolve("crosswind.yaml");
    try (var proxy =
            new ConnectionProxy(
                0,
                () -> new Socket(InetAddress.getLoopbackAddress(), targetPort),
                index ->
                    isCongested
                        ? Duration.ofMillis(index == LinkConnection.CONTROL ? 60_000 : 200)
                        : Duration.ZERO);
        var receiver = new TcpExchange(config, "n1");
        var sender =
            new TcpExchange(
                ConfigLoader.loadConfig(
                    Files.writeString(
                        file,
                        Files.readString(file).replace(": " + targetPort, ": " + proxy.getPort()))),
                "n0")) {
      receiver.start();
      sender.start();
      await().atMost(Duration.ofSeconds(60)).until(() -> sender.isReachable("n1"));
      byte[] bytes = new byte[1 << 20];
      new Random(1).nextBytes(bytes);

      isCongested = true;
      sender.send("n1", new TcpExchangeTest.Numbered(1, bytes), Exchange.Priority.BULK);
      await()
          .pollDelay(Duration.ZERO)
          .atMost(Duration.ofSeconds(60))
          .until(() -> sender.getLinkCounters("n1").bulkByteCount() > 0);
      // Closes the control connection's window, which starts its TCP_USER_TIMEOUT of 30 s.
      sender.send("n1", new TcpExchangeTest.Numbered(2, bytes), Exchange.Priority.CONTROL);
      for (int second = 0; second < 34; second++) {
        Transmission transfer =
            sender.send("n1", new TcpExchangeTest.Numbered(3, bytes), Exchange.Priority.BULK);
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
        assertThat(sender.isReachable("n1")).isTrue();
        assertThat(transfer.isInTransit()).isTrue();
      }
    }
  }
}
