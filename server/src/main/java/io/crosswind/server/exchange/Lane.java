package io.crosswind.server.exchange;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** One established connection of a link. Its index decides what it carries. */
final class Lane {
  static final int CONTROL = 0;

  /** Second copies of control messages, while the link loses packets. */
  static final int CONTROL_COPY = 1;

  /** Bulk messages of a few packets, which must not wait behind large transfers. */
  static final int SMALL = 2;

  static final int SMALL_COPY = 3;
  static final int FIRST_BULK = 4;
  static final int COUNT = 16;

  private static final int FIRST_WARMUP_BYTE_COUNT = 16 << 10;
  private static final int LAST_WARMUP_BYTE_COUNT = 256 << 10;

  private static final long MAX_BURST_RTT_COUNT = 3;

  private final Channel channel;
  private long burstNanos;
  private int warmupByteCount = FIRST_WARMUP_BYTE_COUNT;
  private final boolean usesBbr;
  private TcpSocket.Statistics statistics = TcpSocket.Statistics.ZERO;

  Lane(Channel channel) {
    this.channel = channel;
    usesBbr = TcpSocket.selectBbr(channel);
  }

  static boolean isControl(int laneIndex) {
    return laneIndex < SMALL;
  }

  boolean usesBbr() {
    return usesBbr;
  }

  void restartRateSearch() {
    if (usesBbr && channel.isActive()) {
      TcpSocket.restartBbr(channel);
    }
  }

  /** Returns whether the connection's send queue is short. */
  boolean isWritable() {
    return channel.isWritable();
  }

  void writeFrame(Frame frame) {
    byte[] bytes = RecordCodec.encodeValue(Frame.class, frame);
    ByteBuf buffer = channel.alloc().directBuffer(Integer.BYTES + bytes.length);
    var _ =
        channel.writeAndFlush(
            buffer.writeInt(bytes.length).writeBytes(bytes), channel.voidPromise());
  }

  /**
   * Sends the next of a few doubling bursts, once the previous one is acknowledged. BBR paces a
   * connection by the highest rate that it has seen, so without them one that carries only small
   * messages would delay the first burst of queries by several round trips. See
   * journal/exchange-transport.md.
   */
  void continueWarmup(int rttMillis) {
    if (!usesBbr || warmupByteCount > LAST_WARMUP_BYTE_COUNT) {
      return;
    }
    if (statistics.ackedByteCount() >= warmupByteCount - FIRST_WARMUP_BYTE_COUNT) {
      burstNanos = System.nanoTime();
      for (int offset = 0; offset < warmupByteCount; offset += FIRST_WARMUP_BYTE_COUNT) {
        byte[] bytes = new byte[FIRST_WARMUP_BYTE_COUNT];
        ThreadLocalRandom.current().nextBytes(bytes);
        writeFrame(new Frame.Padding(bytes));
      }
      warmupByteCount *= 2;
    } else if (System.nanoTime() - burstNanos
        > TimeUnit.MILLISECONDS.toNanos(MAX_BURST_RTT_COUNT * rttMillis)) {
      // The link is slow, and a larger burst would delay real messages.
      warmupByteCount = Integer.MAX_VALUE;
    }
  }

  /** Returns the increase of the totals since the last call, with the current rates. */
  TcpSocket.Statistics pollStatistics() {
    if (!channel.isActive()) {
      return TcpSocket.Statistics.ZERO;
    }
    TcpSocket.Statistics previous = statistics;
    statistics = TcpSocket.readStatistics(channel);
    return new TcpSocket.Statistics(
        Math.max(0, statistics.dataSegmentCount() - previous.dataSegmentCount()),
        Math.max(0, statistics.retransmittedSegmentCount() - previous.retransmittedSegmentCount()),
        statistics.ackedByteCount() - previous.ackedByteCount(),
        Math.max(0, statistics.wireByteCount() - previous.wireByteCount()),
        statistics.congestionWindowByteCount(),
        statistics.pacingBytesPerSecond());
  }

  void close() {
    var _ = channel.close();
  }
}
