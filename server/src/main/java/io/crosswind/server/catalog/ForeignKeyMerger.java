package io.crosswind.server.catalog;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.ForeignKey;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.source.SourceSchema;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Derives the foreign keys between logical tables of one schema. A table has a key if each of its
 * partitions has it, and it refers to a primary key that is unique over all partitions: a tool that
 * joins by any other would multiply rows.
 */
final class ForeignKeyMerger {
  private record StoredName(String source, TableName table) {}

  /** One logical table's view of a stored table. */
  private record Part(LogicalTable table, SourceTable stored) {
    /** Omits the columns that the logical table lacks or computes. */
    List<String> renameColumns(List<String> storedNames) {
      List<String> names = new ArrayList<>();
      for (String storedName : storedNames) {
        for (Column column : table.columns()) {
          if (isReadFrom(column.name(), storedName)) {
            names.add(column.name());
            break;
          }
        }
      }
      return names;
    }

    private boolean isReadFrom(String name, String storedName) {
      String sql = stored.mapping().expressions().get(name);
      return sql == null
          ? name.equals(storedName)
          : sql.equals(SqlText.quoteIdentifier(storedName))
              || storedName.equals(stored.mapping().widenedIntegers().get(name));
    }
  }

  private final ListMultimap<StoredName, ForeignKey> storedKeys = ArrayListMultimap.create();
  private final ListMultimap<StoredName, Part> partsByStoredName = ArrayListMultimap.create();

  private ForeignKeyMerger() {}

  static List<ForeignKey> mergeForeignKeys(
      Map<String, SourceSchema> schemas, Collection<LogicalTable> tables) {
    var merger = new ForeignKeyMerger();
    schemas.forEach((source, schema) ->
        schema
            .foreignKeys()
            .forEach(key -> merger.storedKeys.put(new StoredName(source, key.table()), key)));
    for (LogicalTable table : tables) {
      listParts(table)
          .forEach(part ->
              merger.partsByStoredName.put(
                  new StoredName(part.stored().source(), part.stored().name()), part));
    }
    return tables.stream().flatMap(table -> merger.listCommonKeys(table).stream()).toList();
  }

  /** A placeholder for a table that is missing or not imported has no definition hash. */
  private static List<Part> listParts(LogicalTable table) {
    return (table.copies().isEmpty()
            ? table.partitions().stream().map(LogicalTable.Partition::table)
            : table.copies().stream())
        .filter(stored -> stored.definitionHash() != 0)
        .map(stored -> new Part(table, stored))
        .toList();
  }

  /** The first partition supplies the names, each of which is used once. */
  private List<ForeignKey> listCommonKeys(LogicalTable table) {
    List<Part> parts = listParts(table);
    List<ForeignKey> keys = parts.isEmpty() ? new ArrayList<>() : listKeys(parts.getFirst());
    for (int index = 1; index < parts.size() && !keys.isEmpty(); index++) {
      List<ForeignKey> otherKeys = listKeys(parts.get(index));
      keys.removeIf(key ->
          otherKeys.stream()
              .noneMatch(other ->
                  other.columns().equals(key.columns())
                      && other.referencedTable().equals(key.referencedTable())
                      && other.referencedColumns().equals(key.referencedColumns())));
    }
    Set<String> names = new HashSet<>();
    keys.removeIf(key -> !names.add(key.name()));
    return keys;
  }

  private List<ForeignKey> listKeys(Part part) {
    List<ForeignKey> keys = new ArrayList<>();
    String source = part.stored().source();
    for (ForeignKey key : storedKeys.get(new StoredName(source, part.stored().name()))) {
      List<String> columns = part.renameColumns(key.columns());
      for (Part referenced : partsByStoredName.get(new StoredName(source, key.referencedTable()))) {
        if (!referenced.table().name().schema().equals(part.table().name().schema())) {
          continue;
        }
        List<String> referencedColumns = referenced.renameColumns(key.referencedColumns());
        if (columns.size() == key.columns().size()
            && referencedColumns.size() == columns.size()
            && Set.copyOf(referencedColumns).equals(Set.copyOf(referenced.table().primaryKey()))) {
          keys.add(
              new ForeignKey(
                  key.name(),
                  part.table().name(),
                  columns,
                  referenced.table().name(),
                  referencedColumns));
        }
      }
    }
    return keys;
  }
}
