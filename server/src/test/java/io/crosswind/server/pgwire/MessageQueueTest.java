package io.crosswind.server.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class MessageQueueTest {
  @Test
  void readsRestOfHeaderWithTimeout() throws IOException {
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var client = new Socket(listener.getInetAddress(), listener.getLocalPort());
        Socket accepted = listener.accept()) {
      client.getOutputStream().write(new byte[] {'Q', 0, 0});
      client.shutdownOutput();

      assertThatThrownBy(() -> new MessageQueue(null).readMessages(new ClientSocket(accepted)))
          .isInstanceOf(EOFException.class);
      assertThat(accepted.getSoTimeout()).isEqualTo(60_000);
    }
  }
}
