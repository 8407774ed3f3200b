package io.crosswind.planner.optimizer.context;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.SemanticResolver;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.And;
import io.crosswind.planner.sql.Expression.ArrayComparison;
import io.crosswind.planner.sql.Expression.Call;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.Constant;
import io.crosswind.planner.sql.Expression.KeyFilter;
import io.crosswind.planner.sql.Expression.Not;
import io.crosswind.planner.sql.Expression.NullTest;
import io.crosswind.planner.sql.Expression.Or;
import io.crosswind.planner.sql.Expression.Sublink;
import io.crosswind.planner.sql.Expression.SublinkKind;
import io.crosswind.planner.sql.Expression.Template;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.FromEntry.CommonTableReference;
import io.crosswind.planner.sql.FromEntry.Derived;
import io.crosswind.planner.sql.FromEntry.FragmentReference;
import io.crosswind.planner.sql.FromEntry.FunctionScan;
import io.crosswind.planner.sql.FromEntry.SystemTable;
import io.crosswind.planner.sql.FromEntry.Table;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.Query.CommonTable;
import io.crosswind.planner.sql.Query.Select;
import io.crosswind.planner.sql.Query.SetOperation;
import io.crosswind.planner.sql.Query.Values;
import io.crosswind.planner.sql.Query.With;
import io.crosswind.planner.sql.SqlPrinter;
import io.crosswind.planner.sql.Trees;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Resolves the types of expressions. PostgreSQL answers for all but the trivial forms, about text
 * in which operands are typed NULLs, so that the answers are cached across queries. An expression
 * that it cannot describe has the type {@link Types#UNKNOWN}, which never moves.
 */
public final class TypeResolver {
  private final Catalog catalog;
  private final SemanticResolver resolver;
  private final Map<Column, Supplier<ValueType>> columnTypes = new HashMap<>();
  private final Map<String, CommonTable> commonTables = new HashMap<>();
  private final Map<Expression, ValueType> resolvedTypes = new HashMap<>();
  private final Set<Column> columnsInProgress = new HashSet<>();

  TypeResolver(Catalog catalog, SemanticResolver resolver) {
    this.catalog = catalog;
    this.resolver = resolver;
  }

  /** Defines the columns of every entry in {@code query}. */
  public void defineEntries(Query query) {
    if (query instanceof With with) {
      with.tables().forEach(table -> commonTables.put(table.name(), table));
    } else if (query instanceof Select select) {
      select.from().forEach(this::defineEntry);
    }
    Trees.mapSubqueries(
        query,
        child -> {
          defineEntries(child);
          return child;
        });
  }

  void defineEntry(FromEntry entry) {
    for (int i = 0; i < entry.columnNames().size(); i++) {
      int index = i;
      columnTypes.putIfAbsent(
          new Column(entry.alias(), entry.columnNames().get(i)),
          () -> resolveEntryColumn(entry, index));
    }
  }

  void defineColumn(Column column, Expression definition) {
    columnTypes.put(column, () -> getType(definition));
  }

  boolean isDefined(Column column) {
    return columnTypes.containsKey(column);
  }

  private ValueType resolveEntryColumn(FromEntry entry, int index) {
    return switch (entry.relation()) {
      case Table table ->
          Objects.requireNonNull(catalog.tables().get(table.name())).columns().get(index).type();
      case Derived(var query) -> getOutputType(query, index);
      case CommonTableReference(var name) -> {
        CommonTable table = commonTables.get(name);
        yield table == null || index >= table.query().getColumnCount()
            ? Types.UNKNOWN
            : getOutputType(table.query(), index);
      }
      case FunctionScan(var call, var types) ->
          describeQuery(
              Select.of(
                  List.of(entry.listColumns().get(index)),
                  List.of(
                      FromEntry.of(
                          entry.alias(),
                          new FunctionScan(replaceOperands(call), types),
                          entry.columnNames())),
                  List.of()));
      case SystemTable _, FragmentReference _ -> Types.UNKNOWN;
    };
  }

  public List<ValueType> listOutputTypes(Query query) {
    return IntStream.range(0, query.getColumnCount())
        .mapToObj(index -> getOutputType(query, index))
        .toList();
  }

  public ValueType getOutputType(Query query, int index) {
    return switch (query) {
      case Select select -> getType(select.targets().get(index));
      case With with -> getOutputType(with.body(), index);
      case SetOperation operation ->
          resolveCommonType(operation.branches().stream().map(each -> getOutputType(each, index)));
      case Values(var rows) -> resolveCommonType(rows.stream().map(row -> getType(row.get(index))));
    };
  }

  private ValueType resolveCommonType(Stream<ValueType> typeStream) {
    List<ValueType> types = typeStream.distinct().toList();
    if (types.size() == 1) {
      return types.getFirst();
    }
    if (types.contains(Types.UNKNOWN)) {
      return Types.UNKNOWN;
    }
    return describeQuery(
        new SetOperation(
            "UNION ALL", types.stream().<Query>map(type -> selectOne(createNull(type))).toList()));
  }

  public ValueType getType(Expression expression) {
    ValueType type = resolvedTypes.get(expression);
    if (type == null) {
      type = resolveType(expression);
      resolvedTypes.put(expression, type);
    }
    return type;
  }

  private ValueType resolveType(Expression expression) {
    return switch (expression) {
      case Column column -> resolveColumn(column);
      case Constant constant -> ValueType.of(constant.type());
      case And _, Or _, Not _, NullTest _, ArrayComparison _, KeyFilter _ -> Types.BOOLEAN;
      case Sublink link when link.kind() == SublinkKind.SCALAR -> getOutputType(link.query(), 0);
      case Sublink link when link.kind() == SublinkKind.ARRAY ->
          describeQuery(
              selectOne(link.withQuery(selectOne(createNull(getOutputType(link.query(), 0))))));
      case Sublink _ -> Types.BOOLEAN;
      case Call call when call.name().equals("count") -> ValueType.of("bigint");
      default -> describeQuery(selectOne(replaceOperands(expression)));
    };
  }

  private ValueType resolveColumn(Column column) {
    Supplier<ValueType> supplier = columnTypes.get(column);
    if (supplier == null || !columnsInProgress.add(column)) {
      return Types.UNKNOWN; // A system table, or a recursive query's reference to itself.
    }
    ValueType type = supplier.get();
    columnsInProgress.remove(column);
    return type;
  }

  private Expression replaceOperands(Expression expression) {
    return switch (expression) {
      case Constant constant when constant.type().equals("unknown") ->
          new Constant(null, constant.type());
      case Column _, Constant _, Sublink _ -> createNull(getType(expression));
      case Call call when call.name().equals("GROUPING") -> new Constant(null, "integer");
      default -> Trees.mapOperands(expression, this::replaceOperands);
    };
  }

  /** Returns a NULL whose collation is implicit, as that of a column is. */
  private static Expression createNull(ValueType type) {
    if (type.equals(Types.UNKNOWN)) {
      return new Column("unknown", "unknown"); // Makes the description fail.
    }
    Constant value = new Constant(null, type.name());
    return type.collation() == null
        ? value
        : new Template(List.of("(SELECT ", " COLLATE " + type.collation() + ")"), List.of(value));
  }

  private static Select selectOne(Expression target) {
    return Select.of(List.of(target), List.of(), List.of());
  }

  private ValueType describeQuery(Query query) {
    try {
      return resolver.describeColumns(new SqlPrinter().printQuery(query)).getFirst();
    } catch (QueryException e) {
      if (e.getError().kind() != QueryError.Kind.PERMANENT) {
        throw e;
      }
      return Types.UNKNOWN;
    }
  }

  /** Returns whether GROUP BY accepts values of {@code type}. */
  public boolean hasEquality(ValueType type) {
    return Types.isOrderedScalar(type.name())
        || !describeQuery(selectOne(createNull(type)).withDistinctOn(List.of()))
            .equals(Types.UNKNOWN);
  }

  public boolean isDeterministic(ValueType type) {
    return type.collation() == null || resolver.isDeterministicCollation(type.collation());
  }

  /** Returns whether two values of {@code type} are equal exactly if their text is. */
  public boolean isByteComparable(ValueType type) {
    return (Types.hasCanonicalText(type.name()) || isEnum(type)) && isDeterministic(type);
  }

  public boolean isEnum(ValueType type) {
    return Types.isUserDefined(type.name())
        && catalog.userTypes().stream()
            .anyMatch(userType ->
                userType.name().replace("\"", "").equals(type.name().replace("\"", ""))
                    && userType
                        .definition()
                        .startsWith("CREATE TYPE " + userType.name() + " AS ENUM"));
  }
}
