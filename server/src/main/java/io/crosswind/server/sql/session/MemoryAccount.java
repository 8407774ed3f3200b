package io.crosswind.server.sql.session;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * Counts the bytes that one client makes the node hold: its messages, statements and parameters.
 * Beyond a small allowance they come from the share of its user. Thread-safe.
 */
public final class MemoryAccount implements AutoCloseable {
  /** Ordinary requests stay within it, so they never fail because of another client. */
  private static final long ALLOWANCE_BYTE_COUNT = 64 * 1024;

  private static final int CHUNK_BYTE_COUNT = 16 * 1024;

  private final ClientMemory memory;
  private final String user;
  private long byteCount;
  private boolean isClosed;

  MemoryAccount(ClientMemory memory, String user) {
    this.memory = memory;
    this.user = user;
  }

  /** Adds {@code change}, which may be negative. Throws SQLSTATE 53200 if it does not fit. */
  public synchronized void addBytes(long change) {
    if (isClosed) {
      return;
    }
    long chargeChange = getCharge(byteCount + change) - getCharge(byteCount);
    if (chargeChange != 0) {
      memory.addBytes(user, chargeChange);
    }
    byteCount += change;
  }

  /** Reads up to {@code maxByteCount} bytes and adds them as they arrive, never in advance. */
  public byte[] readBytes(InputStream input, int maxByteCount) throws IOException {
    List<byte[]> chunks = new ArrayList<>();
    for (int remainingCount = maxByteCount;
        remainingCount > 0;
        remainingCount -= CHUNK_BYTE_COUNT) {
      byte[] chunk = input.readNBytes(Math.min(remainingCount, CHUNK_BYTE_COUNT));
      addBytes(chunk.length);
      chunks.add(chunk);
      if (chunk.length < CHUNK_BYTE_COUNT) {
        break;
      }
    }
    return chunks.size() == 1 ? chunks.getFirst() : Bytes.concat(chunks.toArray(byte[][]::new));
  }

  @Override
  public synchronized void close() {
    addBytes(-byteCount);
    isClosed = true;
  }

  private static long getCharge(long totalByteCount) {
    return Math.max(0, totalByteCount - ALLOWANCE_BYTE_COUNT);
  }
}
