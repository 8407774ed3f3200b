package io.crosswind.server.local;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Turns literals of known types into the constants that canonical SQL would have for them. */
final class LiteralConverter {
  private static final Pattern INTEGER = Pattern.compile("0|[1-9]\\d{0,8}");
  private static final Pattern DECIMAL = Pattern.compile("(0|[1-9]\\d{0,30})\\.\\d{1,30}");
  private static final Pattern DATE = Pattern.compile("[12]\\d{3}-\\d\\d-\\d\\d");
  private static final Pattern TIMESTAMP =
      Pattern.compile(DATE.pattern() + " ([01]\\d|2[0-3]):[0-5]\\d:[0-5]\\d");

  private final LocalServer server;

  LiteralConverter(LocalServer server) {
    this.server = server;
  }

  /** Returns empty if PostgreSQL refuses a literal. */
  Optional<List<String>> convertLiterals(
      List<String> literals,
      List<Integer> typeOids,
      List<ValueType> types,
      SessionSettings settings) {
    List<String> values = literals;
    if (!IntStream.range(0, literals.size())
        .allMatch(index -> isOutputForm(literals.get(index), types.get(index).name()))) {
      try {
        values = normalizeValues(literals, typeOids, settings);
      } catch (QueryException _) {
        return Optional.empty();
      }
    }
    List<String> constants = new ArrayList<>();
    for (int index = 0; index < values.size(); index++) {
      constants.add(formatConstant(values.get(index), types.get(index).name()));
    }
    return Optional.of(constants);
  }

  /** Returns true only if {@code text} is valid, and PostgreSQL would print it unchanged. */
  private static boolean isOutputForm(String text, String type) {
    return switch (type) {
      case "text", "character varying", "bpchar" -> true;
      case "integer", "bigint" -> INTEGER.matcher(text).matches();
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

  /** Passes each literal through the input and output functions of its type. */
  private List<String> normalizeValues(
      List<String> literals, List<Integer> typeOids, SessionSettings settings) {
    String select =
        IntStream.rangeClosed(1, literals.size())
            .mapToObj(number -> "$" + number)
            .collect(Collectors.joining(", ", "SELECT ", ""));
    List<Command> commands =
        List.of(
            LocalSettings.createCommand(LocalSettings.toParameters(settings)),
            LocalSettings.createCanonicalOutputCommand(),
            Command.of(select, literals.toArray(String[]::new)).withParameterTypes(typeOids));
    CommandResult.Row row =
        server.analysisPool.useConnection(
            new CancellationToken(),
            connection -> connection.executePipeline(commands).getLast().getFirstRow());
    return IntStream.range(0, literals.size()).mapToObj(row::getString).toList();
  }

  /** Follows {@code get_const_expr} in PostgreSQL's ruleutils.c. */
  private static String formatConstant(String value, String type) {
    if (type.equals("boolean")) {
      return Boolean.toString(value.equals("t"));
    }
    boolean isUnsigned = !value.isEmpty() && Character.isDigit(value.charAt(0));
    return isUnsigned && (type.equals("integer") || (type.equals("numeric") && value.contains(".")))
        ? value
        : "'" + value.replace("'", "''") + "'::" + type;
  }
}
