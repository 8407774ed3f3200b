package io.crosswind.planner.optimizer.rewrite;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.context.Rewrite;
import io.crosswind.planner.optimizer.context.TypeResolver;
import io.crosswind.planner.optimizer.context.Types;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.LogicalTable.Partition;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.And;
import io.crosswind.planner.sql.Expression.ArrayComparison;
import io.crosswind.planner.sql.Expression.ArrayConstructor;
import io.crosswind.planner.sql.Expression.Cast;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.Constant;
import io.crosswind.planner.sql.Expression.Operator;
import io.crosswind.planner.sql.Expression.Or;
import io.crosswind.planner.sql.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Excludes the partitions whose declared values cannot pass a table's filters. */
public final class PartitionPruner {
  private static final Pattern PLAIN_ARRAY =
      Pattern.compile("(?i)(?!.*null)\\{([-\\w]+|\"[-\\w]+\")(,[-\\w]+|,\"[-\\w]+\"){0,200}\\}");

  private final QueryContext context;

  PartitionPruner(QueryContext context) {
    this.context = context;
  }

  /** Keeps one partition if none can match, so that every fragment has a site. */
  void prunePartitions(String alias, TableName name, List<Expression> conjuncts) {
    LogicalTable table = context.getTable(name);
    if (table.partitionColumn() == null || !context.isEnabled(Rewrite.PARTITION_PRUNING)) {
      return;
    }
    Column column = new Column(alias, table.partitionColumn());
    List<Expression> filters =
        conjuncts.stream()
            .filter(each -> Expressions.containsShallow(each, column::equals))
            .toList();
    if (filters.isEmpty() || !hasLiteralValues(context.types, context.types.getType(column))) {
      return;
    }
    Expression predicate = new And(filters);
    List<String> sources = new ArrayList<>();
    for (Partition partition : table.partitions()) {
      if (partition.values().isEmpty()
          || partition.values().stream().anyMatch(value -> mayPass(predicate, column, value))) {
        sources.add(partition.table().source());
      }
    }
    context.setSources(
        alias,
        sources.isEmpty() ? List.of(table.partitions().getFirst().table().source()) : sources);
  }

  /** Returns whether declared values of {@code type} can be compared without PostgreSQL. */
  public static boolean hasLiteralValues(TypeResolver types, ValueType type) {
    return Types.isInteger(type.name())
        || types.isEnum(type)
        || (Types.isString(type.name()) && types.isDeterministic(type));
  }

  private boolean mayPass(Expression predicate, Column column, String value) {
    return switch (predicate) {
      case And(var operands) -> operands.stream().allMatch(each -> mayPass(each, column, value));
      case Or(var operands) -> operands.stream().anyMatch(each -> mayPass(each, column, value));
      case Operator(var symbol, var left, Constant right)
          when isColumn(context.types, left, column) ->
          mayCompare(value, symbol, right);
      case Operator(var symbol, Constant left, var right)
          when symbol.equals("=") && isColumn(context.types, right, column) ->
          mayCompare(value, symbol, left);
      case ArrayComparison(var symbol, var isAny, var left, var array)
          when isColumn(context.types, left, column) -> {
        Predicate<Expression> matcher =
            element ->
                !(element instanceof Constant constant) || mayCompare(value, symbol, constant);
        yield listElements(array)
            .map(elements ->
                isAny ? elements.stream().anyMatch(matcher) : elements.stream().allMatch(matcher))
            .orElse(true);
      }
      default -> true;
    };
  }

  /** Returns whether {@code operand} is {@code column}, or a cast of it that keeps its text. */
  public static boolean isColumn(TypeResolver types, Expression operand, Column column) {
    return operand.equals(column)
        || (operand.equals(new Cast(column, "text"))
            && Types.getBaseName(types.getType(column)).equals("character varying"));
  }

  private static Optional<List<Expression>> listElements(Expression array) {
    return switch (array) {
      case ArrayConstructor(var elements) -> Optional.of(elements);
      case Cast(ArrayConstructor(var elements), var type)
          when type.equals("text[]")
              && elements.stream()
                  .allMatch(each ->
                      each instanceof Constant constant
                          && constant.type().equals("character varying")) ->
          Optional.of(elements);
      case Constant(String text, var type)
          when text != null && PLAIN_ARRAY.matcher(text).matches() ->
          Optional.of(
              Splitter.on(',')
                  .splitToStream(text.replaceAll("[{}\"]", ""))
                  .<Expression>map(element -> new Constant(element, type.replace("[]", "")))
                  .toList());
      default -> Optional.empty();
    };
  }

  private static boolean mayCompare(String value, String symbol, Constant constant) {
    String text = constant.text();
    if (text == null) {
      return true;
    }
    if (Types.isInteger(constant.type())) {
      Long left = Longs.tryParse(value);
      Long right = Longs.tryParse(text);
      return left == null
          || right == null
          || satisfiesComparison(Long.compare(left, right), symbol);
    }
    boolean isPadded = Types.getBaseName(constant.type()).equals("bpchar");
    if (!isPadded
        && !constant.type().equals("text")
        && !constant.type().equals("character varying")
        && !Types.isUserDefined(constant.type())) {
      return true;
    }
    boolean isEqual =
        isPadded ? stripPadding(value).equals(stripPadding(text)) : value.equals(text);
    return symbol.equals("=") ? isEqual : !symbol.equals("<>") || !isEqual;
  }

  private static String stripPadding(String text) {
    return text.replaceAll(" +\\z", "");
  }

  private static boolean satisfiesComparison(int order, String symbol) {
    return switch (symbol) {
      case "=" -> order == 0;
      case "<>" -> order != 0;
      case "<" -> order < 0;
      case "<=" -> order <= 0;
      case ">" -> order > 0;
      case ">=" -> order >= 0;
      default -> true;
    };
  }
}
