package io.crosswind.planner.sql;

import io.crosswind.planner.sql.Expression.*;
import io.crosswind.planner.sql.FromEntry.*;
import io.crosswind.planner.sql.Query.*;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Turns the join tree of one block into a left-deep list. A subtree that cannot be part of the list
 * becomes a derived table, called a wrapper, that exposes the columns which the block uses. A
 * whole-row reference becomes a column of a wrapper too, so that an outer join makes it NULL.
 */
final class JoinFlattener {
  /** The column name of a whole-row reference. No real column has an empty name. */
  static final String WHOLE_ROW = "";

  private final AliasGenerator aliases;
  private final Set<String> wrapperAliases = new HashSet<>();
  private final Map<Column, Expression> wholeRows = new HashMap<>();

  JoinFlattener(AliasGenerator aliases) {
    this.aliases = aliases;
  }

  Select joinBlocks(Select left, JoinType type, Select right, List<Expression> on) {
    boolean isLeftNested = left.hasFullJoin() || (type == JoinType.FULL && left.from().size() > 1);
    boolean isRightNested =
        right.hasFullJoin() || (type != JoinType.INNER && right.from().size() > 1);
    Select first = isLeftNested ? wrapBlock(left) : left;
    Select second = isRightNested ? wrapBlock(right) : right;
    if (type == JoinType.INNER) {
      return Select.of(
          List.of(),
          Expressions.concat(first.from(), second.from()),
          Expressions.concat(Expressions.concat(first.where(), second.where()), on));
    }
    FromEntry entry = second.from().getFirst().withJoin(type, on);
    return first.withFrom(Expressions.concat(first.from(), List.of(entry)));
  }

  private Select wrapBlock(Select block) {
    String alias = aliases.createAlias("nested");
    wrapperAliases.add(alias);
    return Select.of(
        List.of(), List.of(FromEntry.of(alias, new Derived(block), List.of())), List.of());
  }

  Expression referenceWholeRow(FromEntry entry) {
    Column reference = new Column(entry.alias(), WHOLE_ROW);
    if (!entry.columnNames().isEmpty()) {
      wholeRows.put(reference, createRow(entry));
    }
    return reference;
  }

  private static Expression createRow(FromEntry entry) {
    List<Expression> columns = entry.listColumns();
    if (entry.relation() instanceof Table table) {
      return new Cast(
          Call.of("ROW", columns.toArray(Expression[]::new)), SqlText.quoteTableName(table.name()));
    }
    // Only a subquery can give names to the fields of an anonymous record.
    List<String> texts = new ArrayList<>(List.of("(SELECT whole_row.*::record FROM (SELECT "));
    entry.columnNames().forEach(name -> texts.add(" AS " + SqlText.quoteIdentifier(name) + ", "));
    String last = texts.removeLast();
    texts.add(last.substring(0, last.length() - 2) + ") whole_row)");
    return new Template(texts, columns);
  }

  /** Gives each wrapper its targets, and redirects the references to the entries inside it. */
  Select finishBlock(Select select) {
    if (wrapperAliases.isEmpty() && wholeRows.isEmpty()) {
      return select;
    }
    Select result = select;
    for (int i = 0; i < select.from().size(); i++) {
      FromEntry entry = result.from().get(i);
      if (wrapperAliases.contains(entry.alias()) && entry.relation() instanceof Derived derived) {
        result = exposeColumns(result, i, entry, (Select) derived.query(), Map.of());
      } else if (wholeRows.containsKey(new Column(entry.alias(), WHOLE_ROW))) {
        Column reference = new Column(entry.alias(), WHOLE_ROW);
        Map<Column, Expression> row = Map.of(reference, wholeRows.remove(reference));
        Select block =
            Select.of(List.of(), List.of(entry.withJoin(JoinType.INNER, List.of())), List.of());
        FromEntry wrapper = wrapBlock(block).from().getFirst();
        result =
            exposeColumns(result, i, wrapper.withJoin(entry.joinType(), entry.on()), block, row);
      }
    }
    return result;
  }

  private Select exposeColumns(
      Select select, int index, FromEntry wrapper, Select block, Map<Column, Expression> row) {
    Set<String> innerAliases = new HashSet<>();
    Expressions.listEntries(block).forEach(entry -> innerAliases.add(entry.alias()));
    List<FromEntry> from = new ArrayList<>(select.from());
    from.set(index, wrapper.withQuery(Select.of(List.of(), List.of(), List.of())));
    AliasGenerator columnNames = new AliasGenerator();
    Map<Column, String> exposedNames = new LinkedHashMap<>();
    Select redirected =
        Trees.rewrite(
            select.withFrom(from),
            node ->
                node instanceof Column column && innerAliases.contains(column.relation())
                    ? new Column(
                        wrapper.alias(),
                        exposedNames.computeIfAbsent(
                            column,
                            _ ->
                                columnNames.createAlias(
                                    column.name().equals(WHOLE_ROW) ? "row" : column.name())))
                    : node);
    List<Expression> targets =
        exposedNames.keySet().stream().map(column -> row.getOrDefault(column, column)).toList();
    List<FromEntry> entries = new ArrayList<>(redirected.from());
    entries.set(
        index,
        entries
            .get(index)
            .withRelation(
                new Derived(finishBlock(block.withTargets(targets))),
                List.copyOf(exposedNames.values())));
    return redirected.withFrom(entries);
  }
}
