package io.crosswind.server.exchange;

import org.jspecify.annotations.Nullable;

/**
 * Converts between a Java value and the values of its message's fields. It is public only because
 * {@link RecordLayouts} implements it in the package of each record.
 */
public interface MessageLayout {
  /** Returns one element for each field. Primitives are boxed. */
  @Nullable Object[] listValues(Object message);

  @Nullable Object createMessage(@Nullable Object[] values);
}
