package io.crosswind.server.sql.temporary;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.query.AnalyzedQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Finds the result columns that may contain a domain value that the query parses from text, JSON or
 * XML, or casts for its INSERT. The query does that without the constraints of {@link
 * DomainWriteCheck}.
 */
public final class ParsedColumns {
  private static final Pattern PARSING_ROUTINE =
      Pattern.compile(
          "jsonb?_(populate|to)_record(set)?|" + Routine.TEXT_CAST + "|" + Routine.ARRAY_CAST);
  private static final Pattern PARSING_SYNTAX =
      Pattern.compile("(JSON_(QUERY|VALUE|TABLE|SERIALIZE|OBJECT|ARRAY)|XMLTABLE)\\(");
  private static final Pattern TEXT_TYPE = Pattern.compile("(?s)text( COLLATE .*)?");

  private final Catalog catalog;
  private final int clientParameterCount;

  /** The column type of each parameter after those of the client. */
  private final List<String> storedTypes;

  private final Set<Variable> parsedVariables = new HashSet<>();

  /** The text of the temporary tables' stored values. Its conversion creates no new value. */
  private final Set<Scalar> storedTexts = new HashSet<>();

  private final Map<Integer, List<Variable>> columnsByTableId = new HashMap<>();

  private ParsedColumns(AnalyzedQuery query, Catalog catalog) {
    this.catalog = catalog;
    clientParameterCount = query.listClientParameterTypeOids().size();
    storedTypes =
        query.temporaryTables().stream().flatMap(table -> table.types().stream()).toList();
  }

  public static List<Integer> listIndexes(AnalyzedQuery query, Catalog catalog) {
    var analysis = new ParsedColumns(query, catalog);
    int previousCount;
    // The step of a recursion reads its own columns.
    do {
      previousCount = analysis.parsedVariables.size();
      analysis.visitRelation(query.relation());
    } while (analysis.parsedVariables.size() > previousCount);
    List<Variable> columns = query.relation().columns();
    return IntStream.range(0, columns.size())
        .filter(index ->
            analysis.isParsed(columns.get(index)) && Types.isUserDefined(columns.get(index).type()))
        .boxed()
        .toList();
  }

  private void visitRelation(Relation relation) {
    if (relation instanceof Relation.With with) {
      columnsByTableId.put(with.tableId(), with.definition().columns());
    } else if (relation instanceof Relation.Recursion recursion) {
      columnsByTableId.put(recursion.tableId(), recursion.columns());
    }
    Relations.listChildren(relation).forEach(this::visitRelation);
    List<Variable> columns = relation.columns();
    switch (relation) {
      case Relation.TableFunction function -> {
        markStoredTexts(function);
        if (isConversion(function.item()) || Scalars.contains(function.item(), this::isParsed)) {
          parsedVariables.addAll(columns);
        }
      }
      case Relation.Project project ->
          project
              .assignments()
              .forEach(
                  assignment -> markVariable(assignment.variable(), List.of(assignment.value())));
      case Relation.Aggregate aggregate ->
          aggregate.calls().forEach(call -> markVariable(call.variable(), call.arguments()));
      case Relation.Window window ->
          window.calls().forEach(call -> markVariable(call.variable(), call.arguments()));
      case Relation.Values values -> values.rows().forEach(row -> markColumns(columns, row));
      case Relation.SetOperation _, Relation.Recursion _ ->
          Relations.listInputs(relation).forEach(input -> markColumns(columns, input.columns()));
      case Relation.CommonTableScan scan ->
          markColumns(columns, Objects.requireNonNull(columnsByTableId.get(scan.tableId())));
      default -> {}
    }
  }

  /** A column of type text needs no conversion, so any cast of it is the client's. */
  private void markStoredTexts(Relation.TableFunction function) {
    List<String> types = new ArrayList<>();
    Scalars.visit(
        function.item(),
        node -> {
          if (node instanceof Scalar.Parameter(int number, _)
              && number > clientParameterCount
              && number <= clientParameterCount + storedTypes.size()) {
            types.add(storedTypes.get(number - clientParameterCount - 1));
          }
        });
    for (int index = 0; index < types.size(); index++) {
      if (!TEXT_TYPE.matcher(types.get(index)).matches()) {
        storedTexts.add(function.columns().get(index));
      }
    }
  }

  private boolean hasOmittedConstraint(ValueType domain) {
    return catalog.userTypes().stream()
        .filter(type -> type.name().equals(domain.name()))
        .anyMatch(type ->
            type.hasOmittedConstraint()
                || type.members().stream()
                    .anyMatch(base -> base.name().isEmpty() && hasOmittedConstraint(base.type())));
  }

  private void markColumns(List<Variable> columns, List<? extends Scalar> values) {
    for (int index = 0; index < columns.size(); index++) {
      markVariable(columns.get(index), List.of(values.get(index)));
    }
  }

  private void markVariable(Variable variable, List<Scalar> operands) {
    if (operands.stream().anyMatch(this::isParsed)) {
      parsedVariables.add(variable);
    }
  }

  private boolean isParsed(Scalar scalar) {
    return mayContainDomain(scalar.type())
        && switch (scalar) {
          case Variable variable -> parsedVariables.contains(variable);
          case Scalar.Subquery subquery ->
              subquery.relation().columns().stream().anyMatch(this::isParsed);
          default ->
              isConversion(scalar)
                  || Scalars.listOperands(scalar).stream().anyMatch(this::isParsed);
        };
  }

  private boolean isConversion(Scalar scalar) {
    if (scalar instanceof Scalar.Template template
        && PARSING_SYNTAX.matcher(template.texts().getFirst()).find()) {
      return true;
    }
    return Scalars.listRoutines(scalar).stream()
            .map(Routine::implementation)
            .anyMatch(name ->
                name.equals(Routine.DOMAIN_CAST)
                    ? hasOmittedConstraint(scalar.type())
                    : PARSING_ROUTINE.matcher(name).matches())
        && !Scalars.contains(scalar, storedTexts::contains);
  }

  private static boolean mayContainDomain(ValueType type) {
    return Types.isUserDefined(type) || type.name().startsWith(Types.RECORD.name());
  }
}
