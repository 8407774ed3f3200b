package io.crosswind.server.config;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the members of a group see of a logical table.
 *
 * @param rowFilter a SQL condition; null for every row
 * @param masks the SQL expression that replaces each column's value
 */
public record PolicyConfig(
    String table, String group, @Nullable String rowFilter, Map<String, String> masks) {
  /** {@code mayBeTable} tells whether the configuration can define a table of that name. */
  static List<PolicyConfig> parseList(
      YamlValue root, SecurityConfig security, Predicate<String> mayBeTable) {
    List<YamlValue> entries = root.listItems("policies");
    if (!entries.isEmpty() && security.usersFile() == null) {
      throw root.getValue("policies")
          .createError("requires security.users_file; without it, every user is an administrator");
    }
    return entries.stream().map(entry -> parseEntry(entry, mayBeTable)).toList();
  }

  private static PolicyConfig parseEntry(YamlValue entry, Predicate<String> mayBeTable) {
    entry.checkKeys("table", "group", "row_filter", "masks");
    String table = entry.getValue("table").asString();
    if (!mayBeTable.test(table)) {
      throw entry
          .getValue("table")
          .createError("expected the name of an entry of tables, got \"%s\"".formatted(table));
    }
    String rowFilter = null;
    Map<String, String> masks = new TreeMap<>();
    // A key without a value must not mean that nothing is hidden.
    for (Map.Entry<YamlValue, YamlValue> each : entry.asMap().entrySet()) {
      if (each.getKey().asString().equals("row_filter")) {
        rowFilter = each.getValue().asString();
      } else if (each.getKey().asString().equals("masks")) {
        each.getValue()
            .asMap()
            .forEach((column, mask) ->
                masks.put(column.asString(), mask.isNullWord() ? "NULL" : mask.asString()));
      }
    }
    return new PolicyConfig(table, entry.getValue("group").asString(), rowFilter, masks);
  }
}
