package io.crosswind.server.execution.stream;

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
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Connects a send window to an inbound stream through a link that loses and reorders. */
class ReliableStreamTest {
  private static final long TICK_NANOS = Duration.ofMillis(100).toNanos();

  private static final class RecordingLink implements SendWindow.Link {
    final List<StreamChunk> sentChunks = new ArrayList<>();
    String relay;
    boolean isDirectLinkSilent;
    boolean hasFailed;

    @Override
    public void sendChunk(StreamChunk chunk, String chosenRelay) {
      sentChunks.add(chunk);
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
                  seed, 0, sequence, sequence == chunkCount - 1, batches, Map.of(), null),
              true,
              flow);
    }
    for (int tick = 0; tick < 10_000 && !spool.isFinished(); tick++) {
      List<StreamChunk> chunks =
          new ArrayList<>(
              link.sentChunks.stream().filter(chunk -> chunk.executionId() == seed).toList());
      link.sentChunks.clear();
      Collections.shuffle(chunks, random);
      for (StreamChunk chunk : chunks) {
        if (random.nextBoolean()) {
          stream.receiveChunk(chunk);
          if (random.nextBoolean()) {
            window.acknowledgeChunk(chunk.getId());
          }
        }
      }
      advanceClock(1);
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
          new StreamChunk(0, 0, sequence, sequence == rows.size() - 1, batches, Map.of(), null));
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
    stream.receiveChunk(new StreamChunk(0, 0, 100, false, undecodableBatches, Map.of(), null));
    stream.receiveChunk(new StreamChunk(0, 0, 0, true, List.of(), Map.of(), null));
    assertThat(spool.isFinished()).isTrue();
  }

  @Test
  void admitsShortStreamWhileLongStreamWaits() {
    assertThat(window.sendChunk(createChunk(0, 3 << 20), false, flow)).isDone();
    CompletableFuture<Boolean> blocked = window.sendChunk(createChunk(1, 1 << 20), false, flow);
    assertThat(blocked).isNotDone();
    assertThat(window.sendChunk(createChunk(2, 100), true, flow)).isDone();
    window.acknowledgeChunk(createChunk(0, 0).getId());
    assertThat(blocked).isDone();
  }

  @Test
  void resendsBulkChunkEarlyOnlyIfItsRouteChanges() {
    var _ = window.sendChunk(createChunk(0, 1 << 20), false, flow);
    advanceClock(20);
    assertThat(link.sentChunks).hasSize(1);
    link.relay = "relay";
    advanceClock(1);
    assertThat(link.sentChunks).hasSize(2);
  }

  @Test
  void resendsAtOnceThroughRelayWhenLinkIsSilentAndReportsTheChange() {
    var _ = window.sendChunk(createChunk(0, 1 << 20), false, flow);
    link.relay = "relay";
    link.isDirectLinkSilent = true;
    advanceClock(1);
    assertThat(link.sentChunks)
        .extracting(StreamChunk::routeChange)
        .containsExactly(null, new RouteChange("relay", 0, TICK_NANOS, true));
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
        null);
  }
}
