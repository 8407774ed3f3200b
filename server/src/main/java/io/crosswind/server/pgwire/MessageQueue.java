package io.crosswind.server.pgwire;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.sql.session.MemoryAccount;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Reads a client's messages ahead of their execution, so that a disconnect is noticed while a query
 * runs.
 */
final class MessageQueue implements AutoCloseable {
  static final int MAX_MESSAGE_BYTE_COUNT = 16 << 20;

  /** The limit on waiting messages. One larger message may wait alone. */
  private static final int READ_AHEAD_BYTE_COUNT = 32 * 1024;

  /** What a waiting message counts at least, which bounds their number. */
  private static final int MIN_CHARGED_BYTE_COUNT = 128;

  /** How long a client may pause within a message, which holds memory. */
  private static final Duration MESSAGE_STALL_TIMEOUT = Duration.ofSeconds(60);

  private static final Duration DISCARD_IDLE_TIMEOUT = Duration.ofMillis(500);
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  private final BlockingQueue<Optional<FrontendMessage>> messages = new LinkedBlockingQueue<>();
  private final Semaphore freeBytes = new Semaphore(READ_AHEAD_BYTE_COUNT);
  private final MemoryAccount memory;
  private volatile CompletableFuture<Boolean> nextArrival = new CompletableFuture<>();
  private volatile boolean isClosed;
  private volatile @Nullable QueryException fatalError;
  private @Nullable FrontendMessage peekedMessage;
  private int takenByteCount;

  /** The queue closes {@code memory}. */
  MessageQueue(MemoryAccount memory) {
    this.memory = memory;
  }

  /** Fills the queue until the client disconnects or the queue is closed. */
  void readMessages(ClientSocket socket) throws IOException {
    DataInputStream input = socket.getInput();
    try {
      while (!isClosed) {
        char type = (char) input.readUnsignedByte();
        socket.setReadTimeout(MESSAGE_STALL_TIMEOUT);
        int length =
            FrontendMessage.readLength(
                input, MAX_MESSAGE_BYTE_COUNT, SqlState.PROGRAM_LIMIT_EXCEEDED);
        // While the queue is full, only a write can reveal a disconnect.
        while (!Uninterruptibles.tryAcquireUninterruptibly(
            freeBytes, getChargedByteCount(length), PROBE_INTERVAL)) {
          socket.sendProbe();
        }

        byte[] body = memory.readBytes(input, length);
        if (body.length < length) {
          throw new EOFException();
        }
        addMessage(Optional.of(new FrontendMessage(type, body)));
        socket.setReadTimeout(Duration.ZERO);
      }
    } catch (QueryException failure) {
      fatalError = failure;
      if (!failure.getError().sqlState().equals(SqlState.PROTOCOL_VIOLATION)) {
        discardInput(socket);
      }
    } finally {
      addMessage(Optional.empty());
    }
  }

  /** libpq loses an error if the connection ends while it is sending the refused message. */
  private static void discardInput(ClientSocket socket) throws IOException {
    socket.setReadTimeout(DISCARD_IDLE_TIMEOUT);
    try {
      socket.getInput().skipNBytes(Integer.MAX_VALUE);
    } catch (SocketTimeoutException | EOFException _) {
      // The client has stopped sending.
    }
  }

  /** Makes {@link #takeMessage} throw {@code error} after the messages that have arrived. */
  void endWithError(QueryError error) {
    fatalError = new QueryException(error);
    addMessage(Optional.empty());
  }

  private void addMessage(Optional<FrontendMessage> message) {
    messages.add(message);
    nextArrival.complete(true);
  }

  /** Blocks until {@link #hasMessage}. Throws the reason of {@code cancellation} in any case. */
  void awaitMessage(CancellationToken cancellation) {
    cancellation.throwIfCancelled();
    while (!hasMessage()) {
      var arrival = new CompletableFuture<Boolean>();
      nextArrival = arrival;
      if (!hasMessage()) {
        cancellation.await(arrival);
      }
    }
  }

  /**
   * Blocks for the next message. Throws QueryException if the connection must end with an error.
   */
  FrontendMessage takeMessage() throws IOException {
    memory.addBytes(-takenByteCount);
    takenByteCount = 0;
    FrontendMessage message = peekMessage();
    peekedMessage = null;
    takenByteCount = message.getLength();
    return message;
  }

  /** Returns whether {@link #takeMessage} would return without waiting. */
  boolean hasMessage() {
    return peekedMessage != null || !messages.isEmpty();
  }

  FrontendMessage peekMessage() throws IOException {
    if (peekedMessage == null) {
      Optional<FrontendMessage> message = Uninterruptibles.takeUninterruptibly(messages);
      if (message.isEmpty()) {
        messages.add(message);
        QueryException failure = fatalError;
        if (failure != null) {
          throw failure;
        }
        throw new EOFException();
      }
      peekedMessage = message.get();
      freeBytes.release(getChargedByteCount(peekedMessage.getLength()));
    }
    return peekedMessage;
  }

  @Override
  public void close() {
    isClosed = true;
    memory.close();
    freeBytes.release(READ_AHEAD_BYTE_COUNT);
  }

  private static int getChargedByteCount(int length) {
    return Math.clamp(length, MIN_CHARGED_BYTE_COUNT, READ_AHEAD_BYTE_COUNT);
  }
}
