package io.crosswind.server.pgwire;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryException;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Reads a client's messages ahead of their execution, so that a disconnect is noticed while a query
 * runs.
 */
final class MessageQueue implements AutoCloseable {
  /** The maximum size of one message, and of all messages that wait for execution. */
  static final int MAX_MESSAGE_BYTE_COUNT = 16 << 20;

  /** What a waiting message counts at least, which bounds their number. */
  private static final int MIN_CHARGED_BYTE_COUNT = 4096;

  private final BlockingQueue<Optional<FrontendMessage>> messages = new LinkedBlockingQueue<>();
  private final Semaphore freeBytes = new Semaphore(MAX_MESSAGE_BYTE_COUNT);
  private volatile boolean isClosed;
  private volatile @Nullable QueryException framingError;
  private @Nullable FrontendMessage peekedMessage;

  /** Fills the queue until the client disconnects or the queue is closed. */
  void readMessages(DataInputStream input) throws IOException {
    try {
      while (!isClosed) {
        FrontendMessage message = FrontendMessage.readMessage(input, MAX_MESSAGE_BYTE_COUNT);
        freeBytes.acquireUninterruptibly(getChargedByteCount(message));
        messages.add(Optional.of(message));
      }
    } catch (QueryException failure) {
      framingError = failure;
    } finally {
      messages.add(Optional.empty());
    }
  }

  /** Blocks for the next message. Throws QueryException for an invalid message length. */
  FrontendMessage takeMessage() throws IOException {
    FrontendMessage message = peekMessage();
    peekedMessage = null;
    return message;
  }

  FrontendMessage peekMessage() throws IOException {
    if (peekedMessage == null) {
      Optional<FrontendMessage> message = Uninterruptibles.takeUninterruptibly(messages);
      if (message.isEmpty()) {
        messages.add(message);
        QueryException failure = framingError;
        if (failure != null) {
          throw failure;
        }
        throw new EOFException();
      }
      peekedMessage = message.get();
      freeBytes.release(getChargedByteCount(peekedMessage));
    }
    return peekedMessage;
  }

  @Override
  public void close() {
    isClosed = true;
    freeBytes.release(MAX_MESSAGE_BYTE_COUNT);
  }

  private static int getChargedByteCount(FrontendMessage message) {
    return Math.max(MIN_CHARGED_BYTE_COUNT, message.getLength());
  }
}
