package io.crosswind.server.local.querytree;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Limits the analyzed tree that the current thread loads. The size of a tree cannot be told from
 * the query's text, and translating it takes several times its length in heap.
 */
public final class TreeSizeLimit {
  /** The limit unless {@link #tryRunWithin} sets a lower one. */
  private static final long MAX_BYTE_COUNT =
      Math.min(Runtime.getRuntime().maxMemory() / 16, 120 << 20);

  private static final ScopedValue<Long> CURRENT_BYTE_COUNT = ScopedValue.newInstance();

  private static final class ExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private TreeSizeLimit() {}

  /** Returns empty if {@code analysis} meets a tree of more than {@code maxByteCount} bytes. */
  public static <T> Optional<T> tryRunWithin(long maxByteCount, Supplier<T> analysis) {
    try {
      return Optional.of(ScopedValue.where(CURRENT_BYTE_COUNT, maxByteCount).call(analysis::get));
    } catch (ExceededException _) {
      return Optional.empty();
    }
  }

  static long getMaxByteCount() {
    return CURRENT_BYTE_COUNT.orElse(MAX_BYTE_COUNT);
  }

  static RuntimeException createError() {
    return CURRENT_BYTE_COUNT.isBound()
        ? new ExceededException()
        : new QueryException(
            SqlState.STATEMENT_TOO_COMPLEX,
            "the analyzed query exceeds this node's limit of %d MB; pass long lists as arrays or temporary tables"
                .formatted(MAX_BYTE_COUNT >> 20));
  }
}
