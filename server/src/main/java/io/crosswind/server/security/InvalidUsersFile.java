package io.crosswind.server.security;

import io.crosswind.server.config.ConfigException;
import io.crosswind.server.config.YamlValue;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Reads what an invalid users file still allows, so that an error does not delay a revocation. */
final class InvalidUsersFile {
  /** Matches before each top-level key and each entry of a list of users, groups or removals. */
  private static final Pattern BLOCK_START =
      Pattern.compile(
          "(?m)^(?=(version|groups|users|removed|known_names|uncounted_removals):"
              + "| *- +(\\{|name\\b))");

  private InvalidUsersFile() {}

  /**
   * Returns the readable entries of {@code text}; empty if it has none. Of an entry with a YAML
   * syntax error, only the lines that {@code validText} has too are read.
   */
  static Optional<List<AccountLimit>> readLimits(
      Path file, String text, String validText, Set<String> sourceNames) {
    Set<String> validLines = validText.lines().collect(Collectors.toSet());
    Supplier<String> repairedText =
        () ->
            BLOCK_START
                .splitAsStream(text)
                .map(block -> repairBlock(file, block, validLines))
                .collect(Collectors.joining());
    return tryRead(() -> YamlValue.parseText(file, text))
        .or(() -> tryRead(() -> YamlValue.parseText(file, repairedText.get())))
        .map(root -> readEntries(root, sourceNames))
        .filter(limits -> !limits.isEmpty());
  }

  /** Returns the readable lines of {@code block}, without the indentation of its first line. */
  private static String repairBlock(Path file, String block, Set<String> validLines) {
    String firstLine = block.lines().findFirst().orElse("");
    String readableText = block;
    if (tryRead(() -> YamlValue.parseText(file, block)).isEmpty()) {
      readableText =
          validLines.contains(firstLine)
              ? block.lines().filter(validLines::contains).collect(Collectors.joining("\n"))
              : "";
    }
    return readableText.indent(firstLine.stripLeading().length() - firstLine.length());
  }

  private static List<AccountLimit> readEntries(YamlValue root, Set<String> sourceNames) {
    Map<String, List<Grant>> groups = readNamedItems(root, "groups", InvalidUsersFile::readGrants);
    Map<String, String> accountIds =
        readNamedItems(root, "removed", entry -> entry.getValue("count").asString());
    return readItems(
        root,
        "users",
        entry -> {
          String name = entry.getValue("name").asString();
          List<Grant> grants = new ArrayList<>(readGrants(entry));
          List<String> groupNames = readItems(entry, "groups", YamlValue::asString);
          groupNames.forEach(group -> grants.addAll(groups.getOrDefault(group, List.of())));
          User user =
              entry
                  .getValue("name")
                  .parseWith(_ ->
                      new User(
                          name,
                          tryRead(() -> entry.getValue("admin").asBoolean()).orElse(false),
                          grants.stream().map(grant -> grant.resolveSchema(sourceNames)).toList(),
                          groupNames,
                          accountIds.getOrDefault(name, "")));
          return tryRead(() -> entry.getValue("password").parseWith(ScramVerifier::parse))
              .map(verifier -> AccountLimit.fromAccount(new Account(user, verifier)))
              .orElseGet(() -> new AccountLimit(user, null));
        });
  }

  private static List<Grant> readGrants(YamlValue entry) {
    return readItems(entry, "grants", grant -> grant.parseWith(Grant::parse));
  }

  private static <T> Map<String, T> readNamedItems(
      YamlValue root, String key, Function<YamlValue, T> reader) {
    Map<String, T> values = new HashMap<>();
    readItems(root, key, entry -> Map.entry(entry.getValue("name").asString(), reader.apply(entry)))
        .forEach(entry -> values.put(entry.getKey(), entry.getValue()));
    return values;
  }

  /** Omits the items that {@code reader} rejects. */
  private static <T> List<T> readItems(
      YamlValue parent, String key, Function<YamlValue, T> reader) {
    return tryRead(() -> parent.listItems(key)).orElse(List.of()).stream()
        .flatMap(item -> tryRead(() -> reader.apply(item)).stream())
        .toList();
  }

  private static <T> Optional<T> tryRead(Supplier<T> reader) {
    try {
      return Optional.of(reader.get());
    } catch (ConfigException _) {
      return Optional.empty();
    }
  }
}
