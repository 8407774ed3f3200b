package io.crosswind.planner.rules;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.UserType;
import io.crosswind.planner.schema.ValueType;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Keeps a node from evaluating a cast that a source defines with a function of its own. */
public final class SourceCasts {
  private static final Routine CONCATENATION = Routine.ofOperator("||", "textcat", "text", "text");

  private SourceCasts() {}

  /** Has the sources evaluate such casts of their own columns. */
  public static CatalogQuery moveToScans(CatalogQuery query) {
    Map<String, UserType> types =
        query.catalog().userTypes().stream()
            .filter(type -> !type.casts().isEmpty())
            .collect(toMap(UserType::name, type -> type));
    if (types.isEmpty()) {
      return query;
    }
    Relation relation =
        Relations.rewriteScalars(query.relation(), node -> expandConcatenation(node, types));
    List<Scan> scans = Relations.listScans(relation);
    return ComputedColumns.moveToScans(
        new CatalogQuery(relation, query.nextVariableId(), query.catalog()),
        scalar ->
            scans.stream()
                .flatMap(scan -> findDefinition(scalar, scan, query.catalog(), types).stream())
                .findFirst());
  }

  /** {@code ||} casts an operand of another type to text. */
  private static Scalar expandConcatenation(Scalar node, Map<String, UserType> types) {
    return node instanceof Scalar.Call(var routine, var arguments, var type)
            && routine.implementation().matches("anytextcat|textanycat")
            && arguments.stream().anyMatch(each -> hasOutputCast(each.type(), Types.TEXT, types))
        ? new Scalar.Call(
            CONCATENATION,
            arguments.stream()
                .map(each ->
                    Types.isString(each.type()) ? each : Scalars.createCast(each, Types.TEXT))
                .toList(),
            type)
        : node;
  }

  private static Optional<ComputedColumns.Definition> findDefinition(
      Scalar scalar, Scan scan, Catalog catalog, Map<String, UserType> types) {
    if (!(scalar instanceof Scalar.Call(var routine, var arguments, var target)
        && routine.syntax() == Routine.Syntax.CAST
        && arguments.getFirst() instanceof Scalar.Variable operand
        && hasOutputCast(operand.type(), target, types))) {
      return Optional.empty();
    }
    boolean isEnum = !requireNonNull(types.get(operand.type().name())).labels().isEmpty();
    return ComputedColumns.findStoredName(operand, scan, catalog)
        .map(name ->
            new ComputedColumns.Definition(
                scan,
                "CAST(%s AS %s)".formatted(name, target.name()),
                /* canFail= */ true,
                /* isConstantPerGroup= */ isEnum,
                /* isStrict= */ false));
  }

  private static boolean hasOutputCast(
      ValueType source, ValueType target, Map<String, UserType> types) {
    UserType type = types.get(source.name());
    return type != null && type.casts().contains(new UserType.Cast(target.name(), true));
  }

  /**
   * Throws if {@link #moveToScans} leaves such a cast of one of {@code nodeTypes}, which a node's
   * stage uses.
   */
  public static void checkNodeTypes(CatalogQuery analyzed, List<UserType> nodeTypes) {
    if (nodeTypes.stream().allMatch(type -> type.casts().isEmpty())) {
      return;
    }
    Relation query = moveToScans(analyzed).relation();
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
