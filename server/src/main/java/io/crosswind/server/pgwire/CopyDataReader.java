package io.crosswind.server.pgwire;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.CancellationToken;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** Reads the CopyData messages of COPY FROM STDIN as one stream. */
final class CopyDataReader extends InputStream {
  private final MessageQueue messages;
  private final CancellationToken cancellation;
  private ByteBuffer data = ByteBuffer.allocate(0);
  private boolean isDone;

  CopyDataReader(MessageQueue messages, CancellationToken cancellation) {
    this.cancellation = cancellation;
    this.messages = messages;
  }

  @Override
  public int read() throws IOException {
    return awaitData() ? Byte.toUnsignedInt(data.get()) : -1;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    if (length > 0 && !awaitData()) {
      return -1;
    }
    int count = Math.min(length, data.remaining());
    data.get(bytes, offset, count);
    return count;
  }

  private boolean awaitData() throws IOException {
    while (!data.hasRemaining() && !isDone) {
      messages.awaitMessage(cancellation);
      FrontendMessage message = messages.takeMessage();
      switch (message.getType()) {
        case 'd' -> data = ByteBuffer.wrap(message.readRemainingBytes());
        case 'c' -> isDone = true;
        case 'f' ->
            throw new QueryException(
                SqlState.QUERY_CANCELED, "COPY from stdin failed: " + message.readString());
        case 'H', 'S' -> {
          // Clients send these after Execute, before they know that the statement is COPY.
        }
        default ->
            throw new QueryException(
                SqlState.PROTOCOL_VIOLATION,
                "unexpected message type %d during COPY from stdin"
                    .formatted((int) message.getType()));
      }
    }
    return data.hasRemaining();
  }
}
