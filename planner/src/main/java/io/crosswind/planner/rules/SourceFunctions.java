package io.crosswind.planner.rules;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.request.PlanningRequest;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.LogicalTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Turns each largest expression that has a {@link Routine#isSourceOnly} call, and reads one table,
 * into a column of that table's scan, so that no plan can leave it to a node. Any other such call
 * runs at a source if its whole operator does, and otherwise fails.
 */
public final class SourceFunctions {
  /** Returns the text of an expression at a source; empty if that source cannot evaluate it. */
  public interface ExpressionPrinter {
    Optional<String> printExpression(Scalar scalar, Map<Variable, String> names, String source);
  }

  private SourceFunctions() {}

  /**
   * Returns the extensions whose routines in {@code relation} only a source can evaluate. A cast
   * from text does not count: it does what a literal does.
   */
  public static Set<String> listExtensions(Relation relation) {
    Set<String> extensions = new TreeSet<>();
    Consumer<Routine> addExtension =
        routine -> {
          if (routine.isSourceOnly() && !routine.isSourceInputCast()) {
            extensions.add(Objects.requireNonNull(routine.extension()));
          }
        };
    Relations.containsScalar(
        relation,
        node -> {
          Scalars.listRoutines(node).forEach(addExtension);
          return false;
        });
    Relations.contains(
        relation,
        operator -> {
          if (operator instanceof Relation.Aggregate aggregate) {
            aggregate.calls().forEach(call -> addExtension.accept(call.routine()));
          } else if (operator instanceof Relation.Window window) {
            window.calls().forEach(call -> addExtension.accept(call.routine()));
          }
          return false;
        });
    return extensions;
  }

  public static CatalogQuery moveToScans(
      CatalogQuery query, List<PlanningRequest.Parameter> parameters, ExpressionPrinter printer) {
    if (query.catalog().userTypes().isEmpty()
        || !Relations.containsScalar(query.relation(), SourceFunctions::isSourceOnlyCall)) {
      return query;
    }
    List<Scan> scans = Relations.listScans(query.relation());
    return ComputedColumns.moveToScans(
        query,
        (operator, scalar) ->
            isMovable(scalar)
                ? findScan(operator, scalar, scans)
                    .flatMap(scan ->
                        findDefinition(
                            bindParameters(scalar, parameters), scan, query.catalog(), printer))
                : Optional.empty());
  }

  private static boolean isSourceOnlyCall(Scalar node) {
    return Scalars.listRoutines(node).stream().anyMatch(Routine::isSourceOnly);
  }

  /** The operands of AND stay apart, so that the others still skip partitions. */
  private static boolean isMovable(Scalar scalar) {
    return !(scalar instanceof Scalar.And)
        && Scalars.contains(scalar, SourceFunctions::isSourceOnlyCall)
        && !Scalars.hasSubquery(scalar)
        && !Scalars.returnsSet(scalar);
  }

  /** A constant has a scan only if it is a whole column of that scan's rows, as a mask is. */
  private static Optional<Scan> findScan(Relation operator, Scalar scalar, List<Scan> scans) {
    Set<Variable> variables = Scalars.listVariables(scalar);
    if (!variables.isEmpty()) {
      return scans.stream().filter(scan -> scan.columns().containsAll(variables)).findFirst();
    }
    return operator instanceof Relation.Project
            && Relations.listScalars(operator).contains(scalar)
            && Relations.skipRowwiseOperators(operator) instanceof Scan scan
        ? Optional.of(scan)
        : Optional.empty();
  }

  /** A parameter that means the current time stays, and no source evaluates it. */
  private static Scalar bindParameters(Scalar scalar, List<PlanningRequest.Parameter> parameters) {
    return Scalars.rewrite(
        scalar,
        node -> {
          if (!(node instanceof Scalar.Parameter(int number, var type))) {
            return node;
          }
          String text = parameters.get(number - 1).text();
          return text != null && QueryBinder.isClockParameter(text, type)
              ? node
              : new Scalar.Constant(text, type);
        });
  }

  /**
   * A column has one text, so all the table's sources must have the extension in the same schema.
   */
  private static Optional<ComputedColumns.Definition> findDefinition(
      Scalar scalar, Scan scan, Catalog catalog, ExpressionPrinter printer) {
    Set<Variable> variables = Scalars.listVariables(scalar);
    Map<Variable, String> names = new HashMap<>();
    variables.forEach(variable ->
        ComputedColumns.findStoredName(variable, scan, catalog)
            .ifPresent(name -> names.put(variable, name)));
    if (names.size() < variables.size()) {
      return Optional.empty();
    }
    LogicalTable table = Objects.requireNonNull(catalog.tables().get(scan.table()));
    List<Optional<String>> texts =
        Stream.concat(
                table.partitions().stream().map(LogicalTable.Partition::table),
                table.copies().stream())
            .map(stored -> printer.printExpression(scalar, names, stored.source()))
            .distinct()
            .toList();
    return texts.size() != 1
        ? Optional.empty()
        : texts
            .getFirst()
            .map(sql ->
                new ComputedColumns.Definition(
                    scan,
                    sql,
                    /* canFail= */ true,
                    /* isConstantPerGroup= */ false,
                    Scalars.isStrictIn(scalar, variables)));
  }
}
