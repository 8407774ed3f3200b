package io.crosswind.server.exchange;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollChannelOption;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** One established connection of a link. Its index decides what it carries. */
final class LinkConnection {
  static final int CONTROL = 0;

  /** Second copies of control messages, while the link loses packets. */
  static final int CONTROL_COPY = 1;

  /** Bulk messages of a few packets, which must not wait behind large transfers. */
  static final int SMALL = 2;

  static final int SMALL_COPY = 3;
  static final int FIRST_BULK = 4;

  /** The second bulk connection, which also carries the copies of urgent bulk messages. */
  static final int BULK_COPY = FIRST_BULK + 1;

  static final int COUNT = 16;

  private static final int FIRST_WARMUP_BYTE_COUNT = 16 << 10;
  private static final int LAST_WARMUP_BYTE_COUNT = 256 << 10;

  private static final long MAX_BURST_RTT_COUNT = 3;

  private static final long FLUSH_DELAY_MILLIS = 30;
  private static final long RESTART_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Over {@link #RESTART_INTERVAL_NANOS}, this is 1 Mbit/s. */
  private static final long MAX_QUIET_BYTE_COUNT = 500_000;

  private final Channel channel;
  private long restartNanos = System.nanoTime();
  private long restartAckedByteCount;
  private boolean isFlushScheduled;

  /** Whether everything written had been acknowledged at the last poll. */
  private boolean isQuiescent;

  private long burstNanos;
  private int warmupByteCount = FIRST_WARMUP_BYTE_COUNT;
  private final boolean usesBbr;
  private TcpSocket.Statistics statistics = TcpSocket.Statistics.ZERO;

  LinkConnection(Channel channel) {
    this.channel = channel;
    usesBbr = TcpSocket.selectBbr(channel);
  }

  static boolean isControl(int connectionIndex) {
    return connectionIndex < SMALL;
  }

  boolean usesBbr() {
    return usesBbr;
  }

  void setUnacknowledgedTimeout(int timeoutMillis) {
    if (channel.isActive()) {
      channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, timeoutMillis);
    }
  }

  void restartRateSearch() {
    if (usesBbr && channel.isActive() && TcpSocket.hasFullWindow(channel)) {
      TcpSocket.restartBbr(channel);
      restartNanos = System.nanoTime();
      restartAckedByteCount = statistics.ackedByteCount();
    }
  }

  /**
   * Every 10 s BBR limits a connection to 4 packets in flight for 200 ms and a round trip, which
   * delays the fifth message by that round trip. A restart resets the timer. A connection that is
   * busy enough to build a queue keeps its state. See journal/exchange-transport.md.
   */
  void postponeRttProbe() {
    if (System.nanoTime() - restartNanos < RESTART_INTERVAL_NANOS) {
      return;
    }
    if (statistics.ackedByteCount() - restartAckedByteCount < MAX_QUIET_BYTE_COUNT) {
      restartRateSearch();
    } else {
      restartNanos = System.nanoTime();
      restartAckedByteCount = statistics.ackedByteCount();
    }
  }

  /** Returns whether the connection's send queue is short. */
  boolean isWritable() {
    return channel.isWritable();
  }

  void writeFrame(Frame frame) {
    var _ = channel.writeAndFlush(encodeFrame(frame), channel.voidPromise());
  }

  /** Sends {@code frame} with the next other one, or at the next flush. */
  void queueFrame(Frame frame) {
    var _ = channel.write(encodeFrame(frame), channel.voidPromise());
  }

  /** Sends the queued frames within {@link #FLUSH_DELAY_MILLIS}. */
  void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      var _ =
          channel
              .eventLoop()
              .schedule(this::flushQueuedFrames, FLUSH_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void flushQueuedFrames() {
    isFlushScheduled = false;
    channel.flush();
  }

  private ByteBuf encodeFrame(Frame frame) {
    isQuiescent = false;
    byte[] bytes = RecordCodec.encodeValue(Frame.class, frame);
    ByteBuf buffer = channel.alloc().directBuffer(Integer.BYTES + bytes.length);
    return buffer.writeInt(bytes.length).writeBytes(bytes);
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
    if (!isQuiescent) {
      statistics = TcpSocket.readStatistics(channel);
      isQuiescent = statistics.isDrained();
    }
    return new TcpSocket.Statistics(
        Math.max(0, statistics.dataSegmentCount() - previous.dataSegmentCount()),
        Math.max(0, statistics.retransmittedSegmentCount() - previous.retransmittedSegmentCount()),
        statistics.ackedByteCount() - previous.ackedByteCount(),
        Math.max(0, statistics.wireByteCount() - previous.wireByteCount()),
        statistics.congestionWindowByteCount(),
        statistics.pacingBytesPerSecond(),
        statistics.isDrained());
  }

  void close() {
    var _ = channel.close();
  }
}
