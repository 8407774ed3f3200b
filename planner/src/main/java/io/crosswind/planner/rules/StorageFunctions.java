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
import io.crosswind.planner.algebra.WindowCall;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.VectorType;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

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
                    .findFirst()
                    .or(() -> findWindowDefinition(scalar, query.relation(), query.catalog())));
    Relation root =
        Relations.rewriteScalars(
            moved.relation(), scalar -> rewriteForTableFunction(scalar, moved.relation()));
    if (!scans.isEmpty()
        && Relations.containsScalar(
            root, scalar -> isStorageCall(scalar) && mayBeStored(getArgument(scalar), root))) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "pg_column_size and similar functions need a plain column of a table, outside set operations and grouping;"
              + " call them in the subquery that reads the table, or in a view at the source");
    }
    return new CatalogQuery(root, moved.nextVariableId(), moved.catalog());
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

  /** The size of {@code lag(x)} is the {@code lag} of the size of {@code x}. */
  private static Optional<ComputedColumns.Definition> findWindowDefinition(
      Scalar scalar, Relation relation, Catalog catalog) {
    if (!(scalar instanceof Call storageCall) || !isStorageCall(storageCall)) {
      return Optional.empty();
    }
    // A copy of the call would evaluate a volatile offset again.
    if (relation instanceof Relation.Window window
        && Relations.listScalars(window).stream().noneMatch(Scalars::isVolatile)) {
      for (WindowCall call : window.calls()) {
        if (call.variable().equals(getArgument(scalar)) && returnsFirstArgumentOrNull(call)) {
          var rowCall =
              new Call(storageCall.routine(), call.arguments().subList(0, 1), scalar.type());
          return Relations.listScans(window.input()).stream()
              .flatMap(scan -> findDefinition(rowCall, scan, catalog).stream())
              .findFirst()
              .map(definition -> definition.withWindowResult(call.variable()));
        }
      }
    }
    return Relations.listChildren(relation).stream()
        .flatMap(child -> findWindowDefinition(scalar, child, catalog).stream())
        .findFirst();
  }

  private static boolean returnsFirstArgumentOrNull(WindowCall call) {
    return call.routine().schema() == null
        && call.routine().name().matches("lag|lead|(first|last|nth)_value")
        && call.arguments().size() <= 2;
  }

  /**
   * PostgreSQL stores a table function's result in tuples, which shortens a value's header. A row
   * of one field does the same under every plan, after a header of 24 bytes.
   */
  private static Scalar rewriteForTableFunction(Scalar scalar, Relation root) {
    if (!(scalar instanceof Call call)
        || !isStorageCall(call)
        || !(getArgument(call) instanceof Variable variable)
        || !hasVariableLength(variable)
        || !Relations.contains(root, operator -> isNewFunctionResult(operator, variable, root))) {
      return scalar;
    }
    String name = call.routine().name();
    return new Scalar.Template(
        name.equals("pg_column_size")
            ? List.of("NULLIF(pg_catalog.pg_column_size(ROW(", ")) - 24, 0)")
            : List.of("pg_catalog." + name + "(", ")"),
        List.of(variable),
        List.of(call.routine()),
        call.type());
  }

  /**
   * Excludes the fields of a composite result, which can be compressed, unlike array elements. Also
   * excludes a function that returns no set, which PostgreSQL may fold, and which may return its
   * argument.
   */
  private static boolean isNewFunctionResult(Relation operator, Variable variable, Relation root) {
    if (!(operator instanceof Relation.TableFunction(var columns, var item))) {
      return false;
    }
    List<Variable> results = columns.stream().limit(item.operands().size()).toList();
    return item.texts().getFirst().startsWith("ROWS FROM")
        && results.contains(variable)
        && Scalars.returnsSet(item.operands().get(results.indexOf(variable)))
        && item.operands().stream().noneMatch(operand -> mayBeStored(operand, root))
        && IntStream.range(0, results.size())
            .allMatch(index ->
                Types.hasSameBase(results.get(index).type(), item.operands().get(index).type()));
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
