package io.crosswind.server.catalog;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.SourceConfig;
import io.crosswind.server.config.TableConfig;
import io.crosswind.server.config.ViewConfig;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Finds the sources to refresh, from the names in a query's text or from a changed table. */
final class SourceMentions {
  private SourceMentions() {}

  static boolean isUsedAsSchema(String source, String sql) {
    return Pattern.compile("(?i)\\b" + Pattern.quote(source) + "\"?\\.").matcher(sql).find();
  }

  static Set<String> findSources(ClusterConfig config, String sql) {
    StringBuilder text = new StringBuilder(sql.toLowerCase(Locale.ROOT));
    Predicate<String> isMentioned = name -> text.indexOf(name.toLowerCase(Locale.ROOT)) >= 0;
    // A view reads only the views that are listed before it.
    for (ViewConfig view : config.views().reversed()) {
      if (isMentioned.test(view.name())) {
        text.append(' ').append(view.sql().toLowerCase(Locale.ROOT));
      }
    }
    return Streams.concat(
            config.sources().stream().map(SourceConfig::name).filter(isMentioned),
            // Any name may be that of a new table.
            config.allTables().stream().flatMap(entry -> entry.members().stream()),
            config.tables().stream()
                .filter(table -> isMentioned.test(table.name()))
                .flatMap(table -> table.partitions().stream())
                .map(TableConfig.Partition::source))
        .collect(Collectors.toSet());
  }

  /** Returns the other sources of those {@code tables} that have a partition at {@code source}. */
  static Set<String> findSharingSources(
      ClusterConfig config, String source, Set<TableName> tables) {
    Set<String> related = new HashSet<>();
    for (TableConfig table : config.tables()) {
      List<String> sources = Lists.transform(table.partitions(), TableConfig.Partition::source);
      if (tables.contains(new TableName("public", table.name())) && sources.contains(source)) {
        related.addAll(sources);
      }
    }
    Set<TableName> listedNames =
        config.tables().stream().map(CatalogInputs::qualifyName).collect(Collectors.toSet());
    if (tables.stream()
        .anyMatch(name -> name.schema().equals("public") && !listedNames.contains(name))) {
      config.allTables().stream()
          .filter(entry -> entry.members().contains(source))
          .forEach(entry -> related.addAll(entry.members()));
    }
    related.remove(source);
    return related;
  }
}
