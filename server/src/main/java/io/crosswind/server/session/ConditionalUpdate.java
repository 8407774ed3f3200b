package io.crosswind.server.session;

import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import io.crosswind.server.local.ParameterMarkers;
import io.crosswind.server.postgres.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An UPDATE as two statements, so that a {@link DomainWriteCheck} of its new values does not apply
 * to the literals and parameters of its condition.
 */
record ConditionalUpdate(
    String target,
    String assignments,
    String condition,
    List<@Nullable String> parameterValues,
    List<Integer> parameterTypeOids) {
  /** Returns empty if the UPDATE {@code sql} has no condition. */
  static Optional<ConditionalUpdate> parseUpdate(
      String sql, List<@Nullable String> parameterValues, List<Integer> parameterTypeOids) {
    List<SqlToken> tokens = SqlLexer.tokenizeSql(sql);
    int setIndex = UtilityExpressions.findToken(tokens, 2, "set");
    int whereIndex = UtilityExpressions.findToken(tokens, setIndex, "where");
    if (whereIndex == tokens.size()) {
      return Optional.empty();
    }
    return Optional.of(
        new ConditionalUpdate(
            sql.substring(tokens.getFirst().end(), tokens.get(setIndex).start()),
            sql.substring(tokens.get(setIndex).end(), tokens.get(whereIndex).start()),
            sql.substring(tokens.get(whereIndex).end()),
            parameterValues,
            parameterTypeOids));
  }

  /** Returns the query for one array with the {@code ctid} of each matching row, or NULL. */
  Command createRowIdQuery() {
    return Command.of(
            "SELECT pg_catalog.array_agg(ctid) FROM %s WHERE %s".formatted(target, condition),
            parameterValues.toArray(String[]::new))
        .withParameterTypes(parameterTypeOids);
  }

  /** Returns the UPDATE of {@code rowIds}, without the parameters that only the condition uses. */
  Command createUpdate(@Nullable String rowIds) {
    List<@Nullable String> values = new ArrayList<>();
    List<Integer> typeOids = new ArrayList<>();
    String renumbered =
        ParameterMarkers.replaceParameters(
            assignments,
            number -> {
              values.add(parameterValues.get(number - 1));
              typeOids.add(parameterTypeOids.get(number - 1));
              return "$" + values.size();
            });
    values.add(rowIds);
    return Command.of(
            "UPDATE %s SET %s WHERE ctid = ANY ($%d)".formatted(target, renumbered, values.size()),
            values.toArray(String[]::new))
        .withParameterTypes(typeOids);
  }
}
