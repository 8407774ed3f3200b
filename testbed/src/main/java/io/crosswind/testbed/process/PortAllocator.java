package io.crosswind.testbed.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Allocates loopback ports that stay free while their server is down. Ports come from below the
 * kernel's ephemeral range, in blocks. A socket on a block's first port reserves the block against
 * other testbeds on the machine.
 */
public final class PortAllocator implements AutoCloseable {
  private static final int FIRST_PORT = 11_000;
  private static final int BLOCK_SIZE = 50;
  private static final int BLOCK_COUNT = 400;

  private final List<ServerSocket> blockLocks = new ArrayList<>();
  private int nextPort;
  private int blockEndPort;
  private boolean isFixed;

  /**
   * Allocates consecutive ports from {@code firstPort} on, for servers that other machines must
   * find.
   */
  public synchronized void useFixedPorts(int firstPort) {
    nextPort = firstPort;
    isFixed = true;
  }

  /** Returns the first of {@code portCount} consecutive free ports. */
  public synchronized int allocatePorts(int portCount) {
    while (true) {
      if (!isFixed && nextPort + portCount > blockEndPort) {
        reserveBlock();
      }
      int firstPort = nextPort;
      nextPort += portCount;
      if (isFixed || IntStream.range(firstPort, nextPort).allMatch(PortAllocator::isPortFree)) {
        return firstPort;
      }
    }
  }

  private void reserveBlock() {
    int firstBlockIndex = ThreadLocalRandom.current().nextInt(BLOCK_COUNT);
    for (int offset = 0; offset < BLOCK_COUNT; offset++) {
      int lockPort = FIRST_PORT + (firstBlockIndex + offset) % BLOCK_COUNT * BLOCK_SIZE;
      try {
        blockLocks.add(bindPort(lockPort));
        nextPort = lockPort + 1;
        blockEndPort = lockPort + BLOCK_SIZE;
        return;
      } catch (IOException _) {
        // Another testbed holds this block.
      }
    }
    throw new TestbedException("no free block of loopback ports from port " + FIRST_PORT);
  }

  private static boolean isPortFree(int port) {
    try (var _ = bindPort(port)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static ServerSocket bindPort(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }

  @Override
  public synchronized void close() {
    try {
      for (ServerSocket lock : blockLocks) {
        lock.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
