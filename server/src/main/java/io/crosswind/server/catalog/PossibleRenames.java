package io.crosswind.server.catalog;

import com.google.common.base.Ascii;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.SqlDialect;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.source.SourceSchema;
import io.crosswind.server.source.SourceSchema.AbsentTable;
import io.crosswind.server.source.SourceSchema.ColumnRename;
import io.crosswind.server.source.SourceSchema.NameHistory;
import io.crosswind.server.source.SourceSchema.PossibleColumnRename;
import io.crosswind.server.source.SourceSchema.PossibleTableRename;
import io.crosswind.server.source.SourceSchema.TableOid;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Infers renames from the definitions of tables that have no lasting identity: those of MySQL, and
 * those that are created anew. A false match only makes a policy refuse a query. See
 * journal/bugs/bug-masks-without-identity.md.
 */
final class PossibleRenames {
  private static final int MAX_ABSENT_TABLE_COUNT = 1_000;

  /** Among more tables with equal columns, a new name must contain its former one. */
  private static final int MAX_CANDIDATE_COUNT = 16;

  private final SourceSchema previous;
  private final SourceSchema imported;
  private final Map<TableName, SourceTable> previousTables;
  private final Map<TableName, TableOid> previousIds;
  private final Set<Long> previousOids;
  private final Map<Long, AbsentTable> absentTablesByOid = new HashMap<>();
  private final Map<TableName, AbsentTable> absentTablesByName = new HashMap<>();

  PossibleRenames(SourceSchema previous, SourceSchema imported) {
    this.previous = previous;
    this.imported = imported;
    previousTables = Maps.uniqueIndex(previous.tables(), SourceTable::name);
    previousIds = Maps.uniqueIndex(previous.tableOids(), TableOid::name);
    previousOids = listOids(previous);
    for (AbsentTable absent : previous.nameHistory().absentTables()) {
      absentTablesByOid.put(absent.id().oid(), absent);
      absentTablesByName.put(absent.id().name(), absent);
    }
  }

  /** Returns the record of {@code id}, or of its name, from before its absence. */
  Optional<AbsentTable> findReturnedTable(TableOid id) {
    return Optional.ofNullable(absentTablesByOid.get(id.oid()))
        .or(() ->
            Optional.ofNullable(absentTablesByName.get(id.name()))
                .filter(
                    _ -> !previousIds.containsKey(id.name()) && !previousOids.contains(id.oid())));
  }

  NameHistory createHistory() {
    Map<TableName, SourceTable> tables = Maps.uniqueIndex(imported.tables(), SourceTable::name);
    List<AbsentTable> absentTables = listAbsentTables();
    Set<TableName> knownNames = new HashSet<>(tables.keySet());
    absentTables.forEach(absent -> knownNames.add(absent.id().name()));
    boolean isMySql = imported.environment().dialect() != SqlDialect.POSTGRESQL;
    NameHistory history = previous.nameHistory();
    var earlierTables = Multimaps.index(history.tableRenames(), PossibleTableRename::name);
    var earlierColumns = Multimaps.index(history.columnRenames(), PossibleColumnRename::table);
    Set<PossibleTableRename> tableRenames = new LinkedHashSet<>(history.tableRenames());
    Set<PossibleColumnRename> columnRenames = new LinkedHashSet<>(history.columnRenames());
    if (isMySql) {
      for (PossibleTableRename rename : inferTableRenames(tables)) {
        tableRenames.add(rename);
        earlierTables
            .get(rename.formerName())
            .forEach(each ->
                tableRenames.add(new PossibleTableRename(each.formerName(), rename.name())));
      }
    } else {
      tableRenames.addAll(listFormerAncestors());
    }
    for (TableOid id : imported.tableOids()) {
      SourceTable table = tables.get(id.name());
      List<Column> previousColumns = findPreviousColumns(id.name());
      if (table == null || listNames(previousColumns).equals(listNames(table.columns()))) {
        continue;
      }
      if (hasColumnIdentity(id)) {
        continue;
      }
      for (ColumnRename rename : inferRenames(previousColumns, table.columns(), isMySql)) {
        columnRenames.add(new PossibleColumnRename(id.name(), rename));
        earlierColumns.get(id.name()).stream()
            .map(PossibleColumnRename::rename)
            .filter(earlier -> earlier.name().equals(rename.formerName()))
            .map(earlier -> new ColumnRename(earlier.formerName(), rename.name()))
            .forEach(chained -> columnRenames.add(new PossibleColumnRename(id.name(), chained)));
      }
    }
    return new NameHistory(
        absentTables,
        tableRenames.stream().filter(each -> knownNames.contains(each.name())).toList(),
        columnRenames.stream().filter(each -> knownNames.contains(each.table())).toList());
  }

  /**
   * A detached partition or child has rows that had the names of its ancestors. Its records follow
   * a rename of either table.
   */
  private List<PossibleTableRename> listFormerAncestors() {
    Map<Long, TableOid> ids = Maps.uniqueIndex(imported.tableOids(), TableOid::oid);
    Function<TableName, Stream<TableName>> streamNames =
        name ->
            Stream.concat(
                Stream.of(name),
                Stream.ofNullable(previousIds.get(name))
                    .flatMap(id -> Stream.ofNullable(ids.get(id.oid())))
                    .map(TableOid::name));
    List<PossibleTableRename> records = new ArrayList<>(previous.nameHistory().tableRenames());
    // The origins are not translated to another server's OIDs.
    if (!previous.nameHistory().isOfOtherServer(imported.nameHistory())) {
      Map<Long, TableName> previousNames = new HashMap<>();
      previous.tableOids().forEach(id -> previousNames.put(id.oid(), id.name()));
      for (TableName child : previous.childTables()) {
        TableOid before = previousIds.get(child);
        TableOid after = before == null ? null : ids.get(before.oid());
        if (before != null && after != null) {
          before.originOids().stream()
              .filter(oid -> !after.originOids().contains(oid))
              .flatMap(oid -> Stream.ofNullable(previousNames.get(oid)))
              .forEach(ancestor -> records.add(new PossibleTableRename(ancestor, child)));
        }
      }
    }
    return records.stream()
        .flatMap(each ->
            streamNames
                .apply(each.formerName())
                .flatMap(ancestor ->
                    streamNames
                        .apply(each.name())
                        .map(child -> new PossibleTableRename(ancestor, child))))
        .toList();
  }

  /**
   * Matches the former columns of each table with the current ones of the others. {@link
   * PolicyAliases} needs no history while two tables have equal columns.
   */
  private List<PossibleTableRename> inferTableRenames(Map<TableName, SourceTable> tables) {
    Map<TableName, Set<String>> formerColumns = new LinkedHashMap<>();
    absentTablesByName.forEach(
        (name, each) -> formerColumns.put(name, collectNames(each.columns())));
    previousTables.forEach((name, each) -> formerColumns.put(name, collectNames(each.columns())));
    ListMultimap<Set<String>, TableName> namesByColumns = ArrayListMultimap.create();
    tables.forEach((name, each) -> namesByColumns.put(collectNames(each.columns()), name));
    List<PossibleTableRename> renames = new ArrayList<>();
    Sets.union(previousTables.keySet(), tables.keySet())
        .forEach(name -> {
          SourceTable before = previousTables.get(name);
          SourceTable after = tables.get(name);
          Set<String> columnsBefore = before == null ? Set.of() : collectNames(before.columns());
          Set<String> columnsAfter = after == null ? Set.of() : collectNames(after.columns());
          if (columnsBefore.equals(columnsAfter)) {
            return;
          }
          // The table may have been swapped with one that has not changed.
          renames.addAll(
              limitCandidates(
                  namesByColumns.get(columnsBefore).stream()
                      .map(twin -> new PossibleTableRename(name, twin))));
          renames.addAll(
              limitCandidates(
                  formerColumns.entrySet().stream()
                      .filter(former ->
                          !former.getKey().equals(name)
                              && (before == null
                                  ? isSimilar(
                                      former.getKey(), former.getValue(), name, columnsAfter)
                                  : former.getValue().equals(columnsAfter)))
                      .map(former -> new PossibleTableRename(former.getKey(), name))));
        });
    return renames;
  }

  /** A migration may also alter the table that it renames. */
  private static boolean isSimilar(
      TableName formerName, Set<String> formerColumns, TableName name, Set<String> columns) {
    return (2 * formerColumns.size() > columns.size() && columns.containsAll(formerColumns))
        || (name.name().contains(formerName.name())
            && 2 * Sets.intersection(formerColumns, columns).size() > formerColumns.size());
  }

  private static List<PossibleTableRename> limitCandidates(Stream<PossibleTableRename> renames) {
    List<PossibleTableRename> candidates = renames.toList();
    return candidates.stream()
        .filter(each ->
            candidates.size() <= MAX_CANDIDATE_COUNT
                || each.name().name().contains(each.formerName().name()))
        .toList();
  }

  private List<AbsentTable> listAbsentTables() {
    List<AbsentTable> absentTables = new ArrayList<>(previous.nameHistory().absentTables());
    for (TableOid id : previous.tableOids()) {
      SourceTable table = previousTables.get(id.name());
      if (table != null) {
        absentTables.add(new AbsentTable(id, table.columns()));
      }
    }
    Set<Long> oids = listOids(imported);
    absentTables.removeIf(absent -> oids.contains(absent.id().oid()));
    // During a restore every table is absent, and those with renames must not be evicted.
    int excessCount = absentTables.size() - MAX_ABSENT_TABLE_COUNT;
    if (excessCount > 0) {
      Set<AbsentTable> evicted = Sets.newIdentityHashSet();
      absentTables.stream()
          .sorted(Comparator.comparing(absent -> hasRenames(absent.id())))
          .limit(excessCount)
          .forEach(evicted::add);
      absentTables.removeIf(evicted::contains);
    }
    return List.copyOf(absentTables);
  }

  private static boolean hasRenames(TableOid id) {
    return !id.formerNames().isEmpty() || !id.columnRenames().isEmpty();
  }

  private List<Column> findPreviousColumns(TableName name) {
    return Optional.ofNullable(previousTables.get(name))
        .map(SourceTable::columns)
        .or(() -> Optional.ofNullable(absentTablesByName.get(name)).map(AbsentTable::columns))
        .orElse(List.of());
  }

  private boolean hasColumnIdentity(TableOid id) {
    return !id.columnNumbers().isEmpty()
        && Optional.ofNullable(previousIds.get(id.name()))
            .or(() -> Optional.ofNullable(absentTablesByName.get(id.name())).map(AbsentTable::id))
            .filter(namesake -> namesake.oid() == id.oid())
            .isPresent();
  }

  /**
   * A renamed column keeps its position or its type. If its name has not moved, it is beside the
   * new column of that name.
   *
   * @param canMoveColumns whether DDL can move a column, so that an added one whose name contains
   *     another's may be its former owner, wherever it is
   */
  static List<ColumnRename> inferRenames(
      List<Column> previousColumns, List<Column> columns, boolean canMoveColumns) {
    List<String> previousNames = listNames(previousColumns);
    List<String> names = listNames(columns);
    List<String> previousOrder = previousNames.stream().filter(names::contains).toList();
    List<String> order = names.stream().filter(previousNames::contains).toList();
    List<ColumnRename> renames = new ArrayList<>();
    // The number of remaining names before the column.
    int keptCount = 0;
    for (int index = 0; index < columns.size(); index++) {
      Column column = columns.get(index);
      boolean isAdded = !previousNames.contains(column.name());
      for (int formerIndex = 0; formerIndex < previousColumns.size(); formerIndex++) {
        Column former = previousColumns.get(formerIndex);
        if (canMoveColumns
            && isAdded
            && containsName(column, former)
            && getTypeCategory(former).equals(getTypeCategory(column))) {
          renames.add(new ColumnRename(former.name(), column.name()));
          continue;
        }
        if (formerIndex != index && !(isAdded && former.type().equals(column.type()))) {
          continue;
        }
        int rank = order.indexOf(former.name());
        boolean hasMoved = rank != previousOrder.indexOf(former.name());
        boolean isBeside = rank == keptCount - 1 || rank == keptCount;
        if (isAdded
            ? formerIndex == index || rank < 0 || hasMoved || isBeside
            : hasMoved && !former.name().equals(column.name())) {
          renames.add(new ColumnRename(former.name(), column.name()));
        }
      }
      keptCount += isAdded ? 0 : 1;
    }
    return renames;
  }

  /**
   * Returns the names that have left their columns: those that are missing, and those whose
   * position an added column of the same type has taken. That is an ordinary {@code ADD COLUMN ...
   * AFTER} if the name follows directly, unless it is the last one or part of the added name.
   */
  static List<String> inferReleasedNames(List<Column> previousColumns, List<Column> columns) {
    List<String> previousNames = listNames(previousColumns);
    List<String> names = listNames(columns);
    List<String> previousOrder = previousNames.stream().filter(names::contains).toList();
    List<String> order = names.stream().filter(previousNames::contains).toList();
    Set<String> releasedNames = new LinkedHashSet<>(previousNames);
    names.forEach(releasedNames::remove);
    // The number of remaining names before the column.
    int keptCount = 0;
    for (Column column : columns) {
      if (keptCount < previousOrder.size() && !previousNames.contains(column.name())) {
        Column former = previousColumns.get(previousNames.indexOf(previousOrder.get(keptCount)));
        boolean hasMoved = !order.get(keptCount).equals(former.name());
        if (former.type().equals(column.type())
            && (hasMoved
                || names.getLast().equals(former.name())
                || containsName(column, former))) {
          releasedNames.add(former.name());
        }
      }
      keptCount += previousNames.contains(column.name()) ? 1 : 0;
    }
    return List.copyOf(releasedNames);
  }

  private static boolean containsName(Column column, Column other) {
    return Ascii.toLowerCase(column.name()).contains(Ascii.toLowerCase(other.name()));
  }

  /** A rename may also convert the column to another type of its category. */
  private static String getTypeCategory(Column column) {
    return switch (column.type().name().replaceFirst("[ (].*", "")) {
      case "smallint", "integer", "bigint", "numeric", "real", "double" -> "number";
      case "date", "timestamp" -> "time";
      case "character", "text", "json", "bytea", "uuid" -> "string";
      case String name -> name;
    };
  }

  static Set<String> collectNames(List<Column> columns) {
    return Set.copyOf(listNames(columns));
  }

  private static Set<Long> listOids(SourceSchema schema) {
    return schema.tableOids().stream().map(TableOid::oid).collect(Collectors.toSet());
  }

  private static List<String> listNames(List<Column> columns) {
    return columns.stream().map(Column::name).toList();
  }
}
