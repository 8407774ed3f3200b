package io.crosswind.testbed.wan;

import io.crosswind.testbed.process.TestbedException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.concurrent.Executors;

/**
 * Relays connections from a port on the host's loopback interface into a namespace. Unlike a veth
 * pair, it needs no privilege on the host and no address that another testbed might use.
 */
final class PortRelay {
  private static final int BACKLOG = 4096;
  private static final int BUFFER_BYTES = 32 * 1024;

  private final SiteNamespace clientNamespace;
  private final InetSocketAddress target;

  PortRelay(SiteNamespace clientNamespace, InetSocketAddress target) {
    this.clientNamespace = clientNamespace;
    this.target = target;
  }

  /** Starts listening and returns the port. The calling thread must be in the host's namespace. */
  int startListening() throws IOException {
    var listener = ServerSocketChannel.open(StandardProtocolFamily.INET);
    listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), BACKLOG);
    Thread.ofVirtual().start(() -> acceptConnections(listener));
    return listener.socket().getLocalPort();
  }

  private void acceptConnections(ServerSocketChannel listener) {
    try {
      while (true) {
        SocketChannel client = listener.accept();
        Thread.ofVirtual().start(() -> relayConnection(client));
      }
    } catch (IOException e) {
      throw new TestbedException("cannot accept connections for " + target, e);
    }
  }

  private void relayConnection(SocketChannel client) {
    try (client;
        SocketChannel server = clientNamespace.openSocket();
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      client.setOption(StandardSocketOptions.TCP_NODELAY, true);
      server.setOption(StandardSocketOptions.TCP_NODELAY, true);
      server.connect(target);
      executor.execute(() -> copyBytes(client, server));
      copyBytes(server, client);
    } catch (IOException _) {
      // The target is unreachable. The client sees its connection close.
    }
  }

  private static void copyBytes(SocketChannel input, SocketChannel output) {
    var buffer = ByteBuffer.allocate(BUFFER_BYTES);
    try {
      while (input.read(buffer.clear()) >= 0) {
        for (buffer.flip(); buffer.hasRemaining(); ) {
          output.write(buffer);
        }
      }
      output.shutdownOutput();
    } catch (IOException _) {
      abortConnection(input, output);
    }
  }

  private static void abortConnection(SocketChannel input, SocketChannel output) {
    try (input;
        output) {
      output.setOption(StandardSocketOptions.SO_LINGER, 0);
    } catch (IOException _) {
      // The other direction has closed both sockets already.
    }
  }
}
