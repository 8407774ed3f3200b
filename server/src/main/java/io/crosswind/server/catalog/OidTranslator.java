package io.crosswind.server.catalog;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.source.SourceSchema;
import io.crosswind.server.source.SourceSchema.AbsentTable;
import io.crosswind.server.source.SourceSchema.NameHistory;
import io.crosswind.server.source.SourceSchema.TableOid;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Makes the record of one server comparable with an import from another, where a restore has given
 * the same OIDs to unrelated tables. See journal/bugs/bug-restore-taken-for-swap.md.
 */
final class OidTranslator {
  private final Map<TableName, SourceTable> tables;
  private final Map<Long, TableOid> idsByOid;
  private final Map<TableName, TableOid> idsByName;
  private final Set<TableName> knownNames = new HashSet<>();

  private OidTranslator(SourceSchema previous, SourceSchema imported) {
    tables = Maps.uniqueIndex(imported.tables(), SourceTable::name);
    idsByOid = Maps.uniqueIndex(imported.tableOids(), TableOid::oid);
    idsByName = Maps.uniqueIndex(imported.tableOids(), TableOid::name);
    previous.tableOids().forEach(id -> knownNames.add(id.name()));
    previous.nameHistory().absentTables().forEach(absent -> knownNames.add(absent.id().name()));
  }

  /**
   * Returns {@code previous} with the OIDs that its tables have on the server of {@code imported}.
   */
  static SourceSchema translateOids(SourceSchema previous, SourceSchema imported) {
    NameHistory history = previous.nameHistory();
    if (!history.isOfOtherServer(imported.nameHistory())) {
      return previous;
    }
    var translator = new OidTranslator(previous, imported);
    Map<TableName, SourceTable> previousTables =
        Maps.uniqueIndex(previous.tables(), SourceTable::name);
    return previous.withHistory(
        previous.tableOids().stream()
            .map(id -> translator.translateOid(id, previousTables))
            .toList(),
        history.withAbsentTables(
            history.absentTables().stream()
                .map(absent -> new AbsentTable(invalidateOid(absent.id()), absent.columns()))
                .toList()));
  }

  private TableOid translateOid(TableOid id, Map<TableName, SourceTable> previousTables) {
    List<String> columnNames = listColumnNames(previousTables, id.name());
    TableOid holder = idsByOid.get(id.oid());
    // pg_upgrade keeps the OIDs, and a table may have been renamed or altered meanwhile.
    if (holder != null
        && (holder.name().equals(id.name())
            ? !listColumnNames(tables, id.name()).equals(columnNames)
            : (!knownNames.contains(holder.name())
                && listColumnNames(tables, holder.name()).equals(columnNames)))) {
      return id;
    }
    TableOid namesake = idsByName.get(id.name());
    return namesake != null && listColumnNames(tables, id.name()).equals(columnNames)
        ? id.withOid(namesake.oid())
        : invalidateOid(id);
  }

  /** No PostgreSQL table has a negative OID, so the record is then found by its name only. */
  private static TableOid invalidateOid(TableOid id) {
    return id.withOid(-Math.abs(id.oid()));
  }

  private static List<String> listColumnNames(Map<TableName, SourceTable> tables, TableName name) {
    SourceTable table = tables.get(name);
    return table == null ? List.of() : Lists.transform(table.columns(), Column::name);
  }
}
