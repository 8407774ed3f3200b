package io.crosswind.server.migration;

import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.QueryClock;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.SnapshotReport;
import io.crosswind.server.query.StageReport;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The source views whose definitions replace their names in a report's stages; see {@link
 * QueryClock}.
 *
 * @param definitions those of the catalog that occur outside any other one
 * @param hasUnknownView whether a stage has a definition that the catalog no longer has
 */
record InlinedViews(List<String> definitions, boolean hasUnknownView) {
  private static final Pattern BOUND_INSTANT =
      Pattern.compile("(?<=CAST\\(')[^']++(?=' AS pg_catalog\\.timestamptz\\))");

  /** A subquery as only PostgreSQL's deparser starts it, or quoted text. */
  private static final Pattern DEPARSED_QUERY =
      Pattern.compile("\\(\\s++(SELECT|WITH|VALUES)\\b|'[^']*+'|\"[^\"]*+\"");

  static InlinedViews findViews(QueryReport report, String server, Catalog catalog) {
    String stageSql =
        report.stages().stream()
            .filter(stage -> stage.site().equals(server))
            .map(StageReport::sql)
            .collect(Collectors.joining("\n"));
    String remainingSql = BOUND_INSTANT.matcher(stageSql).replaceAll(Instant.EPOCH.toString());
    List<String> definitions = new ArrayList<>();
    for (String definition : listDefinitions(report, server, catalog)) {
      String subquery = "(" + QueryClock.of(Instant.EPOCH).bindDefinition(definition) + ")";
      if (remainingSql.contains(subquery)) {
        definitions.add(definition);
        remainingSql = remainingSql.replace(subquery, "");
      }
    }
    return new InlinedViews(
        definitions,
        DEPARSED_QUERY.matcher(remainingSql).results().anyMatch(match -> match.group(1) != null));
  }

  /** Returns the longest first, because a definition contains those of its inner views. */
  private static List<String> listDefinitions(QueryReport report, String server, Catalog catalog) {
    List<String> sources =
        report.snapshots().stream()
            .filter(snapshot -> snapshot.server().equals(server))
            .map(SnapshotReport::source)
            .toList();
    return catalog.tables().values().stream()
        .flatMap(table ->
            Stream.concat(
                table.partitions().stream().map(LogicalTable.Partition::table),
                table.copies().stream()))
        .filter(table -> sources.contains(table.source()))
        .flatMap(table -> Stream.ofNullable(table.traits().clockDefinition()))
        .distinct()
        .sorted(Comparator.comparingInt(String::length).reversed())
        .toList();
  }
}
