package io.crosswind.server.config;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.yaml.snakeyaml.DumperOptions.FlowStyle;
import org.yaml.snakeyaml.DumperOptions.ScalarStyle;
import org.yaml.snakeyaml.nodes.CollectionNode;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;

/**
 * One reading of the configuration file. Most prefixes of a YAML file are valid, so a copy that has
 * stalled or was cut off would otherwise drop partitions, limits or a view's filter.
 */
public record ConfigFile(Path path, String text, YamlValue root) {
  private static final String BEGIN_MARKER = "# BEGIN crosswind";
  private static final String END_MARKER = "# END crosswind";
  private static final List<String> IDENTITY_KEYS = List.of("id", "name", "source");

  /** Encloses {@code yaml}, which ends with a line break, in the markers. */
  public static String addMarkers(String yaml) {
    return BEGIN_MARKER + "\n" + yaml + END_MARKER + "\n";
  }

  /** Throws {@link ConfigException} if the file has the begin marker and lacks the end marker. */
  static ConfigFile readFile(Path path) {
    String text = YamlValue.readText(path);
    List<String> lines = text.lines().map(String::strip).toList();
    if (lines.contains(BEGIN_MARKER) && !lines.contains(END_MARKER)) {
      throw new ConfigException(
          "%s:%d: the file is incomplete: it has the line \"%s\" but not the line \"%s\""
              .formatted(path, lines.size(), BEGIN_MARKER, END_MARKER));
    }
    return new ConfigFile(path, text, YamlValue.parseText(path, text));
  }

  /**
   * Throws {@link ConfigException} if this file does not end with the end marker, and lacks
   * something with which {@code applied} ends, or ends within a new line.
   */
  void checkEnding(ConfigFile applied) {
    if (text.stripTrailing().endsWith(END_MARKER)) {
      return;
    }
    String lastLine = text.substring(text.lastIndexOf('\n') + 1);
    if (!lastLine.isEmpty()
        && !applied.text.endsWith("\n" + lastLine)
        && !endsWithDelimiter(root.getNode())) {
      throw new ConfigException(
          "%s: the file may be incomplete, because its last line is new and has no line break; if that is intended, add one"
              .formatted(path));
    }
    if (mayBeTruncated(root.getNode(), applied.root.getNode())) {
      throw new ConfigException(
          "%s: the file may be incomplete, because it lacks the end of the applied file; if that is intended, add the first line \"%s\" and the last line \"%s\""
              .formatted(path, BEGIN_MARKER, END_MARKER));
    }
  }

  /** Returns whether the last value in {@code node} ends with a bracket, a brace or a quote. */
  private static boolean endsWithDelimiter(Node node) {
    return switch (node) {
      case CollectionNode<?> collection when collection.getFlowStyle() == FlowStyle.FLOW -> true;
      case MappingNode mapping -> endsWithDelimiter(mapping.getValue().getLast().getValueNode());
      case SequenceNode sequence -> endsWithDelimiter(sequence.getValue().getLast());
      case ScalarNode scalar ->
          scalar.getScalarStyle() == ScalarStyle.SINGLE_QUOTED
              || scalar.getScalarStyle() == ScalarStyle.DOUBLE_QUOTED;
      default -> false;
    };
  }

  /** {@code node} extends to the end of this file, and {@code applied} is its earlier version. */
  private boolean mayBeTruncated(Node node, Node applied) {
    if (node instanceof CollectionNode<?> collection
        && collection.getFlowStyle() == FlowStyle.FLOW) {
      return false;
    }
    if (node instanceof ScalarNode scalar && applied instanceof ScalarNode appliedScalar) {
      String value = scalar.getValue().strip();
      String appliedValue = appliedScalar.getValue().strip();
      return !value.equals(appliedValue)
          && (!text.endsWith("\n")
              || appliedValue.startsWith(value + " ")
              || value.lines().count() < appliedValue.lines().count());
    }
    SequencedMap<String, Node> children = mapChildren(node);
    SequencedMap<String, Node> appliedChildren = mapChildren(applied);
    if (appliedChildren.isEmpty()) {
      return false;
    }
    if (!children.containsKey(appliedChildren.sequencedKeySet().getLast())) {
      return true;
    }
    Node appliedChild = appliedChildren.get(children.sequencedKeySet().getLast());
    return appliedChild != null
        && mayBeTruncated(children.sequencedValues().getLast(), appliedChild);
  }

  /** Returns a mapping's values by key, and a list's items by their name or text. */
  private static SequencedMap<String, Node> mapChildren(Node node) {
    SequencedMap<String, Node> children = new LinkedHashMap<>();
    if (node instanceof MappingNode mapping) {
      mapping
          .getValue()
          .forEach(entry -> children.put(getIdentity(entry.getKeyNode()), entry.getValueNode()));
    } else if (node instanceof SequenceNode sequence) {
      sequence.getValue().forEach(item -> children.put(getIdentity(item), item));
    }
    return children;
  }

  private static String getIdentity(Node node) {
    if (node instanceof ScalarNode scalar) {
      return scalar.getValue();
    }
    Map<String, Node> children = mapChildren(node);
    return IDENTITY_KEYS.stream()
        .flatMap(key -> Stream.ofNullable(children.get(key)))
        .findFirst()
        .map(ConfigFile::getIdentity)
        .orElse("");
  }
}
