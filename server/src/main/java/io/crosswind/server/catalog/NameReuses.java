package io.crosswind.server.catalog;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.NameReuse;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.SqlDialect;
import io.crosswind.planner.schema.TableMapping;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import io.crosswind.server.source.SourceSchema;
import io.crosswind.server.source.SourceSchema.FormerColumn;
import io.crosswind.server.source.SourceSchema.TableOid;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the names that have passed from one table or column of a source to another. See
 * journal/bugs/bug-view-reads-a-reused-name.md.
 */
final class NameReuses {
  private record StoredName(String source, TableName table) {}

  /** The renamed tables that once had a name. */
  private final ListMultimap<StoredName, TableOid> formerTables = ArrayListMultimap.create();

  private final ListMultimap<StoredName, FormerColumn> formerColumns = ArrayListMultimap.create();

  private NameReuses(Map<String, SourceSchema> schemas) {
    schemas.forEach((source, schema) -> {
      for (TableOid id : schema.tableOids()) {
        id.formerNames().forEach(name -> formerTables.put(new StoredName(source, name), id));
        formerColumns.putAll(new StoredName(source, id.name()), id.formerColumns());
      }
    });
  }

  /** Returns the tables of {@code imported}, each with the columns that it has lost so far. */
  static List<TableOid> recordFormerColumns(SourceSchema previous, SourceSchema imported) {
    Map<TableName, TableOid> previousIds = Maps.uniqueIndex(previous.tableOids(), TableOid::name);
    Map<TableName, SourceTable> previousTables =
        Maps.uniqueIndex(previous.tables(), SourceTable::name);
    Map<TableName, SourceTable> tables = Maps.uniqueIndex(imported.tables(), SourceTable::name);
    List<TableOid> ids = new ArrayList<>();
    for (TableOid id : imported.tableOids()) {
      TableOid previousId = previousIds.get(id.name());
      if (previousId == null) {
        ids.add(id);
        continue;
      }
      List<FormerColumn> previousColumns = listColumns(previousId, previousTables);
      List<FormerColumn> columns = listColumns(id, tables);
      Set<FormerColumn> lostColumns = new LinkedHashSet<>(previousId.formerColumns());
      if (previousId.oid() == id.oid()
          && !columns.isEmpty()
          && !isRenumbered(previousColumns, columns)) {
        lostColumns.addAll(previousColumns);
      }
      columns.forEach(lostColumns::remove);
      SourceTable previousTable = previousTables.get(id.name());
      SourceTable table = tables.get(id.name());
      if (imported.environment().dialect() != SqlDialect.POSTGRESQL
          && previousTable != null
          && table != null) {
        // A MySQL column has no number, so each release of a name gets a new one.
        PossibleRenames.inferReleasedNames(previousTable.columns(), table.columns())
            .forEach(
                name -> lostColumns.add(new FormerColumn(name, id.oid(), lostColumns.size() + 1)));
      }
      ids.add(id.withFormerColumns(List.copyOf(lostColumns)));
    }
    return ids;
  }

  /** A dump and restore can keep a table's OID, but only lowers the numbers of its columns. */
  private static boolean isRenumbered(List<FormerColumn> previous, List<FormerColumn> current) {
    return previous.size() == current.size()
        && IntStream.range(0, current.size())
            .allMatch(index ->
                previous.get(index).name().equals(current.get(index).name())
                    && previous.get(index).number() >= current.get(index).number());
  }

  /** Returns an empty list if the numbers are unknown. */
  private static List<FormerColumn> listColumns(TableOid id, Map<TableName, SourceTable> tables) {
    SourceTable table = tables.get(id.name());
    return table == null || table.columns().size() != id.columnNumbers().size()
        ? List.of()
        : Streams.zip(
                table.columns().stream(),
                id.columnNumbers().stream(),
                (column, number) -> new FormerColumn(column.name(), id.oid(), number))
            .toList();
  }

  /** Returns the value of {@code Catalog.nameReuses}. */
  static Map<TableName, List<NameReuse>> mapReuses(
      Map<String, SourceSchema> schemas, Collection<LogicalTable> tables) {
    var finder = new NameReuses(schemas);
    Map<TableName, List<NameReuse>> reuses = new LinkedHashMap<>();
    if (finder.formerTables.isEmpty() && finder.formerColumns.isEmpty()) {
      return reuses;
    }
    for (LogicalTable table : tables) {
      List<SourceTable> storedTables =
          table.copies().isEmpty()
              ? table.partitions().stream().map(LogicalTable.Partition::table).toList()
              : table.copies();
      List<NameReuse> found = storedTables.stream().flatMap(finder::findReuses).toList();
      if (!found.isEmpty()) {
        reuses.put(table.name(), found);
      }
    }
    return reuses;
  }

  private Stream<NameReuse> findReuses(SourceTable table) {
    var name = new StoredName(table.source(), table.name());
    List<NameReuse> reuses = new ArrayList<>();
    for (TableOid former : formerTables.get(name)) {
      reuses.add(
          new NameReuse(
              null,
              "%s.%d".formatted(table.source(), former.oid()),
              "source \"%s\" has renamed table \"%s\""
                  .formatted(table.source(), table.name().name())));
    }
    for (FormerColumn former : formerColumns.get(name)) {
      for (Column column : table.columns()) {
        if (readsStoredColumn(table.mapping(), column.name(), former.name())) {
          reuses.add(
              new NameReuse(
                  column.name(),
                  "%s.%d.%d.%s"
                      .formatted(table.source(), former.tableOid(), former.number(), former.name()),
                  "source \"%s\" has renamed or dropped column \"%s\" of table \"%s\""
                      .formatted(table.source(), former.name(), table.name().name())));
        }
      }
    }
    return reuses.stream();
  }

  private static boolean readsStoredColumn(TableMapping mapping, String column, String storedName) {
    TableMapping.Origin origin = mapping.origins().get(column);
    if (origin != null) {
      return storedName.equals(origin.storedName());
    }
    String sql = mapping.expressions().get(column);
    return sql == null
        ? column.equals(storedName)
        : SqlLexer.tokenizeSql(sql).stream()
            .filter(SqlToken::isIdentifier)
            .anyMatch(token -> token.value().equals(storedName));
  }
}
