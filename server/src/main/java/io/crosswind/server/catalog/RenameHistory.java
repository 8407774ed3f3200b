package io.crosswind.server.catalog;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.source.SourceSchema;
import io.crosswind.server.source.SourceSchema.AbsentTable;
import io.crosswind.server.source.SourceSchema.ColumnRename;
import io.crosswind.server.source.SourceSchema.TableOid;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Carries the former names of tables and columns from import to import, because a policy must not
 * lose its rows to a migration that uses their name again.
 */
final class RenameHistory {
  private RenameHistory() {}

  static SourceSchema recordRenames(SourceSchema recorded, SourceSchema imported) {
    SourceSchema previous = OidTranslator.translateOids(recorded, imported);
    Map<TableName, SourceTable> tables = Maps.uniqueIndex(imported.tables(), SourceTable::name);
    var finder = new PossibleRenames(previous, imported);
    List<TableOid> ids = new ArrayList<>();
    for (TableOid id : compareImports(previous, imported).tableOids()) {
      AbsentTable returned = finder.findReturnedTable(id).orElse(null);
      SourceTable table = tables.get(id.name());
      ids.add(
          returned == null || table == null
              ? id
              : restoreHistory(returned, imported.withTables(List.of(table)), id));
    }
    return imported.withHistory(
        ids, finder.createHistory().withSystemId(imported.nameHistory().systemId()));
  }

  /** Compares the only table of {@code imported} with its state before its absence. */
  private static TableOid restoreHistory(AbsentTable absent, SourceSchema imported, TableOid id) {
    String source = imported.tables().getFirst().source();
    var table =
        new SourceTable(
            source,
            absent.id().name(),
            absent.columns(),
            List.of(),
            List.of(),
            true,
            0,
            0,
            Map.of());
    TableOid restored =
        compareImports(
                imported.withTables(List.of(table)).withTableOids(List.of(absent.id())),
                imported.withTableOids(List.of(id)))
            .tableOids()
            .getFirst();
    return mergeRenames(restored, List.of(restored, id));
  }

  private static SourceSchema compareImports(SourceSchema previous, SourceSchema imported) {
    Map<Long, TableOid> previousIds = new HashMap<>();
    previous.tableOids().forEach(id -> previousIds.put(id.oid(), id));
    Map<TableName, SourceTable> previousTables =
        Maps.uniqueIndex(previous.tables(), SourceTable::name);
    Map<TableName, SourceTable> tables = Maps.uniqueIndex(imported.tables(), SourceTable::name);
    Map<TableName, TableOid> previousIdsByName =
        Maps.uniqueIndex(previous.tableOids(), TableOid::name);
    return imported.withTableOids(
        NameReuses.recordFormerColumns(previous, imported).stream()
            .map(id -> {
              TableOid previousId = previousIds.get(id.oid());
              TableOid namesake = previousIdsByName.get(id.name());
              List<String> columnNames = listColumnNames(id, tables);
              // A dump and restore renames nothing, but changes OIDs and column numbers.
              if (namesake != null
                  && listColumnNames(namesake, previousTables).equals(columnNames)) {
                boolean mayBeRenamed =
                    previousId != null
                        && listColumnNames(previousId, previousTables).equals(columnNames);
                return mergeRenames(
                    id, mayBeRenamed ? List.of(namesake, previousId) : List.of(namesake));
              }
              TableOid recorded =
                  previousId == null
                      ? id
                      : recordRenames(
                          previousId,
                          mapColumns(previousId, previousTables),
                          id,
                          mapColumns(id, tables));
              return namesake == null || namesake.oid() == id.oid()
                  ? recorded
                  : inheritRenames(
                      recorded, columnNames, namesake, listColumnNames(namesake, previousTables));
            })
            .toList());
  }

  /**
   * A rebuild or a move to another server may also change a table's columns. A table that lacks
   * half of its namesake's columns is unrelated, and has had none of its names.
   */
  private static TableOid inheritRenames(
      TableOid current, List<String> columnNames, TableOid namesake, List<String> namesakeColumns) {
    boolean isRelated =
        2 * namesakeColumns.stream().filter(columnNames::contains).count() > namesakeColumns.size();
    return mergeRenames(
        current,
        List.of(
            current,
            isRelated ? namesake : namesake.withRenames(List.of(), namesake.columnRenames())));
  }

  /** Returns {@code current} with the history of each table that it may have been. */
  private static TableOid mergeRenames(TableOid current, List<TableOid> candidates) {
    return current.withRenames(
        candidates.stream()
            .flatMap(each -> Stream.concat(each.formerNames().stream(), Stream.of(each.name())))
            .filter(name -> !name.equals(current.name()))
            .distinct()
            .toList(),
        candidates.stream().flatMap(each -> each.columnRenames().stream()).distinct().toList());
  }

  private static List<String> listColumnNames(TableOid id, Map<TableName, SourceTable> tables) {
    SourceTable table = tables.get(id.name());
    return table == null ? List.of() : table.columns().stream().map(Column::name).toList();
  }

  private static TableOid recordRenames(
      TableOid previous,
      Map<Integer, Column> previousColumns,
      TableOid current,
      Map<Integer, Column> columns) {

    // After a dump and restore, the OID can be that of an unrelated table.
    if (!previous.name().equals(current.name())
        && !previousColumns.isEmpty()
        && Collections.disjoint(previousColumns.entrySet(), columns.entrySet())) {
      return current;
    }
    Set<TableName> formerNames = new LinkedHashSet<>(previous.formerNames());
    formerNames.add(previous.name());
    formerNames.remove(current.name());
    Set<ColumnRename> renames = new LinkedHashSet<>();
    Map<String, String> newNames = new HashMap<>();
    previousColumns.forEach((number, previousColumn) -> {
      Column column = columns.get(number);
      if (column != null) {
        newNames.put(previousColumn.name(), column.name());
        renames.add(new ColumnRename(previousColumn.name(), column.name()));
      }
    });
    previous
        .columnRenames()
        .forEach(rename ->
            renames.add(
                new ColumnRename(
                    rename.formerName(), newNames.getOrDefault(rename.name(), rename.name()))));
    renames.removeIf(rename -> rename.formerName().equals(rename.name()));
    return current.withRenames(List.copyOf(formerNames), List.copyOf(renames));
  }

  /** Returns the columns by their numbers; empty if those are unknown. */
  private static Map<Integer, Column> mapColumns(TableOid id, Map<TableName, SourceTable> tables) {
    SourceTable table = tables.get(id.name());
    Map<Integer, Column> columns = new LinkedHashMap<>();
    if (table != null && table.columns().size() == id.columnNumbers().size()) {
      Streams.forEachPair(id.columnNumbers().stream(), table.columns().stream(), columns::put);
    }
    return columns;
  }
}
