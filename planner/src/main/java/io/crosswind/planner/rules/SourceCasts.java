package io.crosswind.planner.rules;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.request.PlannerOptions;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.UserType;
import io.crosswind.planner.schema.ValueType;
import java.util.List;
import java.util.Optional;

/** Keeps a node from evaluating a cast that a source defines with a function of its own. */
public final class SourceCasts {
  private static final Routine CONCATENATION = Routine.ofOperator("||", "textcat", "text", "text");

  private SourceCasts() {}

  /**
   * Has the sources evaluate such casts of their own columns, unless {@code options} forbid errors
   * on rows that the query removes later.
   */
  public static CatalogQuery moveToScans(CatalogQuery query, PlannerOptions options) {
    Catalog catalog = query.catalog();
    if (catalog.userTypes().stream().allMatch(type -> type.casts().isEmpty())
        || options.disabledRewrites().contains(Normalizer.FALLIBLE_PUSHDOWN)) {
      return query;
    }
    Relation relation =
        Relations.rewriteScalars(query.relation(), node -> expandConcatenation(node, catalog));
    List<Scan> scans = Relations.listScans(relation);
    return ComputedColumns.moveToScans(
        new CatalogQuery(relation, query.nextVariableId(), catalog),
        scalar ->
            scans.stream()
                .flatMap(scan -> findDefinition(scalar, scan, catalog).stream())
                .findFirst());
  }

  /** {@code ||} casts an operand of another type to text, unless it is NULL. */
  private static Scalar expandConcatenation(Scalar node, Catalog catalog) {
    return node instanceof Scalar.Call(var routine, var arguments, var type)
            && routine.implementation().matches("anytextcat|textanycat")
            && arguments.stream()
                .anyMatch(each ->
                    each instanceof Scalar.Variable
                        && hasOutputCast(each.type(), Types.TEXT, catalog))
        ? new Scalar.Call(
            CONCATENATION,
            arguments.stream()
                .map(each -> Types.isString(each.type()) ? each : createStrictCast(each))
                .toList(),
            type)
        : node;
  }

  private static Scalar createStrictCast(Scalar operand) {
    return new Scalar.Case(
        List.of(new Scalar.NullTest(operand, true)),
        List.of(new Scalar.Constant(null, Types.TEXT), Scalars.createCast(operand, Types.TEXT)),
        Types.TEXT);
  }

  private static Optional<ComputedColumns.Definition> findDefinition(
      Scalar scalar, Scan scan, Catalog catalog) {
    boolean isStrict =
        scalar instanceof Scalar.Case choice
            && choice.conditions().getFirst() instanceof Scalar.NullTest test
            && choice.equals(createStrictCast(test.operand()));
    Scalar cast = isStrict ? ((Scalar.Case) scalar).results().getLast() : scalar;
    if (!(cast instanceof Scalar.Call(var routine, var arguments, var target)
        && routine.syntax() == Routine.Syntax.CAST
        && arguments.getFirst() instanceof Scalar.Variable operand
        && hasOutputCast(operand.type(), target, catalog))) {
      return Optional.empty();
    }
    boolean isEnum =
        findType(operand.type(), catalog).stream().anyMatch(type -> !type.labels().isEmpty());
    String pattern =
        isStrict
            ? "CASE WHEN pg_catalog.num_nulls(%1$s) = 0 THEN CAST(%1$s AS %2$s) END"
            : "CAST(%s AS %s)";
    return ComputedColumns.findStoredName(operand, scan, catalog)
        .map(name ->
            new ComputedColumns.Definition(
                scan,
                pattern.formatted(name, target.name()),
                /* canFail= */ true,
                /* isConstantPerGroup= */ isEnum,
                isStrict));
  }

  private static boolean hasOutputCast(ValueType source, ValueType target, Catalog catalog) {
    return !Types.isArray(source)
        && findType(source, catalog).stream()
            .anyMatch(type -> hasCast(type, target.name(), /* isOutput= */ true));
  }

  /** The catalog lists {@code bpchar} as {@code character}. */
  private static boolean hasCast(UserType type, String otherName, boolean isOutput) {
    return type.casts()
        .contains(
            new UserType.Cast(otherName.equals("bpchar") ? "character" : otherName, isOutput));
  }

  /** Returns the imported type whose casts apply to {@code type}, or to its elements. */
  private static Optional<UserType> findType(ValueType type, Catalog catalog) {
    String name = resolveBaseName(type, catalog);
    return catalog.userTypes().stream().filter(each -> each.name().equals(name)).findFirst();
  }

  /** Skips arrays and domains. */
  private static String resolveBaseName(ValueType type, Catalog catalog) {
    return listMembers(type, catalog).stream()
        .filter(member -> member.name().isEmpty())
        .findFirst()
        .map(base -> resolveBaseName(base.type(), catalog))
        .orElse(getElementName(type));
  }

  private static List<UserType.Member> listMembers(ValueType type, Catalog catalog) {
    String name = getElementName(type);
    return catalog.userTypes().stream()
        .filter(each -> each.name().equals(name))
        .flatMap(each -> each.members().stream())
        .toList();
  }

  /**
   * Throws if {@link #moveToScans} leaves such a cast of one of {@code nodeTypes}, which a node's
   * stage uses.
   */
  public static void checkNodeTypes(
      CatalogQuery analyzed, PlannerOptions options, List<UserType> nodeTypes) {
    if (nodeTypes.stream().anyMatch(type -> !type.casts().isEmpty())) {
      Relation query = moveToScans(analyzed, options).relation();
      nodeTypes.forEach(type -> checkType(query, type, analyzed.catalog()));
    }
  }

  /** Throws if {@code query}, which runs wholly on a node, has such a cast. */
  public static void checkNodeQuery(Relation query, Catalog catalog) {
    for (UserType type : catalog.userTypes()) {
      if (!type.casts().isEmpty()
          && Relations.containsScalar(query, node -> containsType(node.type(), type, catalog))) {
        checkType(query, type, catalog);
      }
    }
  }

  private static boolean containsType(ValueType container, UserType type, Catalog catalog) {
    return getElementName(container).equals(type.name())
        || listMembers(container, catalog).stream()
            .anyMatch(member -> containsType(member.type(), type, catalog));
  }

  private static void checkType(Relation query, UserType type, Catalog catalog) {
    if ((!type.casts().isEmpty()
            && Relations.containsScalar(
                query,
                scalar -> scalar instanceof Scalar.Call call && mayUseCast(call, type, catalog)))
        || (hasCast(type, "json", /* isOutput= */ true)
            && Relations.formatTree(query).contains("json"))) {
      throw createCastError(type);
    }
  }

  public static QueryException createCastError(UserType type) {
    return new QueryException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "cannot evaluate the user-defined cast of type %s outside its source; put the cast in a view there"
            .formatted(type.name()));
  }

  private static boolean mayUseCast(Scalar.Call call, UserType type, Catalog catalog) {
    if (call.routine().syntax() != Routine.Syntax.CAST
        && !call.routine()
            .implementation()
            .matches("anytextcat|textanycat|quote_literal|quote_nullable")) {
      return false;
    }
    String target = resolveBaseName(call.type(), catalog);
    return call.arguments().stream()
        .map(argument -> resolveBaseName(argument.type(), catalog))
        .anyMatch(source ->
            (source.equals(type.name()) && hasCast(type, target, /* isOutput= */ true))
                || (target.equals(type.name()) && hasCast(type, source, /* isOutput= */ false)));
  }

  private static String getElementName(ValueType type) {
    return Types.getBaseName(Types.getElementType(type));
  }
}
