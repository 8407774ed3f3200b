package io.crosswind.planner.algebra;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Template;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.schema.TableName;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An operator that yields a multiset of rows. */
public sealed interface Relation {
  /** Returns the output columns, in order. There may be none. */
  List<Variable> columns();

  /**
   * The UNION ALL of some partitions of a logical table.
   *
   * @param columnNames the logical name of each of {@code columns}
   * @param partitionIndexes indexes into the table's partitions
   * @param sample the TABLESAMPLE clause
   * @param isVolatile whether two scans in one snapshot may yield different rows
   */
  record Scan(
      TableName table,
      List<String> columnNames,
      List<Variable> columns,
      List<Integer> partitionIndexes,
      boolean isOnly,
      @Nullable Template sample,
      boolean isVolatile)
      implements Relation {
    public Scan withColumns(List<String> newNames, List<Variable> newColumns) {
      return new Scan(table, newNames, newColumns, partitionIndexes, isOnly, sample, isVolatile);
    }

    public Scan withPartitions(List<Integer> newIndexes) {
      return new Scan(table, columnNames, columns, newIndexes, isOnly, sample, isVolatile);
    }
  }

  /** Literal rows. A SELECT without FROM reads one row of no columns. */
  record Values(List<Variable> columns, List<List<Scalar>> rows) implements Relation {
    public static final Values SINGLE_ROW = new Values(List.of(), List.of(List.of()));

    public static Values createEmpty(List<Variable> columns) {
      return new Values(List.copyOf(columns), List.of());
    }
  }

  /**
   * A FROM item that reads no source: functions, XMLTABLE, or a table of the private PostgreSQL.
   */
  record TableFunction(List<Variable> columns, Template item) implements Relation {}

  /** The rows of a stage's input number {@code index}. */
  record Input(int index, List<Variable> columns) implements Relation {}

  record Filter(Relation input, Scalar condition) implements Relation {
    @Override
    public List<Variable> columns() {
      return input.columns();
    }
  }

  /** {@code returnsSets} tells whether an assignment calls a set-returning function. */
  record Project(Relation input, List<Assignment> assignments, boolean returnsSets)
      implements Relation {
    @Override
    public List<Variable> columns() {
      return Lists.transform(assignments, Assignment::variable);
    }
  }

  /** A join. It is dependent (LATERAL) if {@code right} uses a column of {@code left}. */
  record Join(JoinKind kind, Relation left, Relation right, Scalar condition) implements Relation {
    @Override
    public List<Variable> columns() {
      return kind == JoinKind.SEMI || kind == JoinKind.ANTI
          ? left.columns()
          : concat(left.columns(), right.columns());
    }
  }

  /**
   * GROUP BY, or DISTINCT if there are no calls. Without keys it yields one row.
   *
   * @param groupingSets subsets of {@code keys}; empty for the one set of all keys
   */
  record Aggregate(
      Relation input,
      List<Variable> keys,
      List<List<Variable>> groupingSets,
      List<AggregateCall> calls)
      implements Relation {
    @Override
    public List<Variable> columns() {
      return concat(keys, Lists.transform(calls, AggregateCall::variable));
    }
  }

  /** Appends its calls to each row. They all see the rows in one order, also among peers. */
  record Window(
      Relation input,
      List<Variable> partitionKeys,
      List<SortKey> order,
      WindowFrame frame,
      List<WindowCall> calls)
      implements Relation {
    @Override
    public List<Variable> columns() {
      return concat(input.columns(), Lists.transform(calls, WindowCall::variable));
    }

    public WindowFrame getFrame(WindowCall call) {
      return Objects.requireNonNullElse(call.frame(), frame);
    }

    /** Returns {@link #frame}, then the frames that calls have instead. */
    public List<WindowFrame> listFrames() {
      return Stream.concat(
              Stream.of(frame), calls.stream().flatMap(call -> Stream.ofNullable(call.frame())))
          .toList();
    }
  }

  /** The first row in {@code order} for each value of {@code keys}. */
  record DistinctOn(Relation input, List<Variable> keys, List<SortKey> order) implements Relation {
    @Override
    public List<Variable> columns() {
      return input.columns();
    }
  }

  record Sort(Relation input, List<SortKey> order) implements Relation {
    @Override
    public List<Variable> columns() {
      return input.columns();
    }
  }

  /**
   * ORDER BY with OFFSET and LIMIT. If {@code order} is empty, it keeps the order of its input.
   *
   * @param count a {@code bigint}, like {@code offset}; the constant NULL for no limit
   */
  record Limit(Relation input, List<SortKey> order, Scalar offset, Scalar count, boolean hasTies)
      implements Relation {
    public static final Constant NO_OFFSET = Constant.ofBigint(0);
    public static final Constant NO_COUNT = new Constant(null, Types.BIGINT);

    /**
     * Returns {@code OFFSET 0}. Only {@link Leakproofness leakproof} expressions may move below it.
     */
    public static Limit createBarrier(Relation input) {
      return new Limit(input, List.of(), NO_OFFSET, NO_COUNT, false);
    }

    /** Returns whether it removes no row. */
    public boolean isBarrier() {
      return offset.equals(NO_OFFSET) && count.equals(NO_COUNT);
    }

    @Override
    public List<Variable> columns() {
      return input.columns();
    }
  }

  /**
   * Combines inputs by column position. UNION without ALL is an {@link Aggregate} of this. The
   * columns of each input have the types of {@code columns}, apart from modifiers.
   */
  record SetOperation(SetOperator operator, List<Relation> inputs, List<Variable> columns)
      implements Relation {}

  /** Evaluates {@code definition} at most once for all {@link CommonTableScan}s in {@code body}. */
  record With(int tableId, Relation definition, Relation body) implements Relation {
    @Override
    public List<Variable> columns() {
      return body.columns();
    }
  }

  /** Reads a {@link With} or the working table of a {@link Recursion}, by column position. */
  record CommonTableScan(int tableId, List<Variable> columns) implements Relation {}

  /** WITH RECURSIVE. {@code step} reads the previous iteration as table {@code tableId}. */
  record Recursion(
      int tableId, Relation base, Relation step, boolean isDistinct, List<Variable> columns)
      implements Relation {}

  /** All but {@code INNER} and {@code SEMI} preserve the left input. {@code ANTI} is NOT EXISTS. */
  enum JoinKind {
    INNER,
    LEFT,
    FULL,
    SEMI,
    ANTI;

    /** See {@link Relations#isMonotonic}. */
    public boolean isMonotonic(int inputIndex) {
      return this == INNER || this == SEMI || (this != FULL && inputIndex == 0);
    }
  }

  /** All but {@code UNION_ALL} have two inputs. */
  enum SetOperator {
    UNION_ALL,
    INTERSECT,
    INTERSECT_ALL,
    EXCEPT,
    EXCEPT_ALL
  }

  private static List<Variable> concat(List<Variable> first, List<Variable> second) {
    return ImmutableList.<Variable>builder().addAll(first).addAll(second).build();
  }
}
