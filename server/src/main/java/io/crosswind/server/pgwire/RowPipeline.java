package io.crosswind.server.pgwire;

import com.google.common.base.Throwables;
import io.crosswind.server.postgres.MessageWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/**
 * Formats the parts of a large result on several threads, and writes them in order. One thread
 * calls it. See journal/clients-export.md.
 */
final class RowPipeline {
  /** The text in one part, which fits the cache of a core. */
  static final int PART_BYTE_COUNT = 192 << 10;

  private static final int MAX_PART_COUNT = 6;

  private record Part(MessageWriter buffer, CompletableFuture<?> write) {}

  private final OutputStream stream;
  private final Deque<Part> parts = new ArrayDeque<>();

  RowPipeline(OutputStream stream) {
    this.stream = stream;
  }

  /** Blocks while too many parts are unwritten. No part is written after one has failed. */
  void addPart(Consumer<MessageWriter> formatter) {
    MessageWriter buffer =
        parts.size() < MAX_PART_COUNT ? new MessageWriter(stream) : awaitOldestPart();
    CompletableFuture<?> previousWrite =
        parts.isEmpty() ? CompletableFuture.completedFuture(true) : parts.getLast().write();
    CompletableFuture<?> formatting =
        CompletableFuture.runAsync(() -> formatter.accept(buffer), Thread::startVirtualThread);
    parts.add(new Part(buffer, previousWrite.runAfterBoth(formatting, () -> writePart(buffer))));
  }

  /** Waits until every part is written, or throws the failure of the first that is not. */
  void awaitParts() {
    while (!parts.isEmpty()) {
      awaitOldestPart();
    }
  }

  private MessageWriter awaitOldestPart() {
    Part part = parts.remove();
    try {
      part.write().join();
      return part.buffer();
    } catch (CompletionException failure) {
      parts.clear();
      Throwables.throwIfUnchecked(Throwables.getCausalChain(failure).get(1));
      throw failure;
    }
  }

  private static void writePart(MessageWriter buffer) {
    try {
      buffer.flush();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
