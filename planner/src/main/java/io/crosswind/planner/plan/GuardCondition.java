package io.crosswind.planner.plan;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Template;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.error.RaisedError;
import java.util.ArrayList;
import java.util.List;

/**
 * A condition that fails like an {@link Operation.Guard} when a private PostgreSQL evaluates it.
 */
public final class GuardCondition {
  private static final List<Routine> MARKER = List.of(Routine.ofFunction("pg_failed_guard"));

  private GuardCondition() {}

  /** The subquery keeps PostgreSQL from evaluating the cast while it plans. */
  public static Scalar createCondition(long guardId) {
    return new Template(
        List.of("(SELECT pg_catalog.format(", ", ", "))::boolean"),
        List.of(
            new Constant(RaisedError.encodeError(Operation.Guard.SQL_STATE, "%s"), Types.TEXT),
            Constant.ofBigint(guardId)),
        MARKER,
        Types.BOOLEAN);
  }

  public static List<Long> listGuardIds(Relation relation) {
    List<Long> ids = new ArrayList<>();
    Relations.visit(
        relation,
        operator -> {
          if (operator instanceof Relation.Filter(var _, Template condition)
              && condition.routines().equals(MARKER)) {
            ids.add(
                Long.valueOf(requireNonNull(((Constant) condition.operands().getLast()).text())));
          }
        });
    return ids;
  }
}
