package io.crosswind.server.exchange;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/** Forwards loopback connections, and delays each segment by its connection's index. */
final class ConnectionProxy implements AutoCloseable {
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final ServerSocket listener;
  private final Callable<Socket> targetConnector;
  private final IntFunction<Duration> segmentDelays;
  private volatile Predicate<byte[]> resetCondition = _ -> false;
  private volatile boolean hasReset;
  private final Map<Socket, Long> clientByteCounts = new ConcurrentHashMap<>();

  ConnectionProxy(int port, Callable<Socket> targetConnector, IntFunction<Duration> segmentDelays)
      throws IOException {
    this.targetConnector = targetConnector;
    this.segmentDelays = segmentDelays;
    listener = new ServerSocket(port, 100, InetAddress.getLoopbackAddress());
    var _ = executor.submit(this::acceptConnections);
  }

  int getPort() {
    return listener.getLocalPort();
  }

  /** A segment that matches {@code condition} is dropped, and its connection is closed. */
  void setResetCondition(Predicate<byte[]> condition) {
    resetCondition = condition;
  }

  /** Closes the connection on which the client has sent the fewest bytes. */
  void closeIdleConnection() throws IOException {
    Collections.min(clientByteCounts.entrySet(), Map.Entry.comparingByValue()).getKey().close();
  }

  boolean hasReset() {
    return hasReset;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    executor.shutdownNow();
  }

  /** Ends with an exception when {@code listener} is closed. */
  private Void acceptConnections() throws IOException {
    for (int count = 0; ; count++) {
      int index = count;
      Socket source = listener.accept();
      var _ = executor.submit(() -> forwardConnection(source, index));
    }
  }

  private boolean forwardConnection(Socket source, int index) throws Exception {
    try (source) {
      Socket target = targetConnector.call();
      var _ = executor.submit(() -> forwardBytes(target, source, index));
      clientByteCounts.put(source, 0L);
      return forwardBytes(source, target, index);
    } finally {
      clientByteCounts.remove(source);
    }
  }

  private boolean forwardBytes(Socket source, Socket target, int index)
      throws IOException, InterruptedException {
    try (source;
        target) {
      byte[] segment = new byte[1_400];
      for (int count; (count = source.getInputStream().read(segment)) >= 0; ) {
        long segmentByteCount = count;
        clientByteCounts.computeIfPresent(source, (_, byteCount) -> byteCount + segmentByteCount);
        if (resetCondition.test(segment)) {
          hasReset = true;
          return false;
        }
        Thread.sleep(segmentDelays.apply(index));
        target.getOutputStream().write(segment, 0, count);
      }
      return true;
    }
  }
}
