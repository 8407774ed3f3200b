package io.crosswind.server.session;

import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.UserType;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.local.LocalSettings;
import io.crosswind.server.local.PipelineExecutor;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.UUID;

/**
 * Enforces {@link UserType#writeConstraints} for one write of a temporary table. A query's rows may
 * violate them, through an outer join or a NOT VALID constraint, and their evaluation may fail, so
 * only new values are checked.
 */
final class DomainWriteCheck {
  /** {@code valuesSql} returns the values of {@code domain} as the column {@code value}. */
  private record Check(
      String domain, UserType.Constraint constraint, String valuesSql, boolean isInArray) {}

  private final PipelineExecutor pipeline;
  private final Catalog catalog;
  private final List<Check> previousChecks;

  /** Has the values of each of {@link #previousChecks}. The transaction's rollback drops it. */
  private final String snapshotTable =
      TemporaryTable.formatSqlName("snapshot_" + UUID.randomUUID());

  /**
   * The transaction of {@code pipeline} must have {@code table} as it was before the write. {@code
   * sessionSettings} is applied after its values are read.
   */
  DomainWriteCheck(
      PipelineExecutor pipeline, Catalog catalog, TemporaryTable table, Command sessionSettings) {
    this.pipeline = pipeline;
    this.catalog = catalog;
    previousChecks = table.rows().byteCount() > 0 ? listChecks(table) : List.of();
    if (previousChecks.isEmpty()) {
      return;
    }
    List<Command> commands = new ArrayList<>();
    commands.add(LocalSettings.createPortableOutputCommand(LocalSettings.DEFINITION_SEARCH_PATH));
    commands.add(
        Command.of(
            "CREATE TEMP TABLE %s (check_index int, literal text COLLATE \"C\", value_count bigint)"
                .formatted(snapshotTable)));
    for (int index = 0; index < previousChecks.size(); index++) {
      commands.add(
          Command.of(
              "INSERT INTO %s SELECT %s, format('%%L', value) COLLATE \"C\", count(*) FROM (%s) AS stored GROUP BY 2"
                  .formatted(snapshotTable, index, previousChecks.get(index).valuesSql())));
    }
    commands.add(sessionSettings);
    pipeline.executePipeline(commands);
  }

  /** Throws SQLSTATE 23514 if the write has added a violation to {@code changed}. */
  void checkTable(TemporaryTable changed) {
    List<Check> checks = listChecks(changed);
    if (checks.isEmpty()) {
      return;
    }
    List<Command> commands = new ArrayList<>();
    commands.add(Command.of("SAVEPOINT settings"));
    commands.add(LocalSettings.createPortableOutputCommand(LocalSettings.DEFINITION_SEARCH_PATH));
    int firstIndex = commands.size();
    checks.forEach(check -> commands.add(Command.of(formatViolationQuery(check))));
    commands.add(Command.of("ROLLBACK TO settings"));
    commands.add(Command.of("RELEASE settings"));
    List<CommandResult> results = pipeline.executePipeline(commands);
    for (int index = 0; index < checks.size(); index++) {
      Check check = checks.get(index);
      if (!results.get(firstIndex + index).getRows().isEmpty()) {
        throw new QueryException(
            SqlState.CHECK_VIOLATION,
            "value for domain %s violates check constraint \"%s\""
                .formatted(check.domain(), check.constraint().name()));
      }
    }
  }

  /**
   * PostgreSQL does not check a copy from another column, field or array element of the same
   * domain. Any other value is new if it occurs more often than before.
   */
  private String formatViolationQuery(Check check) {
    var conditions = new StringJoiner(" OR ");
    for (int index = 0; index < previousChecks.size(); index++) {
      Check previous = previousChecks.get(index);
      if (previous.equals(check) && !check.isInArray()) {
        conditions.add(
            "check_index = %s AND previous.value_count >= changed.value_count".formatted(index));
      } else if (previous.domain().equals(check.domain())
          && previous.constraint().equals(check.constraint())) {
        conditions.add("check_index = " + index);
      }
    }
    String expression = check.constraint().expression();
    // OFFSET 0 keeps the constraint from being evaluated for a value of the snapshot.
    return conditions.length() == 0
        ? "SELECT 1 FROM (%s) AS stored WHERE NOT (%s) LIMIT 1"
            .formatted(check.valuesSql(), expression)
        : """
        SELECT 1 FROM (
          SELECT value FROM (
            SELECT value, literal, count(*) OVER (PARTITION BY literal) AS value_count
            FROM (SELECT value, format('%%L', value) COLLATE "C" AS literal FROM (%s) AS stored) AS formatted) AS changed
          WHERE NOT EXISTS (SELECT FROM %s AS previous WHERE previous.literal = changed.literal AND (%s))
          OFFSET 0) AS added
        WHERE NOT (%s) GROUP BY 1\
        """
            .formatted(check.valuesSql(), snapshotTable, conditions, expression);
  }

  private List<Check> listChecks(TemporaryTable table) {
    List<Check> checks = new ArrayList<>();
    for (int index = 0; index < table.columns().size(); index++) {
      collectChecks(
          table.schema().columnTypes().get(index),
          "SELECT %s AS value FROM %s"
              .formatted(SqlText.quoteIdentifier(table.columns().get(index)), table.getSqlName()),
          /* isInArray= */ false,
          checks);
    }
    return checks;
  }

  /** Descends into array elements, fields and base types. */
  private void collectChecks(
      ValueType type, String valuesSql, boolean isInArray, List<Check> checks) {
    if (!Types.isUserDefined(type)) {
      return;
    }
    if (Types.isArray(type)) {
      collectChecks(
          Types.getElementType(type),
          formatNonNullSelect("unnest(value)", valuesSql),
          /* isInArray= */ true,
          checks);
      return;
    }
    for (UserType userType : catalog.userTypes()) {
      if (!userType.name().equals(type.name())) {
        continue;
      }
      for (UserType.Member member : userType.members()) {
        String memberSql =
            member.name().isEmpty()
                ? formatSelect("value::" + member.type().name(), valuesSql)
                : formatNonNullSelect(
                    "(value)." + SqlText.quoteIdentifier(member.name()), valuesSql);
        collectChecks(member.type(), memberSql, isInArray, checks);
        userType
            .writeConstraints()
            .forEach(constraint ->
                checks.add(new Check(userType.name(), constraint, memberSql, isInArray)));
      }
    }
  }

  /**
   * An assignment to one element or field fills others with NULLs that PostgreSQL does not check.
   */
  private static String formatNonNullSelect(String expression, String valuesSql) {
    return formatSelect("value", formatSelect(expression, valuesSql))
        + " WHERE num_nulls(value) = 0";
  }

  private static String formatSelect(String expression, String valuesSql) {
    return "SELECT %s AS value FROM (%s) AS stored".formatted(expression, valuesSql);
  }
}
