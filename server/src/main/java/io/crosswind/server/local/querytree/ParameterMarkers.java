package io.crosswind.server.local.querytree;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import io.crosswind.server.local.process.LocalServer;
import io.crosswind.server.postgres.ArrayLiterals;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Carries parameters through the analysis of a function body, although a function has at most 100
 * arguments. {@code $7} becomes a call {@code marker(7)} of a function that returns its type, and
 * the calls become parameters again in the tree .
 */
public final class ParameterMarkers {
  static final int MAX_ARGUMENT_COUNT = 100;

  private static final Pattern CALL_NODE =
      Pattern.compile(
          "\\{FUNCEXPR :funcid (\\d+) :funcresulttype (\\d+) [^{}]* :funccollid (\\d+) [^{}]*"
              + "\\{CONST [^{}]* :constvalue 4 \\[ ([-\\d ]+) \\]\\}\\) :location -?\\d+\\}");

  private final List<ValueType> parameterTypes;
  private final Map<ValueType, String> functionsByType = new LinkedHashMap<>();

  /** The functions' names start with {@code prefix}. */
  ParameterMarkers(String prefix, List<ValueType> parameterTypes) {
    this.parameterTypes = parameterTypes;
    parameterTypes.forEach(
        type -> functionsByType.putIfAbsent(type, prefix + "_" + functionsByType.size()));
  }

  /** Returns the commands that create the functions. The last one lists their OIDs. */
  List<Command> createFunctions() {
    List<Command> commands = new ArrayList<>();
    functionsByType.forEach((type, function) ->
        commands.add(
            Command.of(
                "CREATE FUNCTION %s.%s(pg_catalog.int4) RETURNS %s LANGUAGE sql IMMUTABLE AS ''"
                    .formatted(LocalServer.WORK_SCHEMA, function, type.name()))));
    commands.add(
        Command.of(
            "SELECT oid FROM pg_catalog.pg_proc WHERE proname = ANY ($1::pg_catalog.name[])",
            ArrayLiterals.encodeStrings(functionsByType.values())));
    return commands;
  }

  String insertMarkers(String sql) {
    return replaceParameters(
        sql,
        number ->
            "(%s.%s(%d))"
                .formatted(
                    LocalServer.WORK_SCHEMA,
                    functionsByType.get(parameterTypes.get(number - 1)),
                    number));
  }

  /** Replaces each {@code $number} in {@code sql} with the result of {@code formatter}. */
  public static String replaceParameters(String sql, IntFunction<String> formatter) {
    List<SqlToken> tokens = SqlLexer.tokenizeSql(sql);
    var marked = new StringBuilder();
    int copiedEnd = 0;
    for (int index = 1; index < tokens.size(); index++) {
      if (tokens.get(index - 1).matches("$")) {
        // The lexer takes the dot of $1.field for a decimal point.
        String digits = CharMatcher.is('.').trimTrailingFrom(tokens.get(index).value());
        int number = Integer.parseInt(digits);
        marked
            .append(sql, copiedEnd, tokens.get(index - 1).start())
            .append(formatter.apply(number));
        copiedEnd = tokens.get(index).start() + digits.length();
      }
    }
    return marked.append(sql, copiedEnd, sql.length()).toString();
  }

  /** {@code functionOids} is the result of the last command of {@link #createFunctions}. */
  static String restoreTree(String nodeText, CommandResult functionOids) {
    Set<String> oids =
        functionOids.getRows().stream().map(row -> row.getString(0)).collect(Collectors.toSet());
    return CALL_NODE
        .matcher(nodeText)
        .replaceAll(call ->
            !oids.contains(call.group(1))
                ? "$0"
                : "{PARAM :paramkind 0 :paramid %d :paramtype $2 :paramtypmod -1 :paramcollid $3 :location -1}"
                    .formatted(decodeDatum(call.group(4))));
  }

  /** A tree lists a constant's eight bytes as they are in memory. */
  private static long decodeDatum(String bytes) {
    ByteBuffer datum = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.nativeOrder());
    Splitter.on(' ').split(bytes).forEach(each -> datum.put((byte) Integer.parseInt(each)));
    return datum.getLong(0);
  }
}
