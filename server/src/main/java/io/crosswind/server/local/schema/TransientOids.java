package io.crosswind.server.local.schema;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Parameter;
import io.crosswind.planner.algebra.Scalar.Template;
import io.crosswind.planner.algebra.Types;
import io.crosswind.server.analysis.TreeTranslator;
import io.crosswind.server.postgres.Command;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Temporary tables and uncommitted views get new OIDs in each statement, but clients pass an OID
 * from one catalog query to the next. This maps recent OIDs back to names. Thread-safe.
 */
public final class TransientOids {
  private static final int MAX_OID_COUNT = 50_000;
  private static final String RELATIONS_SQL =
      """
      SELECT oid, format('%s.%I', CASE relpersistence WHEN 't' THEN 'pg_temp' ELSE 'public' END, relname)
      FROM pg_catalog.pg_class WHERE relnamespace = pg_my_temp_schema() OR (relkind = 'v' AND relnamespace = to_regnamespace('public'))\
      """;

  private final Cache<String, String> namesByOid =
      Caffeine.newBuilder()
          .maximumSize(MAX_OID_COUNT)
          .expireAfterWrite(Duration.ofMinutes(10))
          .executor(Runnable::run)
          .build();

  /** Returns a command that records the relations that its transaction adds to {@code schema}. */
  public Command createRecordingCommand(LogicalSchema schema) {
    return Command.of(RELATIONS_SQL)
        .withResultListener(result ->
            result.getRows().stream()
                .filter(row -> !schema.relationNames().containsKey(row.getLong(0)))
                .forEach(row -> namesByOid.put(row.getString(0), row.getString(1))));
  }

  /** Makes each constant or parameter that is a recorded OID look up the current one. */
  public Relation replaceOids(Relation relation, List<@Nullable String> parameterValues) {
    return Relations.rewriteScalars(
        relation,
        node -> {
          String value =
              switch (node) {
                case Constant constant -> constant.text();
                case Parameter parameter -> parameterValues.get(parameter.number() - 1);
                default -> null;
              };
          String name =
              value != null && node.type().name().matches("oid|regclass")
                  ? namesByOid.getIfPresent(value)
                  : null;
          return name == null
              ? node
              : new Template(
                  List.of("to_regclass(", ")::" + node.type().name()),
                  List.of(new Constant(name, Types.TEXT)),
                  List.of(TreeTranslator.PRIVATE_SYNTAX),
                  node.type());
        });
  }
}
