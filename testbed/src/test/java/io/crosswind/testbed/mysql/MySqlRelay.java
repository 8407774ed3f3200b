package io.crosswind.testbed.mysql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** A TCP proxy on the loopback address, whose new connections can lead to another server. */
final class MySqlRelay implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Consumer<String> requestListener;
  private final AtomicInteger connectionCount = new AtomicInteger();
  private volatile URI target;
  private volatile Consumer<String> responseListener = _ -> {};

  /** {@code requestListener} gets a client's bytes before the server does. */
  MySqlRelay(String targetUrl, Consumer<String> requestListener) throws IOException {
    this.requestListener = requestListener;
    target = URI.create(targetUrl);
    Thread.startVirtualThread(this::acceptConnections);
  }

  String getUrl() {
    return target
        .toString()
        .replace(target.getHost() + ":" + target.getPort(), "127.0.0.1:" + listener.getLocalPort());
  }

  /** {@code listener} gets the server's bytes before a client does. */
  void setResponseListener(Consumer<String> listener) {
    responseListener = listener;
  }

  int getConnectionCount() {
    return connectionCount.get();
  }

  /** Leaves the open connections as they are. */
  void setTarget(String url) {
    target = URI.create(url);
  }

  private void acceptConnections() {
    while (!listener.isClosed()) {
      try {
        Socket client = listener.accept();
        connectionCount.incrementAndGet();
        var server = new Socket(target.getHost(), target.getPort());
        Thread.startVirtualThread(() -> copyBytes(client, server, requestListener));
        Thread.startVirtualThread(
            () -> copyBytes(server, client, bytes -> responseListener.accept(bytes)));
      } catch (IOException _) {
        // The listener or the server has closed.
      }
    }
  }

  private static void copyBytes(Socket from, Socket to, Consumer<String> observer) {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      InputStream input = from.getInputStream();
      var buffer = new byte[1 << 16];
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        observer.accept(new String(buffer, 0, count, ISO_8859_1));
        to.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException _) {
      // Either side has closed.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
