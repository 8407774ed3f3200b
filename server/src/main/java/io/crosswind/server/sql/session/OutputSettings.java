package io.crosswind.server.sql.session;

import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.algebra.Volatility;
import io.crosswind.planner.dialect.ExactText;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.rules.OutputFunctions;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.sql.parameter.SessionParameters;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Decides where DateStyle and extra_float_digits make the text of a value lossy. */
public final class OutputSettings {
  /**
   * Other styles than ISO abbreviate zones, and may swap day and month. A user type may hide any
   * type.
   */
  private static final Pattern DATE_TYPE =
      Pattern.compile("^(date|timestamp|ts(tz)?(multi)?range)|\\.");

  private static final Pattern FLOAT_TYPE =
      Pattern.compile("^(real|double|point|line|lseg|box|path|polygon|circle)|\\.");
  private static final Pattern TEXT_TYPE =
      Pattern.compile("^(text|char|bpchar|name|json|xml|cstring)|\\.");

  static final String FORMAT_FUNCTION_SQL =
      """
      CREATE FUNCTION pg_catalog.crosswind_format_value(anyelement) RETURNS text LANGUAGE sql STABLE STRICT
        SET DateStyle = 'ISO' SET extra_float_digits = 1 AS 'SELECT pg_catalog.concat($1)'\
      """;

  private OutputSettings() {}

  /** Returns whether values of {@code type} that are printed under {@code settings} parse back. */
  public static boolean isLossless(ValueType type, SessionSettings settings) {
    return (settings.dateStyle().startsWith("ISO") || !DATE_TYPE.matcher(type.name()).find())
        && (settings.extraFloatDigits() > 0 || !FLOAT_TYPE.matcher(type.name()).find());
  }

  /**
   * Makes the text of each result column parse back, although {@code query} runs under {@code
   * settings}.
   */
  static AnalyzedQuery rewriteForStorage(AnalyzedQuery query, SessionSettings settings) {
    var allocator = new VariableAllocator(query.nextVariableId());
    ExactText exactText = ExactText.createLocal(query.catalog());
    List<Assignment> assignments = new ArrayList<>();
    for (Variable column : query.relation().columns()) {
      boolean hasLossyOutput = exactText.hasLossyOutput(column.type());
      if (!hasLossyOutput && isLossless(column.type(), settings)) {
        assignments.add(Assignment.ofIdentity(column));
        continue;
      }
      var text =
          new Scalar.Template(
              List.of(hasLossyOutput ? "(" : "pg_catalog.crosswind_format_value(", ")"),
              List.of(column),
              List.of(OutputFunctions.EXACT_OUTPUT),
              hasLossyOutput ? column.type() : Types.TEXT);
      assignments.add(new Assignment(allocator.createVariable(text.type()), text));
    }
    return allocator.getNextId() == query.nextVariableId()
        ? query
        : BinaryColumnRewriter.replaceColumns(query, query.columns(), assignments, allocator);
  }

  /**
   * Returns the parameters under which {@code query} must run if its rows are to be stored. The
   * fields in an {@link ExactText} are printed under them. Throws 0A000 if those may be lossy, and
   * the query's values depend on {@code parameters}.
   */
  static SessionParameters selectForStorage(AnalyzedQuery query, SessionParameters parameters) {
    SessionSettings settings = parameters.toSettings();
    if (query.relation().columns().stream()
        .map(Variable::type)
        .filter(ExactText.createLocal(query.catalog())::hasLossyOutput)
        .allMatch(type -> isLossless(type, settings))) {
      return parameters;
    }
    if (Relations.containsScalar(query.relation(), OutputSettings::mayPrintValue)) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "storing the rows of a query that converts values to text requires DateStyle ISO and extra_float_digits of at least 1");
    }
    SessionSettings portable = settings.toPortable();
    return parameters
        .withValue("datestyle", portable.dateStyle())
        .withValue("extra_float_digits", Integer.toString(portable.extraFloatDigits()));
  }

  private static boolean mayPrintValue(Scalar node) {
    boolean readsParameter =
        Scalars.listRoutines(node).stream()
            .anyMatch(routine ->
                routine.implementation().matches("current_setting|pg_catalog.pg_settings"));
    if (readsParameter
        || Scalars.listOperands(node).stream()
            .map(operand -> operand.type().name())
            .noneMatch(
                DATE_TYPE
                    .asPredicate()
                    .or(FLOAT_TYPE.asPredicate())
                    .or(name -> name.startsWith("record")))) {
      return readsParameter;
    }
    return Scalars.listRoutines(node).stream()
        .anyMatch(routine ->
            routine.implementation().equals(Routine.TEXT_CAST)
                || (routine.volatility() != Volatility.IMMUTABLE
                    && TEXT_TYPE.matcher(node.type().name()).find()));
  }
}
