package io.crosswind.server.local.querytree;

import static java.util.stream.Collectors.joining;

import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.analysis.SystemCatalog;
import io.crosswind.server.local.process.LocalServer;
import io.crosswind.server.local.process.LocalSettings;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.postgres.PostgresConnection;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A statement after PostgreSQL's parse analysis.
 *
 * @param nodeText the {@code pg_node_tree}. It escapes spaces and braces in names and writes
 *     constants as numbers, so the text of a query cannot hide a field from a search.
 * @param clockLiterals what the literal {@code 'now'} gave for each type in this analysis
 */
public record QueryTree(String nodeText, Set<Constant> clockLiterals) {
  private static final String CLOCK_SQL =
      "SELECT " + ClockLiterals.SELECT_LIST + ", " + SystemCatalog.CANONICAL_OUTPUT_CALLS;
  private static final Pattern TYPE_FIELD =
      Pattern.compile(" :\\w*[tT]ype(?:id|s)? (?:(\\d+)|\\(o[ \\d]*\\))");
  private static final Pattern OID = Pattern.compile("\\d+");
  private static final Pattern JOIN_ALIAS =
      Pattern.compile(
          " :eref \\{ALIAS :aliasname ((?:\\\\.|\\S)++) (?:\\\\.|[^}])*+\\} :rtekind 2 ",
          Pattern.DOTALL);
  private static final Pattern TARGET_ENTRY =
      Pattern.compile(" :relid (\\d+) (?::inh \\w+ )?:relkind \\w :rellockmode 3 ");
  private static final Pattern CONSTANT_BYTES =
      Pattern.compile(" :consttype (?:14[23]|36[14]5|\\d{5,}) [^{}\\[]*+(\\[[^]]*+)");
  private static final Pattern OPERATOR_FIELD = Pattern.compile(" :opnos? (\\d+|\\([^)]*\\))");
  private static final Pattern FIELD_NAMES =
      Pattern.compile(
          " :eref \\{ALIAS :aliasname (?:\\\\.|\\S)++ :colnames (\\((?:\\\\.|[^)])*+\\))",
          Pattern.DOTALL);

  /**
   * Analyzes one statement as the body of a function that is rolled back. Nothing is executed.
   *
   * @param sql text that is known to parse as at most one statement
   */
  public static QueryTree analyzeStatement(
      PostgresConnection connection,
      String sql,
      List<ValueType> parameterTypes,
      Map<String, String> settings) {
    // Concurrent transactions would wait for each other on a common name.
    String function = "analysis_" + connection.getProcessId();
    boolean needsMarkers = parameterTypes.size() > ParameterMarkers.MAX_ARGUMENT_COUNT;
    var markers = new ParameterMarkers(function, needsMarkers ? parameterTypes : List.of());
    String definition =
        "CREATE FUNCTION %s.%s(%s) RETURNS pg_catalog.void BEGIN ATOMIC\n%s\n;END"
            .formatted(
                LocalServer.WORK_SCHEMA,
                function,
                needsMarkers
                    ? ""
                    : parameterTypes.stream().map(ValueType::name).collect(joining(", ")),
                needsMarkers ? markers.insertMarkers(sql) : sql);
    boolean isNested = connection.isInTransaction();
    List<Command> commands =
        new ArrayList<>(
            List.of(
                Command.of(isNested ? "SAVEPOINT analysis" : "BEGIN"),
                LocalSettings.createCommand(settings)));
    if (needsMarkers) {
      commands.addAll(markers.createFunctions());
    }
    int definitionIndex = commands.size();
    commands.addAll(
        List.of(
            Command.of(definition),
            Command.of(CLOCK_SQL).withCaching(),
            Command.of(
                    "SELECT prosqlbody FROM pg_catalog.pg_proc"
                        + " WHERE proname = $1 AND pg_catalog.octet_length(prosqlbody) <= $2::pg_catalog.int8",
                    function,
                    Long.toString(TreeSizeLimit.getMaxByteCount()))
                .withCaching(),
            Command.of(isNested ? "ROLLBACK TO analysis" : "ROLLBACK")));
    List<CommandResult> results = connection.executePipeline(commands);
    CommandResult tree = results.get(definitionIndex + 2);
    if (tree.batches().isEmpty()) {
      throw TreeSizeLimit.createError();
    }
    CommandResult.Row clock = results.get(definitionIndex + 1).getFirstRow();
    CommandResult.Row row = tree.getFirstRow();
    if (!row.getString(0).contains("{QUERY ")) {
      throw new QueryException(SqlState.SYNTAX_ERROR, "the query is empty");
    }
    return new QueryTree(
        needsMarkers
            ? ParameterMarkers.restoreTree(row.getString(0), results.get(definitionIndex - 1))
            : row.getString(0),
        IntStream.range(0, ClockLiterals.TYPES.size())
            .mapToObj(index ->
                new Constant(clock.getString(index), ValueType.of(ClockLiterals.TYPES.get(index))))
            .collect(Collectors.toSet()));
  }

  /** Returns the value of every integer field named {@code fieldName}, at any depth. */
  public Set<Long> listValues(String fieldName) {
    Set<Long> values = new LinkedHashSet<>();
    String prefix = " :" + fieldName + " ";
    for (int start = nodeText.indexOf(prefix);
        start >= 0;
        start = nodeText.indexOf(prefix, start)) {
      start += prefix.length();
      int end = start;
      while (nodeText.charAt(end) == '-' || Character.isDigit(nodeText.charAt(end))) {
        end++;
      }
      if (end > start) {
        values.add(Long.parseLong(nodeText, start, end, 10));
      }
    }
    return values;
  }

  /** Returns the value of every field that may hold a type's OID, at any depth. */
  public Set<Long> listTypeOids() {
    // The RETURNING clause of an SQL/JSON function has the field typid.
    Set<Long> oids = listValues("typid");
    TYPE_FIELD
        .matcher(nodeText)
        .results()
        .flatMap(field -> OID.matcher(field.group()).results())
        .forEach(oid -> oids.add(Long.valueOf(oid.group())));
    return oids;
  }

  public boolean isFlagSet(String fieldName) {
    return nodeText.contains(" :" + fieldName + " true ");
  }

  /**
   * Returns what PostgreSQL's deparser may fail to preserve: the operators, because some syntax
   * cannot qualify them, the field names of whole rows, because it renames duplicates, and
   * constants of xml, tsquery and imported types, because their output may be lossy.
   */
  public List<String> listResolvedNames() {
    Stream<MatchResult> fieldNames =
        nodeText.contains(" :varattno 0 ")
            ? FIELD_NAMES.matcher(nodeText).results()
            : Stream.empty();
    return Stream.concat(
            Stream.concat(OPERATOR_FIELD.matcher(nodeText).results(), fieldNames)
                .map(field -> field.group(1)),
            CONSTANT_BYTES.matcher(nodeText).results().map(field -> field.group(1)).distinct())
        .sorted()
        .toList();
  }

  /** Counts the range table entries of the relation {@code oid}. */
  public long countReferences(long oid) {
    return Pattern.compile(" :relid " + oid + " (:inh \\w+ )?:relkind ")
        .matcher(nodeText)
        .results()
        .count();
  }

  /**
   * Returns a tree in which each type among the keys of {@code replacementOids} is replaced. A node
   * of that type, other than a constant, gains the fields that {@code addedFields} has for it.
   */
  public QueryTree replaceTypes(Map<Long, Long> replacementOids, LongFunction<String> addedFields) {
    if (replacementOids.keySet().stream().noneMatch(oid -> nodeText.contains(" " + oid))) {
      return this;
    }
    String text =
        TYPE_FIELD
            .matcher(nodeText)
            .replaceAll(field -> {
              String replaced =
                  OID.matcher(field.group())
                      .replaceAll(oid ->
                          Objects.toString(
                              replacementOids.get(Long.valueOf(oid.group())), oid.group()));
              boolean gainsFields =
                  field.group(1) != null
                      && !replaced.equals(field.group())
                      && !replaced.startsWith(" :consttype ");
              return Matcher.quoteReplacement(
                  gainsFields
                      ? replaced + addedFields.apply(Long.parseLong(field.group(1)))
                      : replaced);
            });
    return new QueryTree(text, clockLiterals);
  }

  public boolean hasNonNullConstant(long typeOid) {
    return Pattern.compile(" :consttype " + typeOid + " [^{}]* :constisnull false ")
        .matcher(nodeText)
        .find();
  }

  /** Returns the aliases of the parenthesized joins. */
  public Set<String> listJoinAliases() {
    return JOIN_ALIAS
        .matcher(nodeText)
        .results()
        .map(alias -> alias.group(1).replaceAll("(?s)\\\\(.)", "$1"))
        .collect(Collectors.toSet());
  }

  /** Returns the table that an INSERT writes, which is the one with a RowExclusiveLock. */
  public long findTargetOid() {
    return Long.parseLong(
        TARGET_ENTRY.matcher(nodeText).results().findFirst().orElseThrow().group(1));
  }
}
