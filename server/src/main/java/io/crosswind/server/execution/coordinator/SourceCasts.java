package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.UserType;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Keeps a node from evaluating a cast that a source defines with a function of its own. */
final class SourceCasts {
  private SourceCasts() {}

  /**
   * Throws if {@code query} has such a cast of one of {@code nodeTypes}, which a node's stage uses.
   */
  static void checkNodeTypes(Relation query, List<UserType> nodeTypes) {
    for (UserType type : nodeTypes) {
      if ((!type.castTypes().isEmpty()
              && Relations.containsScalar(
                  query, scalar -> scalar instanceof Scalar.Call call && mayUseCast(call, type)))
          || (type.castTypes().contains("json") && Relations.formatTree(query).contains("json"))) {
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
    List<String> typeNames =
        Stream.concat(Stream.of(call.type()), call.arguments().stream().map(Scalar::type))
            .map(each -> Types.getBaseName(Types.getElementType(each)))
            .toList();
    return isCast
        && typeNames.contains(type.name())
        && !Collections.disjoint(typeNames, type.castTypes());
  }
}
