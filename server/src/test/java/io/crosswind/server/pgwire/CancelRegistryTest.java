package io.crosswind.server.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.exchange.TcpExchange;
import io.crosswind.server.source.FakeMembership;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CancelRegistryTest {
  @Test
  void cancelsOnceForEachRequestWhoseConfirmationIsLost(@TempDir Path directory)
      throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 2, "sources: []");
    try (var localExchange = new TcpExchange(config, "n0");
        var remoteExchange = new TcpExchange(config, "n1")) {
      var dropsNextResponse = new AtomicBoolean();
      Exchange lossyExchange =
          Reflection.newProxy(
              Exchange.class,
              (_, method, arguments) -> {
                Object result = method.invoke(localExchange, arguments);
                return result instanceof CompletableFuture<?> response
                    ? response.thenCompose(value ->
                        dropsNextResponse.getAndSet(false)
                            ? CompletableFuture.failedFuture(
                                new IOException("the response is lost"))
                            : CompletableFuture.completedFuture(value))
                    : result;
              });
      var local = new CancelRegistry(lossyExchange, new FakeMembership(config, "n0", "n0", 1));
      var remote = new CancelRegistry(remoteExchange, new FakeMembership(config, "n1", "n0", 1));
      var cancelCount = new AtomicInteger();
      CancelRequest key =
          remote.registerSession(remote.createProcessId(), cancelCount::incrementAndGet);
      remoteExchange.start();
      localExchange.start();

      for (int requestCount = 1; requestCount <= 2; requestCount++) {
        dropsNextResponse.set(true);

        local.routeRequest(key);

        assertThat(dropsNextResponse).isFalse();
        assertThat(cancelCount).hasValue(requestCount);
      }
    }
  }

  @Test
  void returnsOnlyOnceARequestHasOutlastedAnOutageOfItsLink(@TempDir Path directory)
      throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 2, "sources: []");
    try (var localExchange = new TcpExchange(config, "n0");
        var remoteExchange = new TcpExchange(config, "n1")) {
      var local = new CancelRegistry(localExchange, new FakeMembership(config, "n0", "n0", 1));
      var remote = new CancelRegistry(remoteExchange, new FakeMembership(config, "n1", "n0", 1));
      var isCancelled = new AtomicBoolean();
      CancelRequest key =
          remote.registerSession(remote.createProcessId(), () -> isCancelled.set(true));
      localExchange.start();
      CompletableFuture<Void> remoteStart =
          CompletableFuture.runAsync(
              remoteExchange::start,
              CompletableFuture.delayedExecutor(1_500, TimeUnit.MILLISECONDS));

      local.routeRequest(key);

      boolean wasCancelledOnReturn = isCancelled.get();
      remoteStart.join();
      assertThat(wasCancelledOnReturn).isTrue();
    }
  }
}
