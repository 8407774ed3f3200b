package io.crosswind.server.sql.session;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.sql.evaluation.LocalEvaluator;
import io.crosswind.server.sql.parameter.AssumedConditionsParser;
import io.crosswind.server.sql.parameter.ParameterValues;
import io.crosswind.server.sql.parameter.SessionParameters;
import java.util.Set;

/** Decides which parameters a session may set, and to which values. */
final class ParameterRules {
  /** Parameters that take effect. PostgreSQL validates their values. */
  private static final Set<String> EFFECTIVE_NAMES =
      Set.of(
          "timezone",
          "datestyle",
          "intervalstyle",
          "extra_float_digits",
          "bytea_output",
          "search_path",
          "statement_timeout",
          "application_name",
          "client_min_messages");

  /** Parameters that tools set and that cannot change an answer. They have no effect. */
  private static final String IGNORED_NAME_PATTERN =
      "enable_\\w+|jit\\w*|\\w+_cost|max_parallel_\\w+|tcp_\\w+|(maintenance_)?work_mem|temp_buffers"
          + "|lock_timeout|idle_\\w+_timeout|row_security|synchronous_commit|synchronize_seqscans"
          + "|check_function_bodies|escape_string_warning|plan_cache_mode|cursor_tuple_fraction"
          + "|effective_\\w+|\\w+_collapse_limit|(default_)?transaction_deferrable"
          + "|hash_mem_multiplier|geqo\\w*|min_parallel_\\w+|parallel_leader_participation|constraint_exclusion"
          + "|default_statistics_target|recursive_worktable_factor|client_connection_check_interval";

  private ParameterRules() {}

  /** Returns {@code value} as SHOW prints it, or throws the reason that it is refused. */
  static String normalizeValue(
      String name, String value, SessionParameters current, LocalEvaluator evaluator) {
    return switch (name) {
      case SessionParameters.NOTICES,
          SessionParameters.READ_ONLY,
          SessionParameters.DEFAULT_READ_ONLY,
          SessionParameters.SKIP_UNREACHABLE,
          SessionParameters.FORCE_SWITCHES ->
          ParameterValues.parseBoolean(name, value) ? "on" : "off";
      case SessionParameters.DISABLED_REWRITES -> value;
      case SessionParameters.ASSUMED_CONDITIONS -> {
        var _ = AssumedConditionsParser.parseConditions(value);
        yield value;
      }
      case SessionParameters.RANDOM_PLAN_SEED -> {
        if (Longs.tryParse(value) == null) {
          throw ParameterValues.createValueError(name, "an integer", value);
        }
        yield value;
      }
      case SessionParameters.MAX_STALENESS -> {
        Integer millis = Ints.tryParse(value);
        if (millis == null || millis < 0) {
          throw ParameterValues.createValueError(
              name, "an integer from 0 to " + Integer.MAX_VALUE, value);
        }
        yield millis.toString();
      }
      case "client_encoding" -> ParameterValues.normalizeEncoding(value);
      case "transaction_isolation", "default_transaction_isolation" -> {
        ParameterValues.validateIsolationLevel(Ascii.toLowerCase(value));
        yield "read committed";
      }

      default -> {
        if (EFFECTIVE_NAMES.contains(name) || name.matches(IGNORED_NAME_PATTERN)) {
          yield evaluator.normalizeSetting(name, value, current.toSettings());
        }
        String fixedValue = evaluator.readParameter(name, current);
        boolean isUnchanged =
            fixedValue.matches("on|off")
                ? ParameterValues.parseBoolean(name, value) == fixedValue.equals("on")
                : Ascii.equalsIgnoreCase(value, fixedValue);
        if (!isUnchanged) {
          throw new QueryException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "parameter \"%s\" cannot be changed from \"%s\"".formatted(name, fixedValue));
        }
        yield fixedValue;
      }
    };
  }
}
