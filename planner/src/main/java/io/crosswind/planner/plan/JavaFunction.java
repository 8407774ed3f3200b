package io.crosswind.planner.plan;

import com.google.common.collect.ImmutableMap;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Volatility;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.schema.VectorType;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The scalar functions, operators and casts that Java evaluates. All are strict. */
public enum JavaFunction {
  ADD,
  SUBTRACT,
  MULTIPLY,
  DIVIDE,
  MODULO,
  NEGATE,
  ABS,
  ROUND,
  TRUNCATE,
  FLOOR,
  CEILING,
  CAST,
  DATE_TRUNC,
  EXTRACT,
  CONCATENATE,
  LENGTH,
  SUBSTRING,
  LEFT,
  RIGHT,
  LIKE,
  NOT_LIKE,
  CHECK_VALUE;

  /**
   * Raises its second argument, SQLSTATE 23514 or one of class 22 and a message, if its first is
   * true. Only the planner calls it, and with no NULL. Only nodes have it.
   */
  public static final Routine CHECK_ROUTINE =
      new Routine(
          Routine.Syntax.FUNCTION,
          "crosswind_check_value",
          "crosswind_check_value",
          List.of("boolean", "text"),
          Volatility.IMMUTABLE,
          /* isStrict= */ false,
          /* isLeakproof= */ false,
          /* returnsSet= */ false,
          "pg_catalog",
          null);

  /** Defines {@link #CHECK_ROUTINE} in the private PostgreSQL. */
  public static final String CHECK_FUNCTION_SQL =
      """
      CREATE FUNCTION pg_catalog.crosswind_check_value(boolean, text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
      BEGIN
        IF $1 THEN RAISE USING ERRCODE = CASE WHEN $2 LIKE '23514%' THEN '23514' ELSE '22' || pg_catalog.substr($2, 3, 3) END,
          MESSAGE = pg_catalog.substr($2, 6); END IF;
        RETURN false;
      END $$\
      """;

  /** PostgreSQL's versions limit the scale of {@code round} differently, all beyond this. */
  private static final int MAX_ROUNDING_SCALE = 1_000;

  private static final String DATE_FIELDS =
      "year|quarter|month|week|day|dow|isodow|doy|isoyear|epoch";

  /** Each function's signatures: one letter of {@link #abbreviateType} for each argument. */
  private static final Map<String, List<Overload>> OVERLOADS =
      ImmutableMap.<String, List<Overload>>builder()
          .put("+", List.of(new Overload(ADD, "ii|nn|ff|di|id|[dtz]v|v[dtzv]")))
          .put(
              "-",
              List.of(
                  new Overload(SUBTRACT, "ii|nn|ff|di|dd|tt|zz|[dtzv]v"),
                  new Overload(NEGATE, "[infv]")))
          .put("*", List.of(new Overload(MULTIPLY, "ii|nn|ff|vf|fv")))
          .put("/", List.of(new Overload(DIVIDE, "ii|nn|ff|vf")))
          .put("%", List.of(new Overload(MODULO, "ii|nn")))
          .put("mod", List.of(new Overload(MODULO, "ii|nn")))
          .put("abs", List.of(new Overload(ABS, "[inf]")))
          .put("round", List.of(new Overload(ROUND, "n|ni|f")))
          .put("trunc", List.of(new Overload(TRUNCATE, "n|ni|f")))
          .put("floor", List.of(new Overload(FLOOR, "n|f")))
          .put("ceil", List.of(new Overload(CEILING, "n|f")))
          .put("ceiling", List.of(new Overload(CEILING, "n|f")))
          .put("date", List.of(new Overload(CAST, "[tz]")))
          .put("date_trunc", List.of(new Overload(DATE_TRUNC, "s[tz]")))
          .put("extract", List.of(new Overload(EXTRACT, "s[dtzv]")))
          .put("date_part", List.of(new Overload(EXTRACT, "s[tzv]")))
          .put("||", List.of(new Overload(CONCATENATE, "ss")))
          .put("length", List.of(new Overload(LENGTH, "s")))
          .put("char_length", List.of(new Overload(LENGTH, "s")))
          .put("substr", List.of(new Overload(SUBSTRING, "sii?")))
          .put("substring", List.of(new Overload(SUBSTRING, "sii?")))
          .put("left", List.of(new Overload(LEFT, "si")))
          .put("right", List.of(new Overload(RIGHT, "si")))
          .put("~~", List.of(new Overload(LIKE, "ss")))
          .put("!~~", List.of(new Overload(NOT_LIKE, "ss")))
          .buildOrThrow();

  /** The argument's letter, then the result's. */
  private static final Pattern CASTS = Pattern.compile("[inf][inf]|[dtz][dtz]|[spuindt]s|bi");

  private static final Pattern TRUNCATION_UNITS =
      Pattern.compile("year|quarter|month|week|day|hour|minute|second");
  private static final Map<String, Pattern> FIELDS_BY_TYPE =
      Map.of(
          "d", Pattern.compile(DATE_FIELDS),
          "t", Pattern.compile(DATE_FIELDS + "|hour|minute|second"),
          "z", Pattern.compile(DATE_FIELDS + "|hour|minute|second"),
          "v", Pattern.compile("epoch|day|hour|minute"));

  private record Overload(JavaFunction function, Pattern signatures) {
    Overload(JavaFunction function, String signatures) {
      this(function, Pattern.compile(signatures));
    }
  }

  /** Returns the function that computes {@code call} in UTC and under the default styles. */
  public static Optional<JavaFunction> resolveCall(Scalar.Call call) {
    String signature =
        call.arguments().stream()
            .map(argument -> abbreviateType(argument.type()))
            .collect(Collectors.joining());
    if (call.routine().equals(CHECK_ROUTINE)) {
      return Optional.of(CHECK_VALUE);
    }
    if (call.routine().extension() != null) {
      return Optional.empty();
    }
    if (call.routine().syntax() == Routine.Syntax.CAST) {
      return isSupportedCast(call, signature) ? Optional.of(CAST) : Optional.empty();
    }
    return OVERLOADS.getOrDefault(call.routine().name(), List.of()).stream()
        .filter(overload -> overload.signatures().matcher(signature).matches())
        .map(Overload::function)
        .filter(function -> function.acceptsConstants(call.arguments()))
        .findFirst();
  }

  /** Returns the text of a constant in lower case, or the empty string for any other scalar. */
  public static String getConstantText(Scalar scalar) {
    return ConstantArrays.removeWidening(scalar) instanceof Scalar.Constant constant
            && constant.text() != null
        ? constant.text().toLowerCase(Locale.ROOT)
        : "";
  }

  private boolean acceptsConstants(List<Scalar> arguments) {
    String first = getConstantText(arguments.getFirst());
    String last = getConstantText(arguments.getLast());
    return switch (this) {
      case ROUND, TRUNCATE ->
          arguments.size() == 1
              || (!last.isEmpty() && Math.abs(Long.parseLong(last)) <= MAX_ROUNDING_SCALE);
      case DATE_TRUNC -> TRUNCATION_UNITS.matcher(first).matches();
      case EXTRACT ->
          Objects.requireNonNull(FIELDS_BY_TYPE.get(abbreviateType(arguments.getLast().type())))
              .matcher(first)
              .matches();
      // Whether a trailing escape character is an error depends on the matching algorithm.
      case LIKE, NOT_LIKE -> !last.isEmpty() && !last.endsWith("\\");
      default -> true;
    };
  }

  private static boolean isSupportedCast(Scalar.Call call, String signature) {
    String target = call.type().name();
    boolean hasModifier = target.contains("(");
    boolean isViaText = call.routine().implementation().equals(Routine.TEXT_CAST);
    return signature.length() == 1
        && (!isViaText || (abbreviateType(call.type()).equals("s") && !signature.equals("p")))
        && CASTS.matcher(signature + abbreviateType(call.type())).matches()
        && (!hasModifier || target.startsWith("numeric"));
  }

  private static String abbreviateType(ValueType type) {
    return switch (VectorType.of(type)) {
      case BOOLEAN -> "b";
      case INTEGER -> "i";
      case DECIMAL -> "n";
      case FLOAT4, FLOAT8 -> "f";
      case DATE -> "d";
      case TIMESTAMP -> "t";
      case TIMESTAMPTZ -> "z";
      case INTERVAL -> "v";
      case TEXT -> "s";
      case UUID -> "u";
      case PADDED_TEXT -> "p";
      case OPAQUE -> "?";
    };
  }
}
