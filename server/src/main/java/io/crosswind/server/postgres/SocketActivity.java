package io.crosswind.server.postgres;

import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.SocketTimeoutException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** Lets other threads see whether a connection's streams are blocked, and how far they have got. */
final class SocketActivity {
  /** A larger write would hide its progress. */
  private static final int MAX_WRITE_BYTE_COUNT = 64 * 1024;

  private final AtomicLong receivedByteCount = new AtomicLong();
  private final AtomicLong sentByteCount = new AtomicLong();
  private volatile long requestOffset;
  private volatile boolean isReading;
  private volatile boolean isWriting;
  private volatile BooleanSupplier timeoutExtender = () -> false;

  /** Observes only reads into arrays. */
  InputStream observeInput(InputStream input) {
    return new FilterInputStream(input) {
      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        isReading = true;
        try {
          int readCount = readWithExtensions(input, bytes, offset, length);
          receivedByteCount.addAndGet(Math.max(0, readCount));
          return readCount;
        } finally {
          isReading = false;
        }
      }
    };
  }

  void setTimeoutExtender(BooleanSupplier extender) {
    timeoutExtender = extender;
  }

  private int readWithExtensions(InputStream input, byte[] bytes, int offset, int length)
      throws IOException {
    while (true) {
      try {
        return input.read(bytes, offset, length);
      } catch (SocketTimeoutException timeout) {
        // The answer may arrive while the extender decides.
        if (!timeoutExtender.getAsBoolean() && input.available() == 0) {
          throw timeout;
        }
      }
    }
  }

  /** Observes only writes of arrays. */
  OutputStream observeOutput(OutputStream output) {
    return new FilterOutputStream(output) {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        isWriting = true;
        try {
          for (int start = 0; start < length; start += MAX_WRITE_BYTE_COUNT) {
            int byteCount = Math.min(MAX_WRITE_BYTE_COUNT, length - start);
            output.write(bytes, offset + start, byteCount);
            sentByteCount.addAndGet(byteCount);
          }
        } finally {
          isWriting = false;
        }
      }
    };
  }

  void startRequest() {
    requestOffset = sentByteCount.get();
  }

  long getReceivedByteCount() {
    return receivedByteCount.get();
  }

  Optional<SocketWait> findWait() {
    boolean isRead = isReading;
    long byteCount = sentByteCount.get();
    return isRead || isWriting
        ? Optional.of(
            new SocketWait(isRead, byteCount + getReceivedByteCount(), byteCount - requestOffset))
        : Optional.empty();
  }
}
