package io.crosswind.server.exchange;

import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.RandomAccess;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts between the containers that records may have and lists of their items. */
final class Containers {
  private static final Set<Class<?>> TYPES =
      Set.of(List.class, Collection.class, Set.class, Map.class, Optional.class);

  private Containers() {}

  static boolean isContainer(Class<?> type) {
    return TYPES.contains(type) || (type.isArray() && type != byte[].class);
  }

  /** A map's items are its entries. */
  static List<?> listItems(Object container) {
    return switch (container) {
      case List<?> items when items instanceof RandomAccess -> items;
      case Collection<?> items -> new ArrayList<>(items);
      case Map<?, ?> map -> new ArrayList<>(map.entrySet());
      case Optional<?> optional -> optional.stream().toList();
      default ->
          IntStream.range(0, Array.getLength(container))
              .mapToObj(index -> Array.get(container, index))
              .toList();
    };
  }

  /** Sets and maps keep the order of {@code items}. */
  static Object buildContainer(Class<?> type, List<@Nullable Object> items) {
    if (type == List.class) {
      return items;
    }
    if (type == Set.class) {
      return new LinkedHashSet<>(items);
    }
    if (type == Optional.class) {
      return items.stream().findFirst();
    }
    if (type == Map.class) {
      Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
      for (Object item : items) {
        var entry = (Map.Entry<?, ?>) Objects.requireNonNull(item);
        map.put(entry.getKey(), entry.getValue());
      }
      return map;
    }
    if (!type.isArray()) {
      return items;
    }
    Object array = Array.newInstance(type.getComponentType(), items.size());
    for (int index = 0; index < items.size(); index++) {
      Array.set(array, index, items.get(index));
    }
    return array;
  }
}
