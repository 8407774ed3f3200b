package io.crosswind.server.execution.stream;

import static io.crosswind.server.execution.stream.StreamChunk.Content.WHOLE_BATCHES;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.EncodedBatch;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.batch.TestBatches;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.exchange.Transmission;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Connects a send window to an inbound stream through a link that loses and reorders. */
class ReliableStreamTest {
  private static final long TICK_NANOS = Duration.ofMillis(100).toNanos();

  private static final int CHUNK_BYTES = StreamChunk.MAX_BYTE_COUNT;

  private static final class RecordingLink implements SendWindow.Link {
    final List<StreamChunk> sentChunks = new ArrayList<>();
    final List<Transmission> transmissions = new ArrayList<>();
    String relay;
    boolean isDirectLinkSilent;
    boolean hasFailed;
    long silenceNanos = Long.MAX_VALUE;
    BackupRouter.Backup backup;

    @Override
    public Transmission sendBackup(StreamChunk chunk, String chosenRelay) {
      return sendChunk(chunk, chosenRelay, false);
    }

    @Override
    public Optional<BackupRouter.Backup> findBackup(
        String usedRelay, long byteCount, long backlogByteCount, boolean isLast) {
      return Optional.ofNullable(backup);
    }

    @Override
    public long getSilenceNanos(String chosenRelay) {
      return silenceNanos;
    }

    @Override
    public Transmission sendChunk(StreamChunk chunk, String chosenRelay, boolean isShortStream) {
      sentChunks.add(chunk);
      transmissions.add(new Transmission());
      return transmissions.getLast();
    }

    @Override
    public long getRoundTripNanos(String chosenRelay) {
      return TICK_NANOS;
    }

    @Override
    public boolean isSilent(String chosenRelay) {
      return isDirectLinkSilent && chosenRelay == null;
    }

    @Override
    public void handleFailure() {
      hasFailed = true;
    }

    @Override
    public String findRelay(long byteCount) {
      return relay;
    }
  }

  private final RecordingLink link = new RecordingLink();
  private final AtomicLong nowNanos = new AtomicLong();
  private final SendWindow window = new SendWindow(nowNanos::get);
  private final CancellationToken cancellation = new CancellationToken();
  private final SendWindow.Flow flow = new SendWindow.Flow(link, cancellation);

  @Property(tries = 100, seed = "7")
  void deliversEachRowOnceAndInOrderDespiteLossDuplicationAndReordering(@ForAll long seed)
      throws IOException {
    Random random = new Random(seed);
    var window = new SendWindow(nowNanos::get);
    link.sentChunks.clear();
    link.backup = random.nextBoolean() ? new BackupRouter.Backup("relay", 0) : null;
    Path spillDirectory = Files.createTempDirectory("stream");
    Spool spool = new SpoolFactory(spillDirectory, 1 << 26, 0).createSpool();
    InboundStream stream = new InboundStream(0, spool);
    int chunkCount = 1 + random.nextInt(20);
    for (int sequence = 0; sequence < chunkCount; sequence++) {
      List<EncodedBatch> batches = new ArrayList<>();
      BatchBuilder builder =
          new BatchBuilder(1, batch -> batches.add(EncodedBatch.encode(batch, 1)));
      builder.setString(0, Integer.toString(sequence));
      builder.finishRow();
      builder.flush();
      var _ =
          window.sendChunk(
              new StreamChunk(
                  seed,
                  0,
                  sequence,
                  sequence == chunkCount - 1,
                  batches,
                  Map.of(),
                  null,
                  WHOLE_BATCHES,
                  0),
              random.nextBoolean(),
              flow);
    }
    for (int tick = 0; tick < 10_000 && !spool.isFinished(); tick++) {
      List<StreamChunk> chunks = new ArrayList<>(link.sentChunks);
      link.sentChunks.clear();
      for (Transmission transmission : link.transmissions) {
        transmission.tryStart();
        if (random.nextBoolean()) {
          transmission.markDelivered();
        } else {
          transmission.markLost();
        }
      }
      link.transmissions.clear();
      link.relay = random.nextInt(10) == 0 ? "relay" : null;
      Collections.shuffle(chunks, random);
      for (StreamChunk chunk : chunks) {
        if (random.nextBoolean()) {
          stream.receiveChunk(chunk);
          if (random.nextBoolean()) {
            window.acknowledgeChunk(chunk.createAck(false));
          }
        }
      }
      nowNanos.addAndGet(TICK_NANOS);
      window.resendOverdueChunks();
    }
    assertThat(spool.isFinished()).isTrue();
    List<String> values = new ArrayList<>();
    spool
        .openReader(cancellation)
        .forEachBatch(batch -> values.add(batch.columns().getFirst().getString(0)));
    assertThat(values)
        .isEqualTo(IntStream.range(0, chunkCount).mapToObj(Integer::toString).toList());
    stream.close();
    Files.delete(spillDirectory);
  }

  @Test
  void keepsLongStreamEncodedUntilItIsRead(@TempDir Path directory) {
    // The 20 MB of rows would exceed the spool's quarter of the memory, and there is no disk.
    Spool spool = new SpoolFactory(directory, 24 << 20, 0).createSpool();
    var stream = new InboundStream(0, spool);
    List<List<String>> rows =
        IntStream.range(0, 200).mapToObj(row -> List.of(row + "x".repeat(100_000))).toList();
    for (int sequence = 0; sequence < rows.size(); sequence++) {
      Batch batch = BatchBuilder.createBatches(1, List.of(rows.get(sequence))).getFirst();
      List<EncodedBatch> batches = List.of(EncodedBatch.encode(batch, 1));
      stream.receiveChunk(
          new StreamChunk(
              0,
              0,
              sequence,
              sequence == rows.size() - 1,
              batches,
              Map.of(),
              null,
              WHOLE_BATCHES,
              0));
    }
    assertThat(spool.getRowCount()).isEqualTo(rows.size());
    assertThat(spool.getByteCount()).isGreaterThan(20_000_000);
    assertThat(TestBatches.readRows(spool.openReader(cancellation))).isEqualTo(rows);
  }

  @Test
  void defersDecodingOfChunksFarBehindAGap(@TempDir Path directory) {
    Spool spool = new SpoolFactory(directory, 1 << 20, 0).createSpool();
    var stream = new InboundStream(0, spool);
    var undecodableBatches = List.of(new EncodedBatch(1, 1, new byte[1]));
    stream.receiveChunk(
        new StreamChunk(0, 0, 100, false, undecodableBatches, Map.of(), null, WHOLE_BATCHES, 0));
    stream.receiveChunk(
        new StreamChunk(0, 0, 0, true, List.of(), Map.of(), null, WHOLE_BATCHES, 0));
    assertThat(spool.isFinished()).isTrue();
  }

  @Test
  void admitsShortStreamWhileLongStreamWaits() {
    assertThat(window.sendChunk(createChunk(0, 3 << 20), false, flow)).isDone();
    CompletableFuture<Boolean> blocked = window.sendChunk(createChunk(1, 1 << 20), false, flow);
    assertThat(blocked).isNotDone();
    assertThat(window.sendChunk(createChunk(2, 100), true, flow)).isDone();
    window.acknowledgeChunk(createChunk(0, 0).createAck(false));
    assertThat(blocked).isDone();
  }

  @Test
  void neverResendsAChunkThatIsQueuedOrInTcpUntilItsConnectionCloses() {
    var _ = window.sendChunk(createChunk(0, CHUNK_BYTES), false, flow);
    var _ = window.sendChunk(createChunk(1, CHUNK_BYTES), false, flow);
    link.transmissions.getFirst().tryStart();
    advanceClock(600);
    assertThat(link.sentChunks).hasSize(2);

    link.transmissions.getFirst().markLost();
    advanceClock(1);
    assertThat(link.sentChunks).extracting(StreamChunk::sequence).containsExactly(0, 1, 0);
  }

  @Test
  void repeatsOnlyAFewOfManyLateSmallChunksUntilTheyAreAcknowledged() {
    int chunkCount = 500;
    for (int sequence = 0; sequence < chunkCount; sequence++) {
      var _ = window.sendChunk(createChunk(sequence, 100), true, flow);
    }
    link.transmissions.forEach(Transmission::tryStart);
    link.transmissions.forEach(Transmission::markDelivered);
    link.relay = "relay";
    advanceClock(50);
    int maxCopyCount = SendWindow.MAX_REPEATED_SMALL_CHUNK_COUNT;
    assertThat(link.sentChunks).hasSize(chunkCount + maxCopyCount);

    List.copyOf(link.sentChunks.subList(chunkCount, chunkCount + maxCopyCount))
        .forEach(chunk -> window.acknowledgeChunk(chunk.createAck(false)));
    advanceClock(1);
    assertThat(link.sentChunks).hasSize(chunkCount + 2 * maxCopyCount);
  }

  @Test
  void movesOnlyARelayWindowOfQueuedChunksAndWithdrawsThem() {
    for (int sequence = 0; sequence < 10; sequence++) {
      var _ = window.sendChunk(createChunk(sequence, CHUNK_BYTES), false, flow);
    }
    link.relay = "relay";
    advanceClock(20);
    assertThat(link.sentChunks.subList(10, link.sentChunks.size()))
        .extracting(StreamChunk::sequence)
        .containsExactly(9, 8, 7, 6);
    assertThat(link.transmissions.subList(6, 10))
        .allMatch(sent -> sent.getState() == Transmission.State.LOST);

    // The relay has been as slow as the direct link.
    link.sentChunks
        .subList(10, 14)
        .forEach(chunk -> window.acknowledgeChunk(chunk.createAck(false)));
    advanceClock(20);
    assertThat(link.sentChunks).hasSize(14);
  }

  @Test
  void copiesTheNewestLateChunksToTheBackupRouteOnceEach() {
    link.backup = new BackupRouter.Backup("backup", 2 * TICK_NANOS);
    for (int sequence = 0; sequence < 6; sequence++) {
      var _ = window.sendChunk(createChunk(sequence, CHUNK_BYTES), false, flow);
    }
    advanceClock(1);
    assertThat(link.sentChunks).hasSize(6);

    advanceClock(2);
    List<StreamChunk> backups = List.copyOf(link.sentChunks.subList(6, link.sentChunks.size()));
    assertThat(backups).allMatch(StreamChunk::isBackup);
    assertThat(backups).extracting(StreamChunk::sequence).containsExactly(5, 4, 3, 2);

    backups.forEach(chunk -> window.acknowledgeChunk(chunk.createAck(false)));
    assertThat(link.transmissions.subList(2, 6))
        .allMatch(sent -> sent.getState() == Transmission.State.LOST);
    advanceClock(5);
    assertThat(link.sentChunks.subList(10, link.sentChunks.size()))
        .extracting(StreamChunk::sequence)
        .containsExactly(1, 0);
  }

  /** The link model is stale: the relay accepts each backup and delivers none. */
  @Test
  @ExpectedToFail(
      value = "the first copy's acknowledgement frees the backup's window",
      withExceptions = AssertionError.class)
  void limitsTheBackupsThatARelayHasNotDelivered() {
    link.backup = new BackupRouter.Backup("backup", 2 * TICK_NANOS);
    for (int sequence = 0; sequence < 50; sequence++) {
      StreamChunk chunk = createChunk(sequence, CHUNK_BYTES);
      var _ = window.sendChunk(chunk, false, flow);
      advanceClock(3);
      link.transmissions.forEach(Transmission::tryStart);
      window.acknowledgeChunk(chunk.createAck(false));
    }

    assertThat(link.sentChunks).filteredOn(StreamChunk::isBackup).hasSizeBetween(4, 16);
  }

  @Test
  void resendsALostChunkWhoseBackupIsStillInTransit() {
    link.backup = new BackupRouter.Backup("backup", 0);
    var _ = window.sendChunk(createChunk(0, 100), true, flow);
    link.transmissions.getFirst().markLost();
    advanceClock(3);

    assertThat(link.sentChunks)
        .extracting(StreamChunk::relay)
        .containsExactly(null, "backup", null);
  }

  /** The link serves its queue in order at one rate, with a round trip of one tick. */
  @Property(tries = 20, seed = "3")
  void fillsTheLinkWithAShortQueue(@ForAll @IntRange(min = 2, max = 400) int megabitsPerSecond) {
    var rateLink = new RecordingLink();
    var rateWindow = new SendWindow(nowNanos::get);
    var rateFlow = new SendWindow.Flow(rateLink, cancellation);
    double chunksPerTick = megabitsPerSecond * 1e6 / 8 / 10 / CHUNK_BYTES;
    List<EncodedBatch> batches = createChunk(0, CHUNK_BYTES).batches();
    CompletableFuture<Boolean> admission = CompletableFuture.completedFuture(true);
    int sequence = 0;
    int deliveredCount = 0;
    int tickCount = 300;
    for (int tick = 1; tick <= tickCount; tick++) {
      while (admission.isDone()) {
        admission =
            rateWindow.sendChunk(
                new StreamChunk(1, 0, sequence++, false, batches, Map.of(), null, WHOLE_BATCHES, 0),
                false,
                rateFlow);
      }
      nowNanos.addAndGet(TICK_NANOS);
      int limit =
          Math.min(
              rateLink.sentChunks.size(),
              deliveredCount + (int) (tick * chunksPerTick) - (int) ((tick - 1) * chunksPerTick));
      while (deliveredCount < limit) {
        rateWindow.acknowledgeChunk(rateLink.sentChunks.get(deliveredCount++).createAck(false));
      }
      rateWindow.resendOverdueChunks();
    }
    assertThat((double) deliveredCount).isGreaterThan(0.97 * tickCount * chunksPerTick - 1);
    assertThat((double) (rateLink.sentChunks.size() - deliveredCount))
        .isLessThan(3 + 5 * chunksPerTick);
  }

  @Test
  void cutsALargeValueIntoBoundedChunksAndJoinsThemInAnyOrder(@TempDir Path directory) {
    var random = new Random(1);
    List<List<String>> rows =
        Stream.of(10, 1_000_000, 20, 400_000)
            .map(length ->
                List.of(
                    random
                        .ints(length, '0', 'z')
                        .mapToObj(Character::toString)
                        .collect(Collectors.joining())))
            .toList();
    List<StreamChunk.Payload> payloads =
        StreamChunk.splitBatches(
            rows.stream()
                .map(row ->
                    EncodedBatch.encode(BatchBuilder.createBatches(1, List.of(row)).getFirst(), 1))
                .toList());
    Spool spool = new SpoolFactory(directory, 1 << 26, 0).createSpool();
    var stream = new InboundStream(0, spool);
    for (int sequence = payloads.size() - 1; sequence >= 0; sequence--) {
      StreamChunk.Payload payload = payloads.get(sequence);
      var chunk =
          new StreamChunk(
              0,
              0,
              sequence,
              sequence == payloads.size() - 1,
              payload.batches(),
              Map.of(),
              null,
              payload.content(),
              0);
      assertThat(chunk.getWireByteCount()).isLessThanOrEqualTo(CHUNK_BYTES);
      stream.receiveChunk(chunk);
    }
    assertThat(TestBatches.readRows(spool.openReader(cancellation))).isEqualTo(rows);
  }

  @Test
  void resendsAtOnceThroughRelayWhenLinkIsSilentAndReportsTheChange() {
    var _ = window.sendChunk(createChunk(0, 1 << 20), false, flow);
    link.relay = "relay";
    link.isDirectLinkSilent = true;
    advanceClock(1);
    assertThat(link.sentChunks)
        .extracting(StreamChunk::routeChange)
        .containsExactly(null, new RouteChange("relay", TICK_NANOS, TICK_NANOS, true));
  }

  @Test
  void failsRouteThatDeliversNothingForTenSeconds() {
    var _ = window.sendChunk(createChunk(0, 100), true, flow);
    advanceClock(100);
    assertThat(link.hasFailed).isFalse();
    advanceClock(1);
    assertThat(link.hasFailed).isTrue();
  }

  @Test
  void reportsStallUntilExecutionIsReleased() {
    var _ = window.sendChunk(createChunk(0, 100), true, flow);
    advanceClock(150);
    assertThat(window.isStalled(1)).isFalse();
    advanceClock(1);
    assertThat(window.isStalled(1)).isTrue();
    cancellation.cancel(QueryError.of(SqlState.QUERY_CANCELED, "released"));
    advanceClock(1);
    assertThat(window.isStalled(1)).isFalse();
  }

  @Test
  void waitsLongerForAChunkWhileItsLinkDeliversBytes() {
    link.silenceNanos = 0;
    var _ = window.sendChunk(createChunk(0, CHUNK_BYTES), false, flow);
    advanceClock(6_000);
    assertThat(window.isStalled(1)).isFalse();
    link.transmissions.getFirst().tryStart();
    link.transmissions.getFirst().markDelivered();
    advanceClock(1_201);
    assertThat(window.isStalled(1)).isFalse();
    advanceClock(1);
    assertThat(window.isStalled(1)).isTrue();
  }

  private void advanceClock(int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      nowNanos.addAndGet(TICK_NANOS);
      window.resendOverdueChunks();
    }
  }

  private static StreamChunk createChunk(int sequence, int byteCount) {
    return new StreamChunk(
        1,
        0,
        sequence,
        false,
        List.of(new EncodedBatch(1, 1, new byte[byteCount])),
        Map.of(),
        null,
        WHOLE_BATCHES,
        0);
  }
}
