package io.crosswind.server.local.schema;

import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.UserType;
import io.crosswind.server.dependency.TypeUsage;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import io.crosswind.server.local.process.LocalServer;
import io.crosswind.server.local.process.PipelineExecutor;
import io.crosswind.server.postgres.Command;
import java.util.List;
import java.util.Set;

/** Adds constraints to imported domains, in a transaction that must be rolled back. */
public final class DomainConstraints {
  private DomainConstraints() {}

  /**
   * Returns the domains that lack a constraint, and that the table {@code quotedName} or {@code
   * sql} may use.
   */
  public static List<UserType> listDomains(
      PipelineExecutor pipeline, Catalog catalog, String quotedName, String sql) {
    List<UserType> domains =
        catalog.userTypes().stream()
            .filter(type -> type.isNotNull() || !type.writeConstraints().isEmpty())
            .toList();
    if (domains.isEmpty()) {
      return domains;
    }
    List<String> identifiers =
        SqlLexer.tokenizeSql(sql).stream()
            .filter(SqlToken::isIdentifier)
            .map(SqlToken::value)
            .distinct()
            .toList();
    Set<String> usedKeys =
        TypeUsage.readTableUsages(pipeline::executePipeline, quotedName, identifiers, catalog)
            .keySet();
    return domains.stream().filter(domain -> usedKeys.contains("TYPE " + domain.name())).toList();
  }

  /**
   * The commands lock neither the domain nor its tables, but wait for another transaction that uses
   * the same {@code constraintName}. They reset the role.
   */
  public static List<Command> createAddCommands(
      String domainName, String constraintName, String expression) {
    return List.of(
        Command.of("SET LOCAL ROLE " + LocalServer.SCHEMA_ROLE),
        Command.of(
            "ALTER DOMAIN %s ADD CONSTRAINT %s CHECK (%s) NOT VALID"
                .formatted(domainName, SqlText.quoteIdentifier(constraintName), expression)),
        Command.of("SET LOCAL ROLE NONE"));
  }
}
