package io.crosswind.server.sql.session;

import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.dialect.EnvironmentDependencies;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.PendingImports;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.query.AnalyzedQuery;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** Refuses a query whose answer can change with the first import of a source. */
final class PendingImportCheck {
  /** For an integer, these resolve to another function than for a {@code numeric}. */
  private static final Set<String> OVERLOADED_FUNCTIONS =
      Set.of(
          "sqrt",
          "exp",
          "ln",
          "log",
          "log10",
          "pow",
          "power",
          "^",
          "round",
          "trunc",
          "ceil",
          "ceiling",
          "floor",
          "sign",
          "width_bucket",
          "pg_typeof");

  /** These only count or select values, so their result widens as their argument does. */
  private static final Set<String> SELECTING_FUNCTIONS =
      Set.of("count", "min", "max", "first_value", "last_value", "nth_value", "lag", "lead");

  private PendingImportCheck() {}

  /** Throws 57P03 with the name of such a source. */
  static void checkQuery(AnalyzedQuery query, SessionSettings settings) {
    PendingImports pending = query.catalog().pendingImports();

    if (!pending.localeSources().isEmpty()
        && !query.tables().isEmpty()
        && new EnvironmentDependencies(query.relation(), settings)
            .usesDefaultCollation(query.catalog())) {
      throw new QueryException(
          QueryError.of(
                  SqlState.CANNOT_CONNECT_NOW,
                  "the query depends on the default collation, which is unknown until source \"%s\" has been reached once or postgres.locale is set"
                      .formatted(pending.localeSources().getFirst()))
              .withSource(pending.localeSources().getFirst()));
    }
    pending
        .sourcesByTable()
        .forEach((table, sources) -> {
          if (query.tables().contains(table) && dependsOnWidening(query.relation(), table)) {
            throw new QueryException(
                QueryError.of(
                        SqlState.CANNOT_CONNECT_NOW,
                        "the query depends on the exact column types of table \"%s\", which are unknown until source \"%s\" has been reached; cast integer columns to numeric and real columns to double precision"
                            .formatted(table.name(), sources.getFirst()))
                    .withSource(sources.getFirst()));
          }
        });
  }

  /** Only the widening of an integer to {@code numeric}, or of {@code real}, changes values. */
  private static boolean dependsOnWidening(Relation query, TableName table) {
    Set<Variable> variables = findWidenableVariables(query, table);
    Predicate<Scalar> isReal =
        scalar ->
            Types.getElementType(scalar.type()).name().equals("real")
                && mayWiden(scalar, variables);

    BiPredicate<Routine, List<Scalar>> computesWithReal =
        (routine, arguments) ->
            !SELECTING_FUNCTIONS.contains(routine.name()) && arguments.stream().anyMatch(isReal);

    return query.columns().stream().anyMatch(isReal)
        || Relations.contains(
            query,
            operator ->
                switch (operator) {
                  case Relation.Aggregate aggregate ->
                      aggregate.calls().stream()
                          .anyMatch(
                              call -> computesWithReal.test(call.routine(), call.arguments()));
                  case Relation.Window window ->
                      window.calls().stream()
                          .anyMatch(
                              call -> computesWithReal.test(call.routine(), call.arguments()));
                  default -> false;
                })
        || Relations.containsScalar(
            query,
            scalar -> {
              List<Scalar> operands = Scalars.listOperands(scalar);
              if (!isCastToDouble(scalar) && operands.stream().anyMatch(isReal)) {
                return true;
              }
              return scalar instanceof Call call
                  && ((call.routine().name().equals("/") && mayWiden(call, variables))
                      || (OVERLOADED_FUNCTIONS.contains(call.routine().name())
                          && !call.type().equals(Types.NUMERIC)
                          && Scalars.contains(call, node -> mayWiden(node, variables))));
            });
  }

  private static Set<Variable> findWidenableVariables(Relation query, TableName table) {
    Set<Variable> variables = new HashSet<>();
    int previousCount;
    do {
      previousCount = variables.size();
      Relations.visit(
          query,
          operator ->
              variables.addAll(
                  switch (operator) {
                    case Relation.Scan scan ->
                        scan.table().equals(table) ? scan.columns() : List.of();
                    case Relation.Project project ->
                        project.assignments().stream()
                            .filter(each -> mayWiden(each.value(), variables))
                            .map(Assignment::variable)
                            .toList();
                    case Relation.Aggregate aggregate ->
                        aggregate.calls().stream()
                            .filter(call -> !call.routine().name().equals("count"))
                            .map(AggregateCall::variable)
                            .toList();
                    default -> Relations.listDefinedVariables(operator);
                  }));
    } while (variables.size() > previousCount);
    return variables;
  }

  private static boolean mayWiden(Scalar scalar, Set<Variable> variables) {
    ValueType type = Types.getElementType(scalar.type());
    return (Types.isInteger(type) || type.name().equals("real"))
        && (scalar instanceof Variable variable
            ? variables.contains(variable)
            : scalar instanceof Scalar.Subquery
                || Scalars.listOperands(scalar).stream()
                    .anyMatch(operand -> mayWiden(operand, variables)));
  }

  private static boolean isCastToDouble(Scalar scalar) {
    return scalar instanceof Call call
        && call.routine().syntax() == Routine.Syntax.CAST
        && Types.getElementType(call.type()).name().equals("double precision");
  }
}
