package io.crosswind.planner.sql;

import io.crosswind.planner.sql.Expression.*;
import io.crosswind.planner.sql.FromEntry.*;
import io.crosswind.planner.sql.Query.*;
import java.util.List;
import java.util.function.Consumer;

/** Prints trees as SQL. A subclass supplies the names that depend on where the SQL runs. */
public class SqlPrinter {
  protected final StringBuilder output = new StringBuilder();

  public final String printQuery(Query query) {
    output.setLength(0);
    appendQuery(query);
    return output.toString();
  }

  /** Returns the FROM item of a table. {@code sampleClause} is empty if it has none. */
  protected String formatTable(Table table, String alias, String sampleClause) {
    return (table.isOnly() ? "ONLY " : "")
        + SqlText.quoteTableName(table.name())
        + " "
        + SqlText.quoteIdentifier(alias)
        + (sampleClause.isEmpty() ? "" : " " + sampleClause);
  }

  protected String formatTypeName(String type) {
    return type;
  }

  /** Appends a FROM item, without its alias, that has the columns of {@code entry}. */
  protected void appendFragment(FromEntry entry, int fragmentId) {
    output.append("fragment_").append(fragmentId);
  }

  protected void appendKeyFilter(KeyFilter filter) {
    output.append("key_filter(");
    appendExpression(filter.operand());
    output.append(')');
  }

  /** Returns the conjuncts of a WHERE or ON clause that are to be printed. */
  protected List<Expression> selectConjuncts(List<Expression> conjuncts) {
    return conjuncts;
  }

  protected void appendConstant(Constant constant) {
    String text = constant.text();
    if (text != null
        && constant.type().equals("integer")
        && !text.isEmpty()
        && text.length() < 10
        && text.chars().allMatch(character -> character >= '0' && character <= '9')) {
      output.append(text);
      return;
    }
    output.append(text == null ? "NULL" : SqlText.quoteLiteral(text));
    if (!constant.type().equals("unknown")) {
      output.append("::").append(formatTypeName(constant.type()));
    }
  }

  protected final void appendQuery(Query query) {
    switch (query) {
      case Select select -> appendSelect(select);
      case SetOperation(var operator, var branches) ->
          appendList(branches, " " + operator + " ", this::appendSubquery);
      case Values(var rows) -> {
        output.append("VALUES ");
        appendList(rows, ", ", row -> appendEnclosed("(", row, ", ", ")"));
      }
      case With(var isRecursive, var tables, var body) -> {
        output.append(isRecursive ? "WITH RECURSIVE " : "WITH ");
        appendList(tables, ", ", this::appendCommonTable);
        output.append(body instanceof With ? " SELECT * FROM (" : " ");
        appendQuery(body);
        output.append(body instanceof With ? ") nested_with" : "");
      }
    }
  }

  protected final void appendSubquery(Query query) {
    output.append('(');
    appendQuery(query);
    output.append(')');
  }

  private void appendCommonTable(CommonTable table) {
    output.append(SqlText.quoteIdentifier(table.name()));
    appendColumnNames(table.columnNames(), List.of());
    output.append(table.isMaterialized() ? " AS MATERIALIZED " : " AS ");
    appendSubquery(table.query());
    if (table.searchClauses() != null) {
      output.append(' ');
      appendExpression(table.searchClauses());
    }
  }

  private void appendSelect(Select select) {
    output.append("SELECT ");
    List<Expression> distinctOn = select.distinctOn();
    if (distinctOn != null) {
      output.append(distinctOn.isEmpty() ? "DISTINCT " : "DISTINCT ON (");
      appendList(distinctOn, ", ", this::appendKey);
      output.append(distinctOn.isEmpty() ? "" : ") ");
    }
    appendList(select.targets(), ", ", this::appendExpression);
    for (int i = 0; i < select.from().size(); i++) {
      output.append(formatJoinKeyword(select.from(), i));
      appendEntry(select.from().get(i), i == 0);
    }
    appendClause(" WHERE ", selectConjuncts(select.where()));
    Grouping grouping = select.grouping();
    if (grouping != null) {
      output.append(grouping.isDistinct() ? " GROUP BY DISTINCT " : " GROUP BY ");
      output.append(grouping.keys().isEmpty() ? "()" : "");
      appendList(grouping.keys(), ", ", this::appendKey);
      appendClause(" HAVING ", grouping.having());
    }
    appendOrder(" ORDER BY ", select.orderBy());
    Limit limit = select.limit();
    if (limit != null && limit.offset() != null) {
      appendEnclosed(" OFFSET (", List.of(limit.offset()), "", ")");
    }
    if (limit != null && limit.count() != null) {
      output.append(limit.hasTies() ? " FETCH FIRST (" : " LIMIT ");
      appendExpression(limit.count());
      output.append(limit.hasTies() ? ") ROWS WITH TIES" : "");
    }
  }

  private void appendClause(String keyword, List<Expression> conjuncts) {
    if (!conjuncts.isEmpty()) {
      appendEnclosed(keyword, conjuncts, " AND ", "");
    }
  }

  /** Prefers a comma, because PostgreSQL reorders only a limited number of explicit joins. */
  private static String formatJoinKeyword(List<FromEntry> from, int index) {
    if (index == 0) {
      return " FROM ";
    }
    if (!from.get(index).isInner()) {
      return " " + from.get(index).joinType() + " JOIN ";
    }
    return from.stream().skip(index).allMatch(FromEntry::isInner) ? ", " : " CROSS JOIN ";
  }

  private void appendEntry(FromEntry entry, boolean isFirst) {
    switch (entry.relation()) {
      case Table table -> {
        int start = output.length();
        if (table.sample() != null) {
          appendExpression(table.sample());
        }
        output.replace(
            start, output.length(), formatTable(table, entry.alias(), output.substring(start)));
      }
      case SystemTable(var name) -> output.append(name);
      case CommonTableReference(var name) -> output.append(SqlText.quoteIdentifier(name));
      case FragmentReference(var fragmentId) -> appendFragment(entry, fragmentId);
      case FunctionScan(var call, var _) when call instanceof Constant || call instanceof Cast ->
          // A bound now() is no longer a call, which is all that FROM accepts.
          appendEnclosed("COALESCE(", List.of(call), "", ")");
      case FunctionScan scan -> appendExpression(scan.call());
      case Derived(var query) -> {
        output.append(isFirst ? "" : "LATERAL ");
        appendSubquery(query);
      }
    }
    if (!(entry.relation() instanceof Table)) {
      output.append(' ').append(SqlText.quoteIdentifier(entry.alias()));
    }
    switch (entry.relation()) {
      case Table _, CommonTableReference _ -> {}
      case FunctionScan scan -> appendColumnNames(entry.columnNames(), scan.columnTypes());
      case SystemTable _, Derived _, FragmentReference _ ->
          appendColumnNames(entry.columnNames(), List.of());
    }
    if (!entry.isInner()) {
      output.append(" ON ");
      appendExpression(Expressions.combineConjuncts(selectConjuncts(entry.on())));
    }
  }

  private void appendColumnNames(List<String> names, List<String> types) {
    for (int i = 0; i < names.size(); i++) {
      output.append(i == 0 ? "(" : ", ").append(SqlText.quoteIdentifier(names.get(i)));
      output.append(i < types.size() ? " " + types.get(i) : "");
    }
    output.append(names.isEmpty() ? "" : ")");
  }

  /** Appends a sort or grouping key. A bare integer there would be a column position. */
  private void appendKey(Expression key) {
    appendExpression(
        key instanceof Constant constant && constant.type().equals("integer")
            ? new Cast(key, "integer")
            : key);
  }

  private void appendOrder(String keyword, List<SortKey> keys) {
    output.append(keys.isEmpty() ? "" : keyword);
    appendList(
        keys,
        ", ",
        key -> {
          appendKey(key.expression());
          output.append(key.direction());
        });
  }

  protected void appendExpression(Expression expression) {
    switch (expression) {
      case Column(var relation, var name) -> {
        output.append(SqlText.quoteIdentifier(relation)).append('.');
        output.append(
            name.equals(JoinFlattener.WHOLE_ROW) ? "*::record" : SqlText.quoteIdentifier(name));
      }
      case Constant constant -> appendConstant(constant);
      case Parameter(var number) -> output.append('$').append(number);
      case Cast(var operand, var type) ->
          appendEnclosed("(", List.of(operand), "", ")::" + formatTypeName(type));
      case Operator(var symbol, var left, var right) ->
          appendEnclosed("(", List.of(left, right), " " + symbol + " ", ")");
      case ArrayComparison(var symbol, var isAny, var left, var array) ->
          appendEnclosed(
              "(", List.of(left, array), " " + symbol + (isAny ? " ANY (" : " ALL ("), "))");
      case ArrayConstructor(var elements) -> appendEnclosed("ARRAY[", elements, ", ", "]");
      case And(var operands) -> appendEnclosed("(", operands, " AND ", ")");
      case Or(var operands) -> appendEnclosed("(", operands, " OR ", ")");
      case Not(var operand) -> appendEnclosed("(NOT ", List.of(operand), "", ")");
      case NullTest(var operand, var isNull) ->
          appendEnclosed("(", List.of(operand), "", isNull ? " IS NULL)" : " IS NOT NULL)");
      case KeyFilter filter -> appendKeyFilter(filter);
      case Call call -> appendCall(call);
      case Sublink link -> appendSublink(link);
      case Template(var texts, var operands) -> {
        for (int i = 0; i < operands.size(); i++) {
          output.append(texts.get(i));
          appendExpression(operands.get(i));
        }
        output.append(texts.getLast());
      }
    }
  }

  private void appendCall(Call call) {
    output.append(call.name()).append(call.isDistinct() ? "(DISTINCT " : "(");
    boolean isGroupingSet = call.name().equals("ROLLUP") || call.name().equals("CUBE");
    appendList(call.arguments(), ", ", isGroupingSet ? this::appendKey : this::appendExpression);
    appendOrder(call.isWithinGroup() ? ") WITHIN GROUP (ORDER BY " : " ORDER BY ", call.orderBy());
    output.append(')');
    if (call.filter() != null) {
      appendEnclosed(" FILTER (WHERE ", List.of(call.filter()), "", ")");
    }
    Window window = call.window();
    if (window != null) {
      output.append(window.partitionBy().isEmpty() ? " OVER (" : " OVER (PARTITION BY ");
      appendList(window.partitionBy(), ", ", this::appendKey);
      appendOrder(" ORDER BY ", window.orderBy());
      if (window.frame() != null) {
        output.append(' ');
        appendExpression(window.frame());
      }
      output.append(')');
    }
  }

  private void appendSublink(Sublink link) {
    boolean isComparison = !link.operands().isEmpty();
    if (isComparison) {
      // Without the outer ROW, a single row operand would be compared field by field.
      boolean isNestedRow =
          link.operands().size() == 1
              && link.operands().getFirst() instanceof Call call
              && call.name().equals("ROW");
      appendEnclosed(
          isNestedRow ? "(ROW(" : "((", link.operands(), ", ", ") " + link.symbol() + " ");
    }
    if (link.kind() != SublinkKind.SCALAR && link.kind() != SublinkKind.ROW) {
      output.append(link.kind()).append(' ');
    }
    appendSubquery(link.query());
    output.append(isComparison ? ")" : "");
  }

  private void appendEnclosed(
      String prefix, List<Expression> items, String separator, String suffix) {
    output.append(prefix);
    appendList(items, separator, this::appendExpression);
    output.append(suffix);
  }

  private <T> void appendList(List<T> items, String separator, Consumer<T> appender) {
    for (int i = 0; i < items.size(); i++) {
      output.append(i == 0 ? "" : separator);
      appender.accept(items.get(i));
    }
  }
}
