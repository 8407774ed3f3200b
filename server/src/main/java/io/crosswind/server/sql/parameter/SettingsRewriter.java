package io.crosswind.server.sql.parameter;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Template;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.analysis.SystemRelations;
import io.crosswind.server.query.AnalyzedQuery;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Makes {@code current_setting}, {@code pg_backend_pid} and {@code pg_settings} return a session's
 * values. The private PostgreSQL's connections are shared, and have only those that affect
 * evaluation.
 */
public final class SettingsRewriter {
  private static final ValueType JSON = ValueType.of("json");

  private SettingsRewriter() {}

  static boolean readsSettings(AnalyzedQuery query) {
    return Relations.containsScalar(
        query.relation(),
        node -> isSettingCall(node) || isSettingsView(node) || isProcessIdCall(node));
  }

  /** {@code parameters} are the values as SHOW prints them, by lower-case name. */
  public static AnalyzedQuery rewriteQuery(AnalyzedQuery query, Map<String, String> parameters) {
    if (parameters.isEmpty()) {
      return query;
    }
    ObjectNode object = JsonNodeFactory.instance.objectNode();
    new TreeMap<>(parameters).forEach(object::put);
    var values = new Constant(object.toString(), JSON);
    return query.withRelation(
        Relations.rewriteScalars(
            query.relation(),
            node ->
                isProcessIdCall(node)
                    ? new Constant(
                        parameters.getOrDefault(SessionParameters.BACKEND_PID, "0"), node.type())
                    : rewriteNode(node, values)));
  }

  private static Scalar rewriteNode(Scalar node, Constant values) {
    if (isSettingCall(node)) {
      return new Template(
          List.of("COALESCE(", " ->> lower(", " COLLATE \"C\"), ", ")"),
          List.of(values, Scalars.listOperands(node).getFirst(), node),
          List.of(),
          node.type());
    }
    if (isSettingsView(node)) {
      return new Template(
          List.of(
              "(SELECT changed.* FROM ",
              " AS original, json_extract_path_text(",
              ", lower(name COLLATE \"C\")) AS value, json_populate_record(original, json_build_object('setting', COALESCE("
                  + "CASE WHEN unit IS NULL THEN value WHEN unit = 'ms' THEN (date_part('epoch', value::interval) * 1000)::bigint::text END,"
                  + " setting))) AS changed) AS pg_settings"),
          List.of(node, values),
          List.of(),
          Types.RECORD);
    }
    return node;
  }

  private static boolean isSettingCall(Scalar node) {
    return node instanceof Call call && call.routine().name().equals("current_setting");
  }

  private static boolean isProcessIdCall(Scalar node) {
    return node instanceof Call call && call.routine().name().equals("pg_backend_pid");
  }

  private static boolean isSettingsView(Scalar node) {
    return SystemRelations.findName(node).equals(Optional.of("pg_catalog.pg_settings"));
  }
}
