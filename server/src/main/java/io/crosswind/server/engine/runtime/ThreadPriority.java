package io.crosswind.server.engine.runtime;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** The Linux scheduling priority, which {@link Thread#setPriority} does not change. */
final class ThreadPriority {
  @SuppressWarnings("restricted")
  private static final MethodHandle NICE =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("nice"),
              FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));

  private ThreadPriority() {}

  /** Adds {@code increment} to the nice value of the calling platform thread, and returns it. */
  static int addNiceValue(int increment) {
    try {
      return (int) NICE.invokeExact(increment);
    } catch (Throwable failure) {
      throw new IllegalStateException(
          "cannot add %d to the thread's nice value".formatted(increment), failure);
    }
  }
}
