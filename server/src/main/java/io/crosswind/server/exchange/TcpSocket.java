package io.crosswind.server.exchange;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.Channel;
import io.netty.channel.unix.UnixChannel;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** The Linux socket options that Netty does not expose. */
final class TcpSocket {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;
  private static final int TCP_CONGESTION = 13;
  private static final int TCP_INFO_BYTE_COUNT = 232;
  private static final int HEADER_BYTE_COUNT = 52;
  private static final byte CONGESTION_STATE_OPEN = 0;
  private static final int PROBE_RTT_SEGMENT_COUNT = 4;
  private static final MethodHandle GETSOCKOPT = linkFunction("getsockopt", ADDRESS);
  private static final MethodHandle SETSOCKOPT = linkFunction("setsockopt", JAVA_INT);

  /** Totals of one connection, and its current rates. */
  record Statistics(
      long dataSegmentCount,
      long retransmittedSegmentCount,
      long ackedByteCount,
      long wireByteCount,
      long congestionWindowByteCount,
      long pacingBytesPerSecond,
      boolean isDrained) {
    static final Statistics ZERO = new Statistics(0, 0, 0, 0, 0, 0, true);
  }

  private TcpSocket() {}

  /**
   * Returns whether the kernel allowed BBR. The socket must be established, because a route's
   * {@code congctl} overrides an earlier choice.
   */
  static boolean selectBbr(Channel channel) {
    try (Arena arena = Arena.ofConfined()) {
      return invoke(SETSOCKOPT, channel, TCP_CONGESTION, arena.allocateFrom("bbr"), 3) == 0;
    }
  }

  /**
   * Makes BBR forget its rate estimate and start again from its congestion window. Selecting the
   * current algorithm has no effect, so Reno, which every kernel allows, is selected in between.
   */
  static void restartBbr(Channel channel) {
    try (Arena arena = Arena.ofConfined()) {
      invoke(SETSOCKOPT, channel, TCP_CONGESTION, arena.allocateFrom("reno"), 4);
    }
    var _ = selectBbr(channel);
  }

  /**
   * Returns whether the connection has its whole congestion window, which BBR shrinks while it
   * repairs a loss and while it probes the round trip. A restart would then keep the small window.
   */
  static boolean hasFullWindow(Channel channel) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment info = readInfo(channel, arena);
      return info.get(JAVA_BYTE, 1) == CONGESTION_STATE_OPEN
          && readUnsignedInt(info, 80) > PROBE_RTT_SEGMENT_COUNT;
    }
  }

  private static MemorySegment readInfo(Channel channel, Arena arena) {
    MemorySegment info = arena.allocate(TCP_INFO_BYTE_COUNT, Long.BYTES);
    invoke(GETSOCKOPT, channel, TCP_INFO, info, arena.allocateFrom(JAVA_INT, TCP_INFO_BYTE_COUNT));
    return info;
  }

  /** The offsets are those of {@code struct tcp_info} in linux/tcp.h. */
  static Statistics readStatistics(Channel channel) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment info = readInfo(channel, arena);
      long segmentByteCount = readUnsignedInt(info, 16);
      long segmentCount = readUnsignedInt(info, 136);
      return new Statistics(
          /* dataSegmentCount= */ readUnsignedInt(info, 156),
          /* retransmittedSegmentCount= */ readUnsignedInt(info, 100),
          /* ackedByteCount= */ info.get(JAVA_LONG, 120),
          /* wireByteCount= */ info.get(JAVA_LONG, 200) + segmentCount * HEADER_BYTE_COUNT,
          /* congestionWindowByteCount= */ readUnsignedInt(info, 80) * segmentByteCount,
          /* pacingBytesPerSecond= */ Math.max(0, info.get(JAVA_LONG, 104)),
          /* isDrained= */ readUnsignedInt(info, 24) == 0 && readUnsignedInt(info, 144) == 0);
    }
  }

  private static long readUnsignedInt(MemorySegment segment, int offset) {
    return Integer.toUnsignedLong(segment.get(JAVA_INT, offset));
  }

  private static int invoke(
      MethodHandle function, Channel channel, int option, MemorySegment value, Object length) {
    try {
      int descriptor = ((UnixChannel) channel).fd().intValue();
      return (int) function.invoke(descriptor, IPPROTO_TCP, option, value, length);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot access TCP option " + option, failure);
    }
  }

  private static MethodHandle linkFunction(String name, MemoryLayout lengthLayout) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, lengthLayout));
  }
}
