package io.crosswind.server.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.CancellationToken;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolTest {
  private final CancellationToken cancellation = new CancellationToken();

  @TempDir Path directory;

  private static Batch createBatch(int value) {
    return BatchBuilder.createBatches(2, List.of(Arrays.asList("v" + value, null))).getFirst();
  }

  @Test
  void spoolCountsAgainstAUserWhoIsAssignedLater() {
    var factory = new SpoolFactory(directory, 40_000, 100_000);
    try (Spool spool = factory.createSpool()) {
      IntStream.range(0, 500).mapToObj(SpoolTest::createBatch).forEach(spool::append);

      factory.assignUser(spool, "ann");
      factory.assignUser(spool, "ann");

      assertThat(factory.getDiskBudget("ann").getUsedByteCount())
          .isPositive()
          .isEqualTo(factory.getDiskBudget().getUsedByteCount());
      spool.append(createBatch(0));
      assertThat(factory.getDiskBudget("ann").getUsedByteCount())
          .isEqualTo(factory.getDiskBudget().getUsedByteCount());
    }
    assertThat(factory.getDiskBudget("ann").getUsedByteCount()).isZero();
    assertThat(factory.getDiskBudget().getUsedByteCount()).isZero();
    assertThat(factory.getMemoryBudget().getUsedByteCount()).isZero();
  }

  @Test
  void readersFollowWriterAcrossMemoryAndDisk() {
    var factory = new SpoolFactory(directory, 40_000, 1_000_000);
    List<Batch> batches = IntStream.range(0, 500).mapToObj(SpoolTest::createBatch).toList();
    try (Spool spool = factory.createSpool()) {
      var earlyRows =
          CompletableFuture.supplyAsync(() -> TestBatches.readRows(spool.openReader(cancellation)));
      batches.forEach(spool::append);
      spool.finish();
      assertThat(earlyRows.join()).isEqualTo(TestBatches.listRows(batches));
      assertThat(TestBatches.readRows(spool.openReader(cancellation))).isEqualTo(earlyRows.join());
      assertThat(factory.getMemoryBudget().getUsedByteCount()).isBetween(1L, 10_000L);
      assertThat(factory.getDiskBudget().getUsedByteCount()).isPositive();
    }
    assertThat(factory.getMemoryBudget().getUsedByteCount()).isZero();
    assertThat(factory.getDiskBudget().getUsedByteCount()).isZero();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void neverReturnsTruncatedResult() {
    var factory = new SpoolFactory(directory, 40_000, 0);
    Spool failed = factory.createSpool();
    failed.fail(QueryError.of("22012", "division by zero"));
    failed.finish();
    assertThatThrownBy(failed.openReader(cancellation)::readBatch).hasMessage("division by zero");

    Spool closed = factory.createSpool();
    closed.append(createBatch(1));
    closed.finish();
    closed.close();
    assertThatThrownBy(closed.openReader(cancellation)::readBatch).hasMessageContaining("discard");
  }

  @Test
  void cancellationEndsWait() {
    Spool spool = new SpoolFactory(directory, 0, 0).createSpool();
    var wait = CompletableFuture.runAsync(() -> spool.awaitFinished(cancellation));
    cancellation.cancel(QueryError.of(SqlState.QUERY_CANCELED, "cancelled by test"));
    assertThatThrownBy(wait::join).hasMessageContaining("cancelled by test");
  }

  @Test
  void letsOtherVirtualThreadsRunWhileBusyReadersOutnumberCarriers() throws InterruptedException {
    Batch batch = BatchBuilder.createBatches(1, List.of(List.of("value"))).getFirst();
    int readerCount = 2 * Runtime.getRuntime().availableProcessors();
    var startedReaders = new CountDownLatch(readerCount);
    try (Spool spool = new SpoolFactory(directory, 1L << 30, 0).createSpool()) {
      Collections.nCopies(100_000, batch).forEach(spool::append);
      spool.finish();
      List<Thread> readers = new ArrayList<>();
      for (int index = 0; index < readerCount; index++) {
        readers.add(
            Thread.startVirtualThread(() -> {
              startedReaders.countDown();
              BatchSource reader = spool.openReader(cancellation);
              while (startedReaders.getCount() > 0 && reader.readBatch() != null) {
                long startNanos = System.nanoTime();
                while (System.nanoTime() - startNanos < 1_000_000) {
                  Thread.onSpinWait();
                }
              }
            }));
      }
      assertThat(startedReaders.await(1, TimeUnit.MINUTES)).isTrue();
      for (Thread reader : readers) {
        reader.join();
      }
    }
  }

  @Test
  void compressesResultThatExceedsDiskBudget() {
    List<Batch> batches =
        Collections.nCopies(
            100, BatchBuilder.createBatches(1, List.of(List.of("note ".repeat(4_000)))).getFirst());
    try (Spool spool = new SpoolFactory(directory, 0, 1_000_000).createSpool()) {
      batches.forEach(spool::append);
      spool.finish();
      assertThat(spool.getByteCount()).isGreaterThan(1_000_000);
      assertThat(TestBatches.readRows(spool.openReader(cancellation)))
          .isEqualTo(TestBatches.listRows(batches));
    }
  }

  @Test
  void leavesDiskToOtherUsersWhileOneUserHoldsManySpools() {
    var factory = new SpoolFactory(directory, 0, 4_000);
    List<Spool> heldSpools =
        Stream.generate(() -> factory.createSpool("heavy")).limit(1_000).toList();

    assertThatThrownBy(() -> heldSpools.forEach(spool -> spool.append(createBatch(1))))
        .hasMessageContaining("spill limit");
    assertThat(factory.getDiskBudget().getUsedByteCount()).isBetween(2_500L, 3_000L);
    try (Spool other = factory.createSpool("other")) {
      other.append(createBatch(2));
      assertThat(other.getRowCount()).isOne();
    }

    heldSpools.forEach(Spool::close);
    assertThat(factory.getDiskBudget().getUsedByteCount()).isZero();
  }

  @Test
  void oneResultMayUseHalfOfTheNodesSpillSpace() {
    var factory = new SpoolFactory(directory, 0, 100_000);
    try (Spool spool = factory.createSpool("user")) {
      assertThatThrownBy(() -> Collections.nCopies(100_000, createBatch(1)).forEach(spool::append))
          .hasMessageContaining("spill limit");
      assertThat(factory.getDiskBudget().getUsedByteCount()).isBetween(50_000L, 50_100L);
    }
  }

  @Test
  void recreatesADeletedSpillDirectory() throws IOException {
    try (Spool spool = new SpoolFactory(directory.resolve("spill"), 0, 100_000).createSpool()) {
      Files.delete(directory.resolve("spill"));
      spool.append(createBatch(1));
      spool.finish();
      assertThat(TestBatches.readRows(spool.openReader(cancellation))).hasSize(1);
    }
  }

  @Test
  void refusesBatchBeyondDiskBudget() {
    Spool spool = new SpoolFactory(directory, 0, 0).createSpool();
    assertThatThrownBy(() -> spool.append(createBatch(1))).hasMessageContaining("spill limit");
  }
}
