package io.crosswind.server.local.process;

import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.server.postgres.ArrayLiterals;
import io.crosswind.server.postgres.Command;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Applies settings to one transaction, so that pooled connections keep no session state. */
public final class LocalSettings {
  /** The path of generated DDL, under which a temporary table's row type hides no other type. */
  public static final String DEFINITION_SEARCH_PATH = "pg_catalog, public, pg_temp";

  private LocalSettings() {}

  public static Map<String, String> toParameters(SessionSettings settings) {
    Map<String, String> parameters = new HashMap<>(settings.toStageParameters());
    parameters.put("search_path", settings.searchPath());
    return parameters;
  }

  public static Command createCommand(Map<String, String> parameters) {
    return Command.of(
            """
            SELECT pg_catalog.count(pg_catalog.set_config(name, value, true))
            FROM unnest($1::pg_catalog.text[], $2::pg_catalog.text[]) setting(name, value)\
            """,
            ArrayLiterals.encodeStrings(parameters.keySet()),
            ArrayLiterals.encodeStrings(parameters.values()))
        .withCaching();
  }

  /**
   * Returns the command after which values print in a form that reads the same under any settings,
   * and names in one that resolves under {@code searchPath}.
   */
  public static Command createPortableOutputCommand(String searchPath) {
    return createCommand(
        Map.of(
            "search_path",
            searchPath,
            "DateStyle",
            "ISO",
            "IntervalStyle",
            "iso_8601",
            "extra_float_digits",
            "1"));
  }

  /**
   * Returns the commands that run {@code statement}, which is printed SQL, in a read-only
   * transaction. It is parsed with pg_catalog first, because built-in names are unqualified, and
   * with public, because IS DISTINCT FROM, NULLIF, CASE and row comparisons cannot qualify an
   * extension's operator. It is executed under the client's path, which {@code current_schema} and
   * the output of {@code regclass} depend on.
   */
  public static List<Command> createReadOnlyPipeline(
      Map<String, String> parameters, Command statement) {
    String path = parameters.getOrDefault("search_path", "public");
    String parsingPath = path.isBlank() ? "pg_catalog, public" : "pg_catalog, " + path + ", public";
    Map<String, String> readOnlyParameters = new HashMap<>(parameters);
    readOnlyParameters.put("transaction_read_only", "on");
    if (!path.equals("public")) {
      readOnlyParameters.put("search_path", parsingPath);
      statement.withCommandBeforeExecution(
          Command.of("SELECT pg_catalog.set_config('search_path', $1, true)", path));
    }
    return List.of(createCommand(readOnlyParameters), statement);
  }
}
