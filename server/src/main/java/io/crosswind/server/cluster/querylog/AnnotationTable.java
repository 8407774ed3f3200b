package io.crosswind.server.cluster.querylog;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What only a few queries have: sharing, and earlier attempts. Not thread-safe. */
final class AnnotationTable {
  record Annotation(String id, boolean isShared, List<String> earlierNodes) {}

  private final Map<String, Annotation> annotations = new TreeMap<>();

  Annotation getAnnotation(String id) {
    return annotations.getOrDefault(id, new Annotation(id, false, List.of()));
  }

  void putAnnotation(Annotation annotation) {
    annotations.put(annotation.id(), annotation);
  }

  void setShared(String id, boolean isShared) {
    putAnnotation(new Annotation(id, isShared, getAnnotation(id).earlierNodes()));
  }

  void addEarlierNode(String id, String node) {
    Annotation last = getAnnotation(id);
    putAnnotation(
        new Annotation(
            id,
            last.isShared(),
            Stream.concat(last.earlierNodes().stream(), Stream.of(node)).toList()));
  }

  List<Annotation> listAnnotations() {
    return List.copyOf(annotations.values());
  }

  void retainQueries(Predicate<String> isRetained) {
    annotations.keySet().removeIf(isRetained.negate());
  }
}
