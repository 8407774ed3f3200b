package io.crosswind.server.local.querytree;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.crosswind.planner.dialect.ExactText;
import io.crosswind.planner.rules.QueryBinder;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.analysis.SystemCatalog;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.local.process.LocalServer;
import io.crosswind.server.local.process.LocalSettings;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import java.time.Instant;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns literals and parameter values of known types into the texts of constants. */
public final class LiteralConverter {
  private static final int MAX_VALUES_PER_STATEMENT = 1_000;
  private static final String CANONICAL_OUTPUT_CALLS =
      SystemCatalog.CANONICAL_OUTPUT_CALLS
          + ", pg_catalog.set_config('search_path', 'pg_catalog', true)";
  private static final Pattern INTEGER = Pattern.compile("0|[1-9]\\d{0,8}");
  private static final Pattern DECIMAL = Pattern.compile("(0|[1-9]\\d{0,30})(\\.\\d{1,30})?");
  private static final Pattern BIGINT = Pattern.compile("0|[1-9]\\d{0,17}");
  private static final Pattern UUID = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
  private static final Pattern DATE = Pattern.compile("[12]\\d{3}-\\d\\d-\\d\\d");
  private static final Pattern TIMESTAMP =
      Pattern.compile(DATE.pattern() + " ([01]\\d|2[0-3]):[0-5]\\d:[0-5]\\d");

  private final LocalServer server;

  public LiteralConverter(LocalServer server) {
    this.server = server;
  }

  /**
   * Passes each value through the input and output functions of its type, unless it is "now" or
   * that output is lossy.
   */
  public List<@Nullable String> normalizeValues(
      List<@Nullable String> values,
      List<Integer> typeOids,
      List<ValueType> types,
      SessionSettings settings,
      Catalog catalog) {
    ExactText exactText = ExactText.createLocal(catalog);
    List<@Nullable String> results = new ArrayList<>(values);
    List<Integer> indexes =
        IntStream.range(0, values.size())
            .filter(index -> {
              String value = values.get(index);
              return value != null
                  && !isOutputForm(value, types.get(index).name())
                  && !exactText.hasLossyOutput(types.get(index))
                  && !QueryBinder.isClockParameter(value, types.get(index));
            })
            .boxed()
            .toList();
    for (List<Integer> part : Lists.partition(indexes, MAX_VALUES_PER_STATEMENT)) {
      CommandResult.Row row =
          printValues(
              Lists.transform(part, values::get),
              Lists.transform(part, typeOids::get),
              "",
              settings);
      IntStream.range(0, part.size())
          .forEach(column -> results.set(part.get(column), row.getString(column)));
    }
    return results;
  }

  public static boolean mayContainNow(String text, ValueType type) {
    return ClockLiterals.mayContainTime(type) && Ascii.toLowerCase(text).contains("now");
  }

  /**
   * Normalizes a range, array or composite value, in which the word "now" stands for {@code now}.
   */
  public String normalizeAtTime(String value, int typeOid, SessionSettings settings, Instant now) {
    String times =
        ClockLiterals.TYPES.stream()
            .map(type -> "'%s'::pg_catalog.timestamptz::%s, ".formatted(now, type))
            .collect(Collectors.joining());
    CommandResult.Row row =
        printValues(
            List.of(value), List.of(typeOid), ClockLiterals.SELECT_LIST + ", " + times, settings);
    int typeCount = ClockLiterals.TYPES.size();
    Map<String, String> replacements = new HashMap<>();
    IntStream.rangeClosed(1, typeCount)
        .forEach(
            column -> replacements.put(row.getString(column), row.getString(column + typeCount)));
    return ClockLiterals.replaceTimes(row.getString(0), replacements);
  }

  /** Returns true only if {@code text} is valid, and PostgreSQL would print it unchanged. */
  private static boolean isOutputForm(String text, String type) {
    return switch (type) {
      case "text", "character varying", "bpchar" -> true;
      case "integer" -> INTEGER.matcher(text).matches();
      case "bigint" -> BIGINT.matcher(text).matches();
      case "uuid" -> UUID.matcher(text).matches();
      case "numeric" -> DECIMAL.matcher(text).matches();
      case "date" -> DATE.matcher(text).matches() && startsWithValidDate(text);
      case "timestamp without time zone" ->
          TIMESTAMP.matcher(text).matches() && startsWithValidDate(text);
      default -> false;
    };
  }

  private static boolean startsWithValidDate(String text) {
    int month = Integer.parseInt(text, 5, 7, 10);
    return month >= 1
        && month <= 12
        && YearMonth.of(Integer.parseInt(text, 0, 4, 10), month)
            .isValidDay(Integer.parseInt(text, 8, 10, 10));
  }

  private CommandResult.Row printValues(
      List<String> values, List<Integer> typeOids, String extraItems, SessionSettings settings) {
    String select =
        IntStream.rangeClosed(1, values.size())
            .mapToObj(number -> "$" + number + ", ")
            .collect(Collectors.joining("", "SELECT ", extraItems + CANONICAL_OUTPUT_CALLS));
    List<Command> commands =
        List.of(
            LocalSettings.createCommand(LocalSettings.toParameters(settings)),
            Command.of(select, values.toArray(String[]::new)).withParameterTypes(typeOids));
    return server.analysisPool.useConnection(
        new CancellationToken(),
        connection -> connection.executePipeline(commands).getLast().getFirstRow());
  }
}
