package io.crosswind.server.config;

import com.google.common.collect.Streams;
import java.io.Reader;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.events.AliasEvent;
import org.yaml.snakeyaml.events.Event;
import org.yaml.snakeyaml.events.ScalarEvent;

/**
 * One reading of the configuration file or the users file. Most prefixes of a YAML file are valid,
 * so only marker comments around the contents prove that a copy is complete.
 *
 * @param hasMarkers whether the markers enclose every value
 */
public record ConfigFile(Path path, YamlValue root, boolean hasMarkers) {
  private static final String BEGIN_MARKER = "# BEGIN crosswind";
  private static final String END_MARKER = "# END crosswind";
  private static final Set<String> MARKERS = Set.of(BEGIN_MARKER, END_MARKER);
  private static final Set<String> IGNORED_LINES = Set.of("", "---", "...");
  private static final String REMEDY =
      "once it is complete, make \"%s\" its first line and \"%s\" its last"
          .formatted(BEGIN_MARKER, END_MARKER);

  /** Encloses {@code yaml}, which ends with a line break, in the markers. */
  public static String addMarkers(String yaml) {
    return BEGIN_MARKER + "\n" + yaml + END_MARKER + "\n";
  }

  /** Returns false for {@code text} that a copy in progress has yet to complete. */
  public static boolean containsEndMarker(String text) {
    return text.contains(END_MARKER);
  }

  /** See {@link #parseText}. */
  public static ConfigFile readFile(Path path) {
    return parseText(path, YamlValue.readText(path));
  }

  /**
   * Throws {@link ConfigException} if {@code text} has the begin marker and no end marker, or if it
   * ends inside an unquoted value.
   */
  public static ConfigFile parseText(Path path, String text) {
    List<String> lines =
        text.lines()
            .map(String::strip)
            .filter(line ->
                line.startsWith("#") ? MARKERS.contains(line) : !IGNORED_LINES.contains(line))
            .toList();
    if (lines.contains(BEGIN_MARKER) && !lines.contains(END_MARKER)) {
      throw new ConfigException(
          "%s:%d: the file is incomplete: it has the line \"%s\" but not the line \"%s\""
              .formatted(path, text.lines().count(), BEGIN_MARKER, END_MARKER));
    }
    YamlValue root = YamlValue.parseText(path, text);
    boolean hasMarkers =
        !lines.isEmpty()
            && lines.getFirst().equals(BEGIN_MARKER)
            && lines.getLast().equals(END_MARKER);
    if (!hasMarkers && endsInsideUnquotedValue(text)) {
      throw new ConfigException(
          "%s:%d: the file may be incomplete, because it ends in an unquoted value without a line break; %s"
              .formatted(path, text.lines().count(), REMEDY));
    }
    return new ConfigFile(path, root, hasMarkers);
  }

  /** Returns why a running node would not apply this file as a change. */
  public Optional<String> findMarkerProblem() {
    return hasMarkers
        ? Optional.empty()
        : Optional.of(
            "%s: a running node applies a change only if marker lines show that the file is not half copied; %s"
                .formatted(path, REMEDY));
  }

  /** Throws {@link ConfigException} unless {@link #hasMarkers}. */
  public void checkMarkers() {
    findMarkerProblem()
        .ifPresent(problem -> {
          throw new ConfigException(problem);
        });
  }

  private static boolean endsInsideUnquotedValue(String text) {
    String content = text.stripTrailing();
    if (text.substring(content.length()).matches("(?s).*[\r\n].*")) {
      return false;
    }
    int endIndex = content.codePointCount(0, content.length());
    return Streams.stream(new Yaml().parse(Reader.of(text)))
        .anyMatch(event -> isUnquotedValue(event) && event.getEndMark().getIndex() >= endIndex);
  }

  private static boolean isUnquotedValue(Event event) {
    return event instanceof AliasEvent
        || (event instanceof ScalarEvent scalar && !scalar.isSQuoted() && !scalar.isDQuoted());
  }
}
