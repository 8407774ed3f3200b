package io.crosswind.planner.optimizer.rewrite;

import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.FromEntry.Derived;
import io.crosswind.planner.sql.FromEntry.JoinType;
import io.crosswind.planner.sql.Query.Select;
import io.crosswind.planner.sql.Query.SetOperation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Entries of one block that become one fragment, with the conjuncts that it evaluates. */
public final class JoinGroup {
  /** In the block's order. The first joins the rest of the block; the others join the group. */
  public final List<FromEntry> members = new ArrayList<>();

  public final Set<String> aliases = new HashSet<>();
  public final List<Expression> where = new ArrayList<>();

  /** Expressions whose value decides which source holds a row of the group. */
  public final Set<Expression> partitionKeys = new HashSet<>();

  /** Empty if a node evaluates the group. */
  public List<String> sources;

  /** A table whose declared values map {@link #partitionKeys} to sources. */
  public @Nullable TableName partitionedTable;

  public JoinGroup(FromEntry entry, List<String> sources) {
    this.sources = sources;
    members.add(entry);
    aliases.add(entry.alias());
  }

  public String getAlias() {
    return members.getFirst().alias();
  }

  /** Returns whether the group is a derived table that is a UNION ALL. */
  public boolean isUnion() {
    return sources.isEmpty()
        && members.getFirst().relation() instanceof Derived(SetOperation union)
        && union.operator().equals("UNION ALL");
  }

  /** Returns whether work on the group can be done nearer to its tables, on parts of its rows. */
  public boolean isDistributed() {
    return !sources.isEmpty() || isUnion();
  }

  public boolean isInner() {
    return members.getFirst().isInner();
  }

  /** Returns whether {@code expression} has columns, and only those of this group. */
  public boolean coversColumns(Expression expression) {
    Set<String> used = Expressions.findFreeAliases(expression);
    return !used.isEmpty() && aliases.containsAll(used);
  }

  /** Returns the group's join, with {@code targets}. */
  public Select createBody(List<Expression> targets) {
    List<FromEntry> from = new ArrayList<>(members);
    from.set(0, from.getFirst().withJoin(JoinType.INNER, List.of()));
    return Select.of(targets, from, List.copyOf(where));
  }
}
