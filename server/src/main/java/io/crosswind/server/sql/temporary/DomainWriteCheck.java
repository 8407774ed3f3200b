package io.crosswind.server.sql.temporary;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.UserType;
import io.crosswind.server.local.process.LocalSettings;
import io.crosswind.server.local.process.PipelineExecutor;
import io.crosswind.server.local.schema.DomainConstraints;
import io.crosswind.server.postgres.Command;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Enforces NOT NULL and {@link UserType#writeConstraints} for one write of a temporary table. A
 * query's rows may violate them, through an outer join or a NOT VALID constraint. So the domains
 * get them after all rows are loaded, and PostgreSQL checks the values that the write converts.
 */
final class DomainWriteCheck {
  private static final String NOT_NULL_VIOLATION = "23502";

  /** IS NOT NULL would test the fields of a composite value. */
  private static final UserType.Constraint NOT_NULL =
      new UserType.Constraint("", "num_nulls(VALUE) = 0", false);

  private record Check(String domain, UserType.Constraint constraint) {}

  private final PipelineExecutor pipeline;
  private final List<Check> checks = new ArrayList<>();

  /** PostgreSQL checks constraints in the order of their names, so these come last. */
  private final String namePrefix = "~" + UUID.randomUUID() + "_";

  /** {@code sql} is the text in which the write may name other types than those of the table. */
  DomainWriteCheck(PipelineExecutor pipeline, Catalog catalog, TemporaryTable table, String sql) {
    this.pipeline = pipeline;
    for (UserType domain :
        DomainConstraints.listDomains(pipeline, catalog, table.getSqlName(), sql)) {
      if (domain.isNotNull()) {
        checks.add(new Check(domain.name(), NOT_NULL));
      }
      domain.writeConstraints().stream()
          .sorted(Comparator.comparing(UserType.Constraint::needsSource))
          .forEach(constraint -> checks.add(new Check(domain.name(), constraint)));
    }
  }

  boolean hasConstraints() {
    return !checks.isEmpty();
  }

  /** Runs {@code write} with the constraints, under {@code sessionSettings}. */
  <T> T runWrite(UnaryOperator<String> clockBinder, Command sessionSettings, Supplier<T> write) {
    if (checks.isEmpty()) {
      return write.get();
    }
    List<Command> commands = new ArrayList<>();
    commands.add(LocalSettings.createPortableOutputCommand(LocalSettings.DEFINITION_SEARCH_PATH));
    for (int index = 0; index < checks.size(); index++) {
      Check check = checks.get(index);
      String expression = check.constraint().expression();
      commands.addAll(
          DomainConstraints.createAddCommands(
              check.domain(),
              "%s%06d".formatted(namePrefix, index),
              check.constraint().needsSource()
                  ? "(%s) IS TRUE".formatted(expression)
                  : clockBinder.apply(expression)));
    }
    commands.add(sessionSettings);
    pipeline.executePipeline(commands);
    try {
      return write.get();
    } catch (QueryException failure) {
      throw translateFailure(failure);
    }
  }

  private QueryException translateFailure(QueryException failure) {
    QueryError error = failure.getError();
    Matcher message =
        Pattern.compile(
                "(?s)value for domain (.*) violates check constraint \"%s(\\d+)\""
                    .formatted(namePrefix))
            .matcher(error.message());
    if (!message.matches()) {
      return failure;
    }
    String domain = message.group(1);
    UserType.Constraint constraint = checks.get(Integer.parseInt(message.group(2))).constraint();
    if (constraint.equals(NOT_NULL)) {
      error =
          QueryError.of(
              NOT_NULL_VIOLATION, "domain %s does not allow null values".formatted(domain));
    } else if (constraint.needsSource()) {
      error =
          QueryError.of(
              SqlState.FEATURE_NOT_SUPPORTED,
              "cannot create a new value of domain %s, because only its source can check constraint \"%s\"; use the domain's base type for the column or comparison"
                  .formatted(domain, constraint.name()));
    } else {
      error =
          error.withMessage(
              "value for domain %s violates check constraint \"%s\""
                  .formatted(domain, constraint.name()));
    }
    return new QueryException(error, failure);
  }
}
