package io.crosswind.server.execution.worker;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchSource;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.concurrent.CancellationToken;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/** Reads several growing spools as one source, taking batches from whichever has one. */
public final class SpoolUnion implements BatchSource {
  private final CancellationToken cancellation;
  private final Deque<BatchSource> idleReaders = new ArrayDeque<>();
  private final BlockingQueue<Read> completedReads = new LinkedBlockingQueue<>();
  private int openReaderCount;

  /** The outcome of one read; each reader has at most one, which bounds the queue. */
  private record Read(
      BatchSource reader, @Nullable Batch batch, @Nullable RuntimeException failure) {}

  private SpoolUnion(List<BatchSource> readers, CancellationToken cancellation) {
    this.cancellation = cancellation;
    idleReaders.addAll(readers);
    openReaderCount = readers.size();
  }

  static BatchSource openUnion(List<Spool> spools, CancellationToken cancellation) {
    return spools.size() == 1
        ? spools.getFirst().openReader(cancellation)
        : combineReaders(
            spools.stream().map(spool -> spool.openReader(cancellation)).toList(), cancellation);
  }

  /**
   * Reads one batch ahead in each of {@code readers}, which must return once {@code cancellation}
   * fires.
   */
  public static BatchSource combineReaders(
      List<BatchSource> readers, CancellationToken cancellation) {
    return new SpoolUnion(readers, cancellation);
  }

  @Override
  public @Nullable Batch readBatch() {
    while (openReaderCount > 0) {
      cancellation.throwIfCancelled();
      while (!idleReaders.isEmpty()) {
        startRead(idleReaders.remove());
      }
      Read read = Uninterruptibles.takeUninterruptibly(completedReads);
      if (read.failure() != null) {
        throw read.failure();
      }
      if (read.batch() != null) {
        startRead(read.reader());
        return read.batch();
      }
      openReaderCount--;
    }
    return null;
  }

  private void startRead(BatchSource reader) {
    Thread.startVirtualThread(() -> {
      try {
        completedReads.add(new Read(reader, reader.readBatch(), null));
      } catch (RuntimeException failure) {
        completedReads.add(new Read(reader, null, failure));
      }
    });
  }
}
