package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.UserType;
import io.crosswind.planner.schema.ValueType;
import java.util.List;

/** Keeps a node from evaluating a cast that a source defines with a function of its own. */
final class SourceCasts {
  private SourceCasts() {}

  /**
   * Throws if {@code query} has such a cast of one of {@code nodeTypes}, which a node's stage uses.
   */
  static void checkNodeTypes(Relation query, List<UserType> nodeTypes) {
    for (UserType type : nodeTypes) {
      if ((!type.casts().isEmpty()
              && Relations.containsScalar(
                  query, scalar -> scalar instanceof Scalar.Call call && mayUseCast(call, type)))
          || (type.casts().contains(new UserType.Cast("json", true))
              && Relations.formatTree(query).contains("json"))) {
        throw new QueryException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "cannot evaluate the user-defined cast of type %s outside its source; put the cast in a view there"
                .formatted(type.name()));
      }
    }
  }

  private static boolean mayUseCast(Scalar.Call call, UserType type) {
    boolean isCast =
        call.routine().syntax() == Routine.Syntax.CAST
            || call.routine()
                .implementation()
                .matches("anytextcat|textanycat|quote_literal|quote_nullable");
    String target = getElementName(call.type());
    return isCast
        && call.arguments().stream()
            .map(argument -> getElementName(argument.type()))
            .anyMatch(source ->
                (source.equals(type.name())
                        && type.casts().contains(new UserType.Cast(target, true)))
                    || (target.equals(type.name())
                        && type.casts().contains(new UserType.Cast(source, false))));
  }

  private static String getElementName(ValueType type) {
    return Types.getBaseName(Types.getElementType(type));
  }
}
