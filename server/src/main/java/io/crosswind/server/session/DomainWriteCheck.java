package io.crosswind.server.session;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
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

/**
 * Enforces {@link UserType#writeConstraints} for one write of a temporary table. A query's rows may
 * violate them, through an outer join or a NOT VALID constraint, so only a new violation fails.
 */
final class DomainWriteCheck {
  /** {@code valuesSql} returns the values of {@code domain} as the column {@code value}. */
  private record Check(String domain, UserType.Constraint constraint, String valuesSql) {}

  private record Violation(String domain, String constraintName, String value) {}

  private final PipelineExecutor pipeline;
  private final Catalog catalog;
  private final Multiset<Violation> previousViolations;

  /** The transaction of {@code pipeline} must have {@code table} as it was before the write. */
  DomainWriteCheck(PipelineExecutor pipeline, Catalog catalog, TemporaryTable table) {
    this.pipeline = pipeline;
    this.catalog = catalog;
    previousViolations = readViolations(table);
  }

  /** Throws SQLSTATE 23514 if the write has added a violation to {@code changed}. */
  void checkTable(TemporaryTable changed) {
    Multisets.difference(readViolations(changed), previousViolations).stream()
        .findFirst()
        .ifPresent(violation -> {
          throw new QueryException(
              SqlState.CHECK_VIOLATION,
              "value for domain %s violates check constraint \"%s\""
                  .formatted(violation.domain(), violation.constraintName()));
        });
  }

  private Multiset<Violation> readViolations(TemporaryTable table) {
    List<Check> checks = new ArrayList<>();
    for (int index = 0; index < table.columns().size(); index++) {
      collectChecks(
          table.schema().columnTypes().get(index),
          "SELECT %s AS value FROM %s"
              .formatted(SqlText.quoteIdentifier(table.columns().get(index)), table.getSqlName()),
          checks);
    }
    Multiset<Violation> violations = LinkedHashMultiset.create();
    if (checks.isEmpty()) {
      return violations;
    }
    List<Command> commands = new ArrayList<>();
    commands.add(Command.of("SAVEPOINT settings"));
    commands.add(LocalSettings.createPortableOutputCommand(LocalSettings.DEFINITION_SEARCH_PATH));
    int firstIndex = commands.size();
    for (Check check : checks) {
      commands.add(
          Command.of(
              "SELECT format('%%L', value) COLLATE \"C\", count(*) FROM (%s) AS stored WHERE NOT (%s) GROUP BY 1"
                  .formatted(check.valuesSql(), check.constraint().expression())));
    }
    commands.add(Command.of("ROLLBACK TO settings"));
    commands.add(Command.of("RELEASE settings"));
    List<CommandResult> results = pipeline.executePipeline(commands);
    for (int index = 0; index < checks.size(); index++) {
      Check check = checks.get(index);
      for (CommandResult.Row row : results.get(firstIndex + index).getRows()) {
        violations.add(
            new Violation(check.domain(), check.constraint().name(), row.getString(0)),
            Math.toIntExact(row.getLong(1)));
      }
    }
    return violations;
  }

  /** Descends into array elements, fields and base types. */
  private void collectChecks(ValueType type, String valuesSql, List<Check> checks) {
    if (!Types.isUserDefined(type)) {
      return;
    }
    if (Types.isArray(type)) {
      collectChecks(Types.getElementType(type), formatSelect("unnest(value)", valuesSql), checks);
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
                : formatSelect("(value)." + SqlText.quoteIdentifier(member.name()), valuesSql)
                    + " WHERE num_nulls(value) = 0";
        collectChecks(member.type(), memberSql, checks);
        userType
            .writeConstraints()
            .forEach(constraint -> checks.add(new Check(userType.name(), constraint, memberSql)));
      }
    }
  }

  private static String formatSelect(String expression, String valuesSql) {
    return "SELECT %s AS value FROM (%s) AS stored".formatted(expression, valuesSql);
  }
}
