package io.crosswind.testbed.wan;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import io.crosswind.testbed.process.TestbedException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * The Linux system calls that the JDK does not offer. On x86-64 and AArch64 all their arguments
 * travel in 64-bit registers, so one signature serves all, and a call allocates nothing.
 */
final class Libc {
  private static final long CLONE_NEWNET = 0x40000000;
  private static final long O_RDWR_NONBLOCK_CLOEXEC = 0x2 | 0x800 | 0x80000;
  private static final long TUNSETIFF = 0x400454ca;
  private static final short IFF_TUN_NO_PI = 0x1 | 0x1000;
  private static final int IFREQ_BYTES = 40;
  private static final int IFREQ_FLAGS_OFFSET = 16;
  private static final long PR_SET_TIMERSLACK = 29;
  private static final long PRIO_PROCESS = 0;
  private static final long HIGHEST_PRIORITY = -20;

  private static final MethodHandle READ = linkFunction("read");
  private static final MethodHandle WRITE = linkFunction("write");
  private static final MethodHandle PPOLL = linkFunction("ppoll");
  private static final MethodHandle OPEN = linkFunction("open");
  private static final MethodHandle IOCTL = linkFunction("ioctl");
  private static final MethodHandle UNSHARE = linkFunction("unshare");
  private static final MethodHandle MALLOC = linkFunction("malloc");
  private static final MethodHandle PRCTL = linkFunction("prctl");
  private static final MethodHandle SETPRIORITY = linkFunction("setpriority");

  private Libc() {}

  /** Returns the packet's length, or -1 if none is ready. */
  static int readPacket(int descriptor, MemorySegment buffer) {
    return (int) call(READ, descriptor, buffer.address(), buffer.byteSize(), 0);
  }

  /** A failed write drops the packet, as a network may. */
  static void writePacket(int descriptor, long address, int length) {
    var _ = call(WRITE, descriptor, address, length, 0);
  }

  static void pollDescriptors(MemorySegment pollEntries, int entryCount, MemorySegment timeout) {
    var _ = call(PPOLL, pollEntries.address(), entryCount, timeout.address(), 0);
  }

  /** Moves the calling thread, and only it, into a new network namespace. */
  static void enterNewNetworkNamespace() {
    checkResult(call(UNSHARE, CLONE_NEWNET, 0, 0, 0), "unshare(CLONE_NEWNET)");
  }

  /** Creates a TUN device in the calling thread's namespace and returns its file descriptor. */
  static int openTunDevice(String deviceName) {
    try (var arena = Arena.ofConfined()) {
      long pathAddress = arena.allocateFrom("/dev/net/tun").address();
      int descriptor =
          checkResult(call(OPEN, pathAddress, O_RDWR_NONBLOCK_CLOEXEC, 0, 0), "open(/dev/net/tun)");
      MemorySegment request = arena.allocate(IFREQ_BYTES, JAVA_INT.byteAlignment());
      request.setString(0, deviceName);
      request.set(JAVA_SHORT, IFREQ_FLAGS_OFFSET, IFF_TUN_NO_PI);
      checkResult(call(IOCTL, descriptor, TUNSETIFF, request.address(), 0), "ioctl(TUNSETIFF)");
      return descriptor;
    }
  }

  /** Allocates memory that is never freed. Unlike an arena's, its pages are mapped on first use. */
  static MemorySegment allocateUninitialized(long byteCount) {
    return MemorySegment.ofAddress(call(MALLOC, byteCount, 0, 0, 0)).reinterpret(byteCount);
  }

  /** Makes the calling thread's timers exact and, given root privileges, raises its priority. */
  static void prioritizeCurrentThread() {
    var _ = call(PRCTL, PR_SET_TIMERSLACK, 1, 0, 0);
    var _ = call(SETPRIORITY, PRIO_PROCESS, 0, HIGHEST_PRIORITY, 0);
  }

  private static int checkResult(long result, String description) {
    if ((int) result < 0) {
      throw new TestbedException(description + " failed");
    }
    return (int) result;
  }

  private static long call(
      MethodHandle function, long first, long second, long third, long fourth) {
    try {
      return (long) function.invokeExact(first, second, third, fourth);
    } catch (Throwable e) {
      throw new TestbedException("native call failed", e);
    }
  }

  private static MethodHandle linkFunction(String name) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));
  }
}
