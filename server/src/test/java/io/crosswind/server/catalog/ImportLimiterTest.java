package io.crosswind.server.catalog;

import static io.crosswind.server.postgres.TestPostgres.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ImportLimiterTest {
  private static final int IMPORT_COUNT = ImportLimiter.MAX_CONCURRENT_IMPORT_COUNT + 2;

  private final AtomicInteger startCount = new AtomicInteger();
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();

  @AfterEach
  void endImports() {
    end.complete(true);
  }

  @Test
  void queuesImportsOfOneAddressOnly() {
    var limiter = new ImportLimiter(Duration.ofHours(1));
    List<Thread> threads = startBlockedImports(limiter);
    waitUntil(() -> startCount.get() >= ImportLimiter.MAX_CONCURRENT_IMPORT_COUNT);
    waitUntil(() -> threads.stream().allMatch(thread -> thread.getState() == Thread.State.WAITING));

    limiter.runImport("other:5432", () -> {});

    assertThat(startCount).hasValue(ImportLimiter.MAX_CONCURRENT_IMPORT_COUNT);
    end.complete(true);
    waitUntil(() -> startCount.get() == IMPORT_COUNT);
  }

  @Test
  void stalledImportReleasesItsPermit() {
    var _ = startBlockedImports(new ImportLimiter(Duration.ofMillis(20)));

    waitUntil(() -> startCount.get() == IMPORT_COUNT);
  }

  private List<Thread> startBlockedImports(ImportLimiter limiter) {
    Runnable action =
        () -> {
          startCount.incrementAndGet();
          end.join();
        };
    return Stream.generate(
            () -> Thread.startVirtualThread(() -> limiter.runImport("db:5432", action)))
        .limit(IMPORT_COUNT)
        .toList();
  }
}
