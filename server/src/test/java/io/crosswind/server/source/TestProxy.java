package io.crosswind.server.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Forwards loopback connections to a port, and can delay or hold back everything that the server
 * sends.
 */
public final class TestProxy implements AutoCloseable {
  private static final String BACKEND_KEY_DATA_HEADER = "K\0\0\0\f";

  private static final String DISCONNECT_CHECK_KEY = "\0client_connection_check_interval\0";

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private volatile CompletableFuture<Boolean> responsesAllowed =
      CompletableFuture.completedFuture(true);

  private final Duration responseDelay;
  private final AtomicReference<String> heldText = new AtomicReference<>("");
  private final CompletableFuture<Boolean> closing = new CompletableFuture<>();
  private volatile String heldLoginRole = "";
  private final CompletableFuture<Boolean> firstHeldLogin = new CompletableFuture<>();
  private final CompletableFuture<Boolean> loginsAllowed = new CompletableFuture<>();
  private volatile boolean holdsDisconnections;
  private volatile List<Integer> serverPorts;
  private volatile boolean replacesBackendKeyData;
  private volatile boolean invalidatesDisconnectCheck;
  private volatile long bytesPerSecond = Long.MAX_VALUE;
  private final Set<Socket> workerSockets = ConcurrentHashMap.newKeySet();
  private final Set<Socket> droppedSockets = ConcurrentHashMap.newKeySet();

  public TestProxy(int serverPort, Duration responseDelay) throws IOException {
    this.responseDelay = responseDelay;
    serverPorts = List.of(serverPort);
    Thread.startVirtualThread(this::acceptConnections);
  }

  /** Forwards new connections to each of {@code ports} in turn. Open ones keep their server. */
  void setServerPorts(Integer... ports) {
    serverPorts = List.of(ports);
  }

  public int getPort() {
    return listener.getLocalPort();
  }

  void holdResponses() {
    responsesAllowed = new CompletableFuture<>();
  }

  /** Holds back one connection, from its next response that contains {@code text} on. */
  public void holdConnection(String text) {
    heldText.set(text);
  }

  /**
   * Holds the start-up packets of {@code role} until {@link #releaseLogins}. Those connections then
   * stay open and silent, as if their client hung. The result completes with the first packet.
   */
  CompletableFuture<Boolean> holdLogins(String role) {
    heldLoginRole = role;
    return firstHeldLogin;
  }

  void releaseLogins() {
    loginsAllowed.complete(true);
  }

  /** Hides from the server that a client has closed its connection, until the proxy closes. */
  void holdDisconnections() {
    holdsDisconnections = true;
  }

  /** Discards whatever the open worker connections send from now on, without closing them. */
  void dropWorkerConnections() {
    droppedSockets.addAll(workerSockets);
  }

  /** Gives new connections another process ID than their backend's. */
  void replaceBackendKeyData() {
    replacesBackendKeyData = true;
  }

  /** Makes the server reject the start-up value of {@code client_connection_check_interval}. */
  void invalidateDisconnectCheck() {
    invalidatesDisconnectCheck = true;
  }

  /** Applies to each direction of each connection. */
  void limitBandwidth(long newBytesPerSecond) {
    bytesPerSecond = newBytesPerSecond;
  }

  void releaseResponses() {
    responsesAllowed.complete(true);
  }

  @Override
  public void close() throws IOException {
    releaseResponses();
    releaseLogins();
    closing.complete(true);
    listener.close();
  }

  private void acceptConnections() {
    try {
      for (int index = 0; ; index++) {
        Socket client = listener.accept();
        List<Integer> ports = serverPorts;
        int serverPort = ports.get(index % ports.size());
        Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
        Thread.startVirtualThread(() -> copyBytes(client, server, false));
        Thread.startVirtualThread(() -> copyBytes(server, client, true));
      }
    } catch (IOException closed) {
      // The test has ended.
    }
  }

  private void copyBytes(Socket from, Socket to, boolean isResponse) {
    byte[] buffer = new byte[8192];
    try (from;
        to) {
      for (int count = from.getInputStream().read(buffer);
          count > 0;
          count = from.getInputStream().read(buffer)) {
        if (droppedSockets.contains(from)) {
          continue;
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(count).dividedBy(bytesPerSecond));
        String content = new String(buffer, 0, count, ISO_8859_1);
        if (!isResponse && content.contains(" worker\0")) {
          workerSockets.add(from);
        }
        if (!isResponse
            && !heldLoginRole.isEmpty()
            && content.contains("user\0" + heldLoginRole + "\0")) {
          droppedSockets.add(to);
          firstHeldLogin.complete(true);
          loginsAllowed.join();
          to.getOutputStream().write(buffer, 0, count);
          closing.join();
          return;
        }
        if (invalidatesDisconnectCheck && content.contains(DISCONNECT_CHECK_KEY)) {
          buffer[content.indexOf(DISCONNECT_CHECK_KEY) + DISCONNECT_CHECK_KEY.length()] = 'x';
        }
        if (isResponse) {
          if (replacesBackendKeyData && content.contains(BACKEND_KEY_DATA_HEADER)) {
            buffer[content.indexOf(BACKEND_KEY_DATA_HEADER) + BACKEND_KEY_DATA_HEADER.length()] = 1;
          }
          Uninterruptibles.sleepUninterruptibly(responseDelay);
          responsesAllowed.join();
          String text = heldText.get();
          if (!text.isEmpty() && content.contains(text) && heldText.compareAndSet(text, "")) {
            closing.join();
          }
        }
        to.getOutputStream().write(buffer, 0, count);
      }
      if (!isResponse && holdsDisconnections) {
        closing.join();
      }
    } catch (IOException closed) {
      // The other direction has closed both sockets.
    }
  }
}
