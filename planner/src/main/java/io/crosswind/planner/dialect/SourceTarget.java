package io.crosswind.planner.dialect;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.crosswind.planner.algebra.Relation.Input;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar.InputArray;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.PartitionSummary;
import io.crosswind.planner.schema.SourceProfile;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableMapping;
import io.crosswind.planner.schema.UserType;
import io.crosswind.planner.schema.ValueType;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One PostgreSQL source, which receives the inputs of a statement as array parameters. */
final class SourceTarget implements SqlTarget {
  private final Catalog catalog;
  private final String source;
  private final List<Integer> inputColumnCounts;
  private final IntFunction<String> parameterFormat;
  private final IdentityHashMap<Scan, List<SourceTable>> printedTables = new IdentityHashMap<>();
  private boolean readsView;
  private boolean hasPrintedOwnName;

  SourceTarget(
      Catalog catalog,
      String source,
      List<Integer> inputColumnCounts,
      IntFunction<String> parameterFormat) {
    this.parameterFormat = parameterFormat;
    this.catalog = catalog;
    this.source = source;
    this.inputColumnCounts = inputColumnCounts;
  }

  /** Returns a target whose text may become part of any statement, under any search path. */
  static SourceTarget createForFragment(Catalog catalog, String source) {
    var target = new SourceTarget(catalog, source, List.of(), number -> "$" + number);
    target.readsView = true;
    return target;
  }

  /** Returns the user-defined type that is {@code type} or its element type. */
  static Optional<UserType> findUserType(Catalog catalog, ValueType type) {
    String elementName = Types.getElementType(type).name().replace("\"", "");
    return catalog.userTypes().stream()
        .filter(each -> each.name().replace("\"", "").equals(elementName))
        .findFirst();
  }

  /** Returns the name at {@code source} of a user-defined type or of an array of one. */
  static Optional<String> findTypeName(Catalog catalog, String source, ValueType type) {
    return findUserType(catalog, type)
        .map(each -> each.sourceNames().get(source))
        .map(name -> Types.isArray(type) ? name + "[]" : name);
  }

  /** Returns whether what was printed for this source is also the text for {@code otherSource}. */
  boolean printsAlike(String otherSource) {
    if (hasPrintedOwnName) {
      return false;
    }
    for (Map.Entry<Scan, List<SourceTable>> printed : printedTables.entrySet()) {
      List<SourceTable> others = findTables(printed.getKey(), otherSource);
      if (printed.getValue().size() > 1
          || others.size() > 1
          || !hasSameFromItem(printed.getValue().getFirst(), others.getFirst())) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasSameFromItem(SourceTable first, SourceTable second) {
    return first.name().equals(second.name())
        && first.traits().equals(second.traits())
        && first.mapping().equals(TableMapping.IDENTITY)
        && second.mapping().equals(TableMapping.IDENTITY);
  }

  @Override
  public List<SourceTable> listTables(Scan scan) {
    List<SourceTable> tables = findTables(scan, source);
    printedTables.put(scan, tables);
    readsView |= tables.stream().anyMatch(each -> each.traits().isView());
    // Only a page range reads the row address.
    return scan.columnNames().contains("ctid")
        ? Lists.transform(tables, SourceTable::toChunkedHeap)
        : tables;
  }

  private List<SourceTable> findTables(Scan scan, String source) {
    LogicalTable table = requireNonNull(catalog.tables().get(scan.table()));
    List<SourceTable> tables = new ArrayList<>();
    PartitionSummary summary = PartitionSummary.of(table);
    for (int index : summary.indexesBySource().get(source)) {
      if (scan.partitionIndexes().size() == table.partitions().size()
          || scan.partitionIndexes().contains(index)) {
        tables.add(table.partitions().get(index).table());
      }
    }
    if (tables.isEmpty()) {
      tables.add(
          table.copies().stream()
              .filter(copy -> copy.source().equals(source))
              .findFirst()
              .orElseThrow(
                  () -> new IllegalArgumentException(source + " has no rows of " + scan.table())));
    }
    return tables;
  }

  /** Calls in the select list, unlike those in FROM, do not copy their rows to a tuple store. */
  @Override
  public String formatInput(Input input) {
    String function = readsView ? "pg_catalog.unnest" : "unnest";
    List<ValueType> types =
        input.columns().isEmpty()
            ? List.of(Types.TEXT)
            : Lists.transform(input.columns(), Variable::type);
    var targets = new StringJoiner(", ", "(SELECT ", ")");
    for (int index = 0; index < types.size(); index++) {
      ValueType type = types.get(index);
      String parameter = formatParameter(input.index(), index);
      // An array cannot hold arrays, and some types' arrays have another delimiter.
      String value =
          Types.isOrderedScalar(type)
              ? "%s(%s::%s[])".formatted(function, parameter, type.name())
              : "%s(%s::text[])::%s".formatted(function, parameter, formatType(type));
      targets.add(type.collation() == null ? value : value + " COLLATE " + type.collation());
    }
    return targets.toString();
  }

  @Override
  public String formatInputArray(InputArray array) {
    return formatParameter(array.inputIndex(), array.columnIndex())
        + "::"
        + formatType(Types.arrayOf(array.type()));
  }

  private String formatParameter(int inputIndex, int columnIndex) {
    int number = 1 + columnIndex;
    for (int count : inputColumnCounts.subList(0, inputIndex)) {
      number += count;
    }
    return parameterFormat.apply(number);
  }

  @Override
  public String formatType(ValueType type) {
    hasPrintedOwnName |= Types.isUserDefined(type);
    return Types.isUserDefined(type)
        ? findTypeName(catalog, source, type).orElseThrow()
        : type.name();
  }

  @Override
  public @Nullable String findSchema(Routine routine) {
    if (routine.extension() == null) {
      return readsView && routine.schema() == null ? "pg_catalog" : routine.schema();
    }
    hasPrintedOwnName = true;
    SourceProfile profile = requireNonNull(catalog.sources().get(source));
    return requireNonNull(profile.environment().extensionSchemas().get(routine.extension()));
  }

  /** It is known only after every scan has been printed. */
  @Override
  public boolean hasUnknownSearchPath() {
    return readsView;
  }
}
