package io.crosswind.planner.optimizer.context;

import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.ArrayComparison;
import io.crosswind.planner.sql.Expression.Call;
import io.crosswind.planner.sql.Expression.Cast;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.Constant;
import io.crosswind.planner.sql.Expression.NullTest;
import io.crosswind.planner.sql.Expression.Operator;
import io.crosswind.planner.sql.Expression.Template;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry.Table;
import io.crosswind.planner.sql.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the expressions whose value depends on a server's time zone database. */
public final class TimeZoneDependence {
  /** A user-defined type or a record may contain a {@code timestamptz}. */
  private static final Pattern ZONED_TYPE = Pattern.compile("with time zone|tstz|record|\\.");

  private final QueryContext context;

  public TimeZoneDependence(QueryContext context) {
    this.context = context;
  }

  /** Returns whether the session's zone means the same at the sources, or does not matter. */
  public boolean agreesOnSessionZone(Query query) {
    String zone = context.request.settings().timeZone();
    return zone.equals("UTC")
        || !Expressions.contains(query, this::introducesZonedValue)
        || context.request.timeZones().agreeOn(listSources(query), zone);
  }

  private List<String> listSources(Query query) {
    return Expressions.listEntries(query).stream()
        .<String>mapMulti((entry, sources) -> {
          if (entry.relation() instanceof Table table) {
            context.getPartitions(table.name()).keySet().forEach(sources);
          }
        })
        .toList();
  }

  private boolean introducesZonedValue(Expression node) {
    return switch (node) {
      case Column _, Constant _ -> isZoned(node);
      case Cast cast -> ZONED_TYPE.matcher(cast.type()).find();
      case Call call -> call.name().contains("timestamp") || call.name().contains("timezone");
      default -> findExplicitZone(node) != null;
    };
  }

  /** Returns whether {@code node} itself has the same value at {@code sources}. */
  boolean isShippableNode(Expression node, List<String> sources) {
    Expression zone = findExplicitZone(node);
    if (zone != null) {
      return zone instanceof Constant(var name, var type)
          && (name == null
              || type.startsWith("interval")
              || context.request.timeZones().agreeOn(sources, name));
    }
    // The text may name any zone.
    return !(node instanceof Cast(var operand, var type)
        && (type.contains("with time zone") || type.startsWith("tstz"))
        && Types.isString(context.types.getType(operand).name().replace("[]", "")));
  }

  /** Returns whether {@code node} itself may convert between an instant and a local time. */
  boolean dependsOnSessionZone(Expression node) {
    List<Expression> operands = new ArrayList<>();
    Expressions.forEachOperand(node, operands::add);
    return switch (node) {
      case Column _, Constant _, NullTest _ -> false;
      case Operator operator when FunctionTraits.COMPARISONS.contains(operator.symbol()) ->
          isZoned(operator.left()) != isZoned(operator.right());
      case ArrayComparison comparison -> isZoned(comparison.left()) != isZoned(comparison.array());
      default -> introducesZonedValue(node) || operands.stream().anyMatch(this::isZoned);
    };
  }

  private boolean isZoned(Expression expression) {
    return ZONED_TYPE.matcher(context.types.getType(expression).name()).find();
  }

  private static @Nullable Expression findExplicitZone(Expression node) {
    return switch (node) {
      case Template(var texts, var operands)
          when texts.stream().anyMatch(text -> text.contains("AT TIME ZONE")) ->
          operands.getLast();
      case Call call when call.name().equals("timezone") && call.arguments().size() == 2 ->
          call.arguments().getFirst();
      case Call call
          when (call.name().equals("date_trunc") && call.arguments().size() == 3)
              || (call.name().equals("generate_series") && call.arguments().size() == 4)
              || (call.name().equals("make_timestamptz") && call.arguments().size() == 7) ->
          call.arguments().getLast();
      default -> null;
    };
  }
}
