package io.crosswind.server.batch;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** An unlinked file of encoded batches, created at the first write. Thread-safe. */
final class SpillFile implements AutoCloseable {
  /** Compression takes three times the CPU, so it starts when spill files take this fraction. */
  private static final double MAX_UNCOMPRESSED_BUDGET_FRACTION = 0.05;

  private final Path directory;
  private volatile ByteBudget diskBudget;
  private @Nullable FileChannel channel;
  private long size;
  private boolean isClosed;

  record Extent(long offset, int length) {}

  SpillFile(Path directory, ByteBudget diskBudget) {
    this.directory = directory;
    this.diskBudget = diskBudget;
  }

  /** Replaces the node's budget with {@code share}. */
  synchronized void moveToShare(ByteBudget share) {
    share.adoptReservation(size);
    diskBudget = share;
  }

  byte[] encodeBatch(Batch batch) {
    boolean isCompressed =
        diskBudget.getUsedByteCount()
            > MAX_UNCOMPRESSED_BUDGET_FRACTION * (double) diskBudget.getMaxByteCount();
    return BatchCodec.encodeBatch(batch, isCompressed ? 1 : 0);
  }

  Extent writeBytes(byte[] encodedBatch) {
    var buffer = ByteBuffer.wrap(encodedBatch);
    Extent extent = allocateExtent(buffer.remaining());
    try {
      while (buffer.hasRemaining()) {
        getChannel().write(buffer, extent.offset() + buffer.position());
      }
      return extent;
    } catch (IOException failure) {
      throw createError(SqlState.DISK_FULL, "write", failure);
    }
  }

  Batch readBatch(Extent extent) {
    var buffer = ByteBuffer.wrap(LargeArrays.allocateBatchBuffer(extent.length()));
    try {
      while (buffer.hasRemaining()) {
        if (getChannel().read(buffer, extent.offset() + buffer.position()) < 0) {
          throw new IOException("unexpected end of file");
        }
      }
    } catch (IOException failure) {
      throw createError(SqlState.INTERNAL_ERROR, "read", failure);
    }
    return BatchCodec.decodeBatch(buffer.array());
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    diskBudget.release(size);
    size = 0;
    if (channel != null) {
      try {
        channel.close();
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  private synchronized Extent allocateExtent(int length) {
    throwIfClosed();
    // A file leaves as much free as it holds, so that a runaway query fails before its neighbors
    // do.
    ByteBudget nodeBudget = diskBudget.getRoot();
    long freeByteCount = nodeBudget.getMaxByteCount() - nodeBudget.getUsedByteCount();
    if (size > freeByteCount || !diskBudget.tryReserve(length)) {
      throw new QueryException(
          SqlState.DISK_FULL,
          "an intermediate result of %d MB exceeds its share of the node's spill limit of %d MB, of which %d MB are in use, %d MB by its user"
              .formatted(
                  size >> 20,
                  nodeBudget.getMaxByteCount() >> 20,
                  nodeBudget.getUsedByteCount() >> 20,
                  diskBudget.getUsedByteCount() >> 20));
    }
    size += length;
    return new Extent(size - length, length);
  }

  private synchronized FileChannel getChannel() throws IOException {
    throwIfClosed();
    if (channel == null) {
      channel =
          FileChannel.open(
              Files.createTempFile(Files.createDirectories(directory), "spool", null),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    }
    return channel;
  }

  private synchronized void throwIfClosed() {
    if (isClosed) {
      throw new QueryException(Spool.CLOSED_ERROR);
    }
  }

  private QueryException createError(String sqlState, String action, IOException failure) {
    throwIfClosed();
    String message = "cannot %s a spill file in %s: %s".formatted(action, directory, failure);
    return new QueryException(QueryError.of(sqlState, message), failure);
  }
}
