package io.crosswind.planner.sql;

import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.sql.Expression.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A relation in FROM, and how it joins the entries before it.
 *
 * @param columnNames the relation's columns in order; empty for a {@link SystemTable} that keeps
 *     its own names
 * @param on the conjuncts of an outer join; empty for an inner join
 */
public record FromEntry(
    String alias,
    Relation relation,
    List<String> columnNames,
    JoinType joinType,
    List<Expression> on) {
  /** Returns an inner-joined entry. */
  public static FromEntry of(String alias, Relation relation, List<String> columnNames) {
    return new FromEntry(alias, relation, columnNames, JoinType.INNER, List.of());
  }

  public FromEntry withRelation(Relation newRelation, List<String> newColumnNames) {
    return new FromEntry(alias, newRelation, newColumnNames, joinType, on);
  }

  public FromEntry withQuery(Query query) {
    return withRelation(new Derived(query), columnNames);
  }

  public FromEntry withJoin(JoinType newJoinType, List<Expression> newOn) {
    return new FromEntry(alias, relation, columnNames, newJoinType, newOn);
  }

  public boolean isInner() {
    return joinType == JoinType.INNER;
  }

  public List<Expression> listColumns() {
    return columnNames.stream().<Expression>map(name -> new Column(alias, name)).toList();
  }

  public enum JoinType {
    INNER,
    LEFT,
    FULL
  }

  /** What a FROM entry reads. */
  public sealed interface Relation {}

  /**
   * A table of the logical schema.
   *
   * @param isOnly whether ONLY excludes its inheritance children
   * @param sample its TABLESAMPLE clause
   */
  public record Table(TableName name, boolean isOnly, @Nullable Expression sample)
      implements Relation {}

  /** A table of the private PostgreSQL's own catalog; {@code name} is SQL text. */
  public record SystemTable(String name) implements Relation {}

  /** A subquery, which may refer to earlier entries. */
  public record Derived(Query query) implements Relation {}

  /** A function call; {@code columnTypes} is empty unless it has a column definition list. */
  public record FunctionScan(Expression call, List<String> columnTypes) implements Relation {}

  public record CommonTableReference(String name) implements Relation {}

  /** The output of a fragment, which the optimizer computes in other stages. */
  public record FragmentReference(int fragmentId) implements Relation {}
}
