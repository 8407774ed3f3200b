package io.crosswind.planner.rules;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.VectorType;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Has the sources evaluate {@code pg_column_size} and similar functions. A node's copy of a value
 * has another header, and is not compressed.
 */
public final class StorageFunctions {
  private static final Set<String> FUNCTION_NAMES =
      Set.of("pg_column_size", "pg_column_compression", "pg_column_toast_chunk_id");

  private StorageFunctions() {}

  /** Throws if a call may read a stored value, but cannot move to that value's scan. */
  public static CatalogQuery moveToScans(CatalogQuery query) {
    if (!Relations.containsScalar(query.relation(), StorageFunctions::isStorageCall)) {
      return query;
    }
    List<Scan> scans = Relations.listScans(query.relation());
    CatalogQuery moved =
        ComputedColumns.moveToScans(
            query,
            scalar ->
                scans.stream()
                    .flatMap(scan -> findDefinition(scalar, scan, query.catalog()).stream())
                    .findFirst());
    Relation root = moved.relation();
    if (!scans.isEmpty()
        && Relations.containsScalar(
            root, scalar -> isStorageCall(scalar) && mayBeStored(getArgument(scalar), root))) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "pg_column_size and similar functions need a plain column of a table, outside set operations and grouping;"
              + " call them in the subquery that reads the table, or in a view at the source");
    }
    return moved;
  }

  private static boolean isStorageCall(Scalar scalar) {
    return scalar instanceof Call(var routine, _, _)
        && routine.schema() == null
        && FUNCTION_NAMES.contains(routine.name());
  }

  /** Skips the casts and COLLATE clauses that leave the argument's bytes unchanged. */
  private static Scalar getArgument(Scalar call) {
    Scalar argument = Scalars.listOperands(call).getFirst();
    boolean isCollate =
        argument instanceof Scalar.Template template
            && template.texts().getLast().matches(" COLLATE [^)]*\\)");
    return isCollate || isBinaryCast(argument) ? getArgument(argument) : argument;
  }

  private static boolean isBinaryCast(Scalar scalar) {
    return scalar instanceof Call(var routine, _, _)
        && List.of(Routine.BINARY_CAST, Routine.DOMAIN_CAST).contains(routine.implementation());
  }

  /** Such a cast returns its operand itself if that fits. */
  private static boolean isLengthCast(Call call) {
    return call.routine().syntax() == Routine.Syntax.CAST
        && Types.hasSameBase(call.type(), call.arguments().getFirst().type());
  }

  private static Optional<ComputedColumns.Definition> findDefinition(
      Scalar scalar, Scan scan, Catalog catalog) {
    if (!isStorageCall(scalar) || !hasVariableLength(getArgument(scalar))) {
      return Optional.empty();
    }
    return ComputedColumns.findStoredName(getArgument(scalar), scan, catalog)
        .map(name ->
            new ComputedColumns.Definition(
                scan,
                "pg_catalog.%s(%s)".formatted(((Call) scalar).routine().name(), name),
                /* canFail= */ false,
                /* isConstantPerGroup= */ false,
                /* isStrict= */ true));
  }

  private static boolean mayBeStored(Scalar value, Relation root) {
    return hasVariableLength(value)
        && switch (value) {
          case Variable variable ->
              !Relations.contains(root, operator -> computesVariable(operator, variable, root));
          case Call call when !isBinaryCast(call) && !isLengthCast(call) -> false;
          case Scalar.Subquery _ -> true;
          default -> Scalars.listOperands(value).stream().anyMatch(each -> mayBeStored(each, root));
        };
  }

  private static boolean computesVariable(Relation operator, Variable variable, Relation root) {
    return switch (operator) {
      case Relation.Project project ->
          project.assignments().stream()
              .anyMatch(each ->
                  each.variable().equals(variable)
                      && !each.value().equals(variable)
                      && !mayBeStored(each.value(), root));
      case Relation.Aggregate aggregate ->
          aggregate.calls().stream()
              .anyMatch(call ->
                  call.variable().equals(variable)
                      && call.routine().name().matches(".*agg|sum|avg"));
      default -> false;
    };
  }

  private static boolean hasVariableLength(Scalar value) {
    return switch (VectorType.of(value.type())) {
      case TEXT, PADDED_TEXT, DECIMAL, OPAQUE -> true;
      default -> false;
    };
  }
}
