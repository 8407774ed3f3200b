package io.crosswind.server.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.ConfigLoader;
import io.crosswind.server.config.TestConfigs;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A link that a transfer fills, so that the control connection is in TCP's backoff. */
class CongestedLinkTest {
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private volatile boolean isCongested;

  @Test
  @ExpectedToFail(
      value = "only heartbeats and whole messages show that a peer is alive",
      withExceptions = AssertionError.class)
  void keepsAPeerReachableWhileItReceivesATransfer(@TempDir Path directory) throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 2, "sources: []");
    int targetPort = config.getNode("n1").clusterPort();
    Path file = directory.resolve("crosswind.yaml");
    try (var proxy = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
        var receiver = new TcpExchange(config, "n1");
        var sender =
            new TcpExchange(
                ConfigLoader.loadConfig(
                    Files.writeString(
                        file,
                        Files.readString(file)
                            .replace(": " + targetPort, ": " + proxy.getLocalPort()))),
                "n0")) {
      var _ = executor.submit(() -> acceptConnections(proxy, targetPort));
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
      for (int second = 0; second < 20; second++) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
        assertThat(sender.isReachable("n1")).isTrue();
      }
    } finally {
      executor.shutdownNow();
    }
  }

  /** Ends with an exception when {@code proxy} is closed. */
  private Void acceptConnections(ServerSocket proxy, int targetPort) throws IOException {
    for (int index = 0; ; index++) {
      boolean isControl = index == 0;
      Socket source = proxy.accept();
      var target = new Socket(InetAddress.getLoopbackAddress(), targetPort);
      var _ = executor.submit(() -> forwardBytes(source, target, isControl));
      var _ = executor.submit(() -> forwardBytes(target, source, isControl));
    }
  }

  private boolean forwardBytes(Socket source, Socket target, boolean isControl)
      throws IOException, InterruptedException {
    try (source;
        target) {
      byte[] segment = new byte[1_400];
      for (int count; (count = source.getInputStream().read(segment)) >= 0; ) {
        if (isCongested) {
          Thread.sleep(isControl ? 30_000 : 200);
        }
        target.getOutputStream().write(segment, 0, count);
      }
      return true;
    }
  }
}
