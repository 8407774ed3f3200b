package io.crosswind.server.local.schema;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.ArrayConstructor;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Parameter;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.lexer.ConstantLists;
import io.crosswind.server.local.querytree.LiteralConverter;
import io.crosswind.server.postgres.ArrayLiterals;
import io.crosswind.server.query.AnalyzedQuery;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Analyzes a query with a parameter in place of each of its {@link ConstantLists}, and then puts
 * one array constant where PostgreSQL has formed an array of that parameter. The parameter has the
 * type of the list's widest literal, so PostgreSQL resolves the same element type and operator.
 */
final class ListAnalyzer {
  /** The arrays whose elements mean the same in an array literal as alone. */
  private static final Map<String, Integer> OIDS_BY_ARRAY_TYPE =
      Map.ofEntries(
          Map.entry("smallint[]", 1005),
          Map.entry("integer[]", 1007),
          Map.entry("bigint[]", 1016),
          Map.entry("numeric[]", 1231),
          Map.entry("real[]", 1021),
          Map.entry("double precision[]", 1022),
          Map.entry("text[]", 1009),
          Map.entry("character varying[]", 1015),
          Map.entry("bpchar[]", 1014),
          Map.entry("bytea[]", 1001),
          Map.entry("uuid[]", 2951),
          Map.entry("inet[]", 1041),
          Map.entry("date[]", 1182),
          Map.entry("time without time zone[]", 1183),
          Map.entry("timestamp without time zone[]", 1115),
          Map.entry("timestamp with time zone[]", 1185));

  /** Only the analysis of a single literal gives these words the query's time. */
  private static final Pattern CLOCK_WORD = Pattern.compile("(?i)now|today|tomorrow|yesterday");

  private static final Set<String> WIDENED_TYPES =
      Set.of("bigint", "numeric", "real", "double precision");
  private static final int MAX_CLIENT_PARAMETER_COUNT = 1_000;

  private final QueryAnalyzer analyzer;
  private final LiteralConverter converter;

  ListAnalyzer(QueryAnalyzer analyzer, LiteralConverter converter) {
    this.analyzer = analyzer;
    this.converter = converter;
  }

  /** Returns empty if {@code sql} must be analyzed as it is, which also yields the exact error. */
  Optional<AnalyzedQuery> analyzeQuery(
      String sql, List<Integer> parameterTypeOids, SessionSettings settings, LogicalSchema schema) {
    try {
      ConstantLists lists = ConstantLists.findLists(sql);
      return lists.lists().isEmpty()
              || lists.maxParameterNumber() > MAX_CLIENT_PARAMETER_COUNT
              || sql.indexOf('\0') >= 0
          ? Optional.empty()
          : analyzeLists(lists, parameterTypeOids, settings, schema);
    } catch (QueryException failure) {
      if (sql.codePointCount(0, sql.length()) > ConstantLists.MAX_OTHER_LENGTH) {
        throw new QueryException(failure.getError().withoutPosition());
      }
      return Optional.empty();
    }
  }

  private Optional<AnalyzedQuery> analyzeLists(
      ConstantLists lists,
      List<Integer> parameterTypeOids,
      SessionSettings settings,
      LogicalSchema schema) {
    int clientCount = (int) Math.max(parameterTypeOids.size(), lists.maxParameterNumber());
    List<Integer> typeOids = new ArrayList<>(parameterTypeOids);
    typeOids.addAll(Collections.nCopies(clientCount - typeOids.size(), 0));
    lists.lists().forEach(list -> typeOids.add(list.type().oid));
    AnalyzedQuery query =
        analyzer.analyzeQuery(lists.replaceLists(clientCount + 1), typeOids, settings, schema);
    Relation relation =
        Relations.rewriteScalars(
            query.relation(),
            node -> {
              int index = findParameterNumber(node) - clientCount - 1;
              return index < 0 || hasClockWord(lists.lists().get(index), node.type())
                  ? removeTextCast(node)
                  : convertList(lists.lists().get(index), node.type(), settings, schema);
            });
    if ((AnalysisCache.dependsOnEqualLiterals(query)
            && mayHaveListInKey(query.relation(), clientCount))
        || Relations.containsScalar(
            relation, node -> node instanceof Parameter(int number, _) && number > clientCount)) {
      return Optional.empty();
    }
    return Optional.of(
        query.withBoundLiterals(lists.sql(), relation, clientCount, schema.catalog()));
  }

  /** Returns whether a list occurs elsewhere than in the condition of a filter or join. */
  private static boolean mayHaveListInKey(Relation root, int clientCount) {
    Predicate<Scalar> isList =
        node -> node instanceof Parameter(int number, _) && number > clientCount;
    Predicate<Scalar> hasList =
        node ->
            isList.test(node)
                || (node instanceof Scalar.Subquery subquery
                    && Relations.containsScalar(subquery.relation(), isList));
    return Relations.contains(
        root,
        operator ->
            !(operator instanceof Relation.Filter || operator instanceof Relation.Join)
                && Relations.listScalars(operator).stream()
                    .anyMatch(scalar -> Scalars.contains(scalar, hasList)));
  }

  /** Returns 0 unless {@code node} is a convertible array of one parameter, twice. */
  private static int findParameterNumber(Scalar node) {
    if (!(node instanceof ArrayConstructor(var elements, var type))
        || !OIDS_BY_ARRAY_TYPE.containsKey(type.name())
        || elements.size() != 2
        || !elements.getFirst().equals(elements.getLast())) {
      return 0;
    }
    Scalar element =
        elements.getFirst() instanceof Call cast
                && cast.routine().syntax() == Routine.Syntax.CAST
                && WIDENED_TYPES.contains(cast.type().name())
            ? cast.arguments().getFirst()
            : elements.getFirst();
    return element instanceof Parameter parameter ? parameter.number() : 0;
  }

  private static boolean hasClockWord(ConstantLists.Literals list, ValueType type) {
    return (type.name().startsWith("date") || type.name().startsWith("time"))
        && list.values().stream().anyMatch(each -> each != null && CLOCK_WORD.matcher(each).find());
  }

  private Constant convertList(
      ConstantLists.Literals list, ValueType type, SessionSettings settings, LogicalSchema schema) {
    return new Constant(
        converter
            .normalizeValues(
                Collections.singletonList(ArrayLiterals.encodeStrings(list.values())),
                List.of(requireNonNull(OIDS_BY_ARRAY_TYPE.get(type.name()))),
                List.of(type),
                settings,
                schema.catalog())
            .getFirst(),
        type);
  }

  /** PostgreSQL compares {@code varchar} as {@code text}, which has the same output. */
  private static Scalar removeTextCast(Scalar node) {
    return node instanceof Call cast
            && cast.routine().syntax() == Routine.Syntax.CAST
            && cast.type().name().equals("text[]")
            && cast.arguments().getFirst() instanceof Constant(String text, ValueType type)
            && type.name().equals("character varying[]")
        ? new Constant(text, cast.type())
        : node;
  }
}
