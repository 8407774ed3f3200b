package io.crosswind.planner.plan;

import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.WindowCall;
import io.crosswind.planner.algebra.WindowFrame;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.schema.VectorType;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a Java stage evaluates with exactly PostgreSQL's results and errors.
 *
 * <p>A Java stage reads and writes values under {@link SessionSettings#toPortable}. If a session's
 * settings differ from those, a stage in the private PostgreSQL must produce the result, and no
 * Java stage may read the output of such a stage.
 */
public record JavaSupport(SessionSettings settings, DatabaseLocale locale) {
  /** A constant is repeated for each row of a batch. */
  private static final int MAX_CONSTANT_LENGTH = 256;

  /** The libc locales that order text by code point, as its UTF-8 bytes sort. */
  private static final Set<String> BYTEWISE_LOCALES = Set.of("C", "POSIX", "C.UTF-8", "C.utf8");

  private static final Set<String> BYTEWISE_COLLATIONS =
      Set.of("pg_catalog.C", "pg_catalog.POSIX", "pg_catalog.ucs_basic");

  private static final String DATE_FORM = "-?infinity|\\d{4,}-\\d\\d-\\d\\d";
  private static final String TIMESTAMP_FORM = DATE_FORM + " \\d\\d:\\d\\d:\\d\\d(\\.\\d{1,6})?";
  private static final String FLOAT_FORM = "NaN|-?Infinity|-?\\d+(\\.\\d+)?(e[-+]\\d+)?";
  public static final Pattern UUID_FORM =
      Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
  private static final Map<VectorType, Pattern> OUTPUT_FORMS =
      Map.of(
          VectorType.BOOLEAN, Pattern.compile("[tf]"),
          VectorType.INTEGER, Pattern.compile("0|-?[1-9]\\d*"),
          VectorType.DECIMAL, Pattern.compile("NaN|-?Infinity|-?(0|[1-9]\\d*)(\\.\\d+)?"),
          VectorType.FLOAT4, Pattern.compile(FLOAT_FORM),
          VectorType.FLOAT8, Pattern.compile(FLOAT_FORM),
          VectorType.DATE, Pattern.compile(DATE_FORM + "( BC)?"),
          VectorType.TIMESTAMP, Pattern.compile(TIMESTAMP_FORM + "( BC)?"),
          VectorType.TIMESTAMPTZ,
              Pattern.compile(TIMESTAMP_FORM + "[-+]\\d\\d(:\\d\\d){0,2}( BC)?"),
          VectorType.INTERVAL,
              Pattern.compile(
                  "([-+]?\\d+ (year|mon|day)s? ?)*([-+]?\\d+:\\d\\d:\\d\\d(\\.\\d{1,6})?)?"));

  /** Returns whether Java hashes and matches values of {@code type} as SQL's equality does. */
  public boolean canHash(ValueType type) {
    return switch (VectorType.of(type)) {
      case OPAQUE -> false;
      case INTERVAL -> VectorType.INTERVAL.isPrintable(settings);
      // Every predefined collation is deterministic.
      case TEXT, PADDED_TEXT ->
          type.collation() == null || getCollationName(type).startsWith("pg_catalog.");
      default -> true;
    };
  }

  /** Returns whether values of the two types that are equal in SQL have the same hash. */
  public boolean canHashAlike(ValueType first, ValueType second) {
    return canHash(first)
        && canHash(second)
        && VectorType.of(first) == VectorType.of(second)
        && haveOneCollation(first, second);
  }

  /**
   * Returns whether Java orders values of {@code type} by itself. To sort other text, or to find
   * its extremes, it has the private PostgreSQL rank the distinct values.
   */
  public boolean isOrderKnown(ValueType type) {
    if (!VectorType.of(type).isTextual() || type.name().equals("uuid")) {
      return canHash(type);
    }
    return canHash(type)
        && (type.collation() == null
            ? locale.icuLocale() == null && BYTEWISE_LOCALES.contains(locale.collate())
            : BYTEWISE_COLLATIONS.contains(getCollationName(type)));
  }

  /** Returns whether Java evaluates {@code scalar} and all its operands. */
  public boolean canEvaluate(Scalar scalar) {
    return switch (scalar) {
      case Scalar.Variable _ -> true;
      case Scalar.Constant(var text, var type) ->
          text == null || (hasCanonicalOutput(type) && canRead(scalar));
      case Scalar.Template template ->
          JavaTemplates.lowerTemplate(template).filter(this::canEvaluate).isPresent();
      case Scalar.Call call ->
          call.arguments().stream().allMatch(this::canRead) && canEvaluateCall(call);
      case Scalar.Comparison(var comparator, var left, var right) ->
          canCompare(comparator, left.type(), right.type()) && canRead(left) && canRead(right);
      case Scalar.ArrayComparison comparison ->
          JavaTemplates.lowerMembershipTest(comparison)
              .map(this::canEvaluate)
              .orElseGet(() -> canEvaluateInList(comparison));
      case Scalar.And(var operands) -> canEvaluateAll(operands);
      case Scalar.Or(var operands) -> canEvaluateAll(operands);
      case Scalar.Not(var operand) -> canEvaluate(operand);
      case Scalar.NullTest(var operand, _) -> canEvaluate(operand);
      case Scalar.Case(var conditions, var results, _) ->
          canEvaluateAll(conditions) && canEvaluateAll(results);
      case Scalar.Coalesce(var operands, _) -> canEvaluateAll(operands);
      default -> false;
    };
  }

  /** Returns whether Java evaluates this operator and its scalars, whatever its inputs are. */
  public boolean canEvaluateOperator(Relation relation) {
    return switch (relation) {
      case Relation.Input _ -> true;
      case Relation.Values values -> values.rows().stream().allMatch(this::canEvaluateAll);
      case Relation.Filter filter -> canEvaluate(filter.condition());
      case Relation.Project project ->
          !project.returnsSets()
              && canEvaluateAll(Lists.transform(project.assignments(), Assignment::value));
      case Relation.Join join -> canEvaluate(join.condition()) && !Relations.isDependent(join);
      case Relation.Aggregate aggregate ->
          canHashAll(aggregate.keys())
              && aggregate.calls().stream().allMatch(this::canEvaluateAggregate);
      case Relation.Window window ->
          canHashAll(window.partitionKeys())
              && canSortBy(window.order())
              && window.listFrames().stream().allMatch(JavaSupport::isSupportedFrame)
              && window.calls().stream()
                  .allMatch(call -> canEvaluateWindowCall(call, window.getFrame(call)));
      case Relation.DistinctOn distinct ->
          canHashAll(distinct.keys())
              && canSortBy(
                  distinct.order().stream()
                      .filter(key -> !distinct.keys().contains(key.variable()))
                      .toList());
      case Relation.Sort sort -> canSortBy(sort.order());
      case Relation.Limit limit ->
          !limit.hasTies()
              && canSortBy(limit.order())
              && isCountOrNull(limit.offset())
              && isCountOrNull(limit.count());
      case Relation.SetOperation operation ->
          operation.operator() == Relation.SetOperator.UNION_ALL || canHashAll(operation.columns());
      default -> false;
    };
  }

  /**
   * The text of a constant is in UTC and the default styles, and Java can only copy that of an
   * opaque one.
   */
  private boolean hasCanonicalOutput(ValueType type) {
    if (VectorType.of(type) != VectorType.OPAQUE) {
      return VectorType.of(type).isPrintable(settings);
    }
    boolean isUserDefined = Types.isUserDefined(type);
    String name = type.name();
    return (isUserDefined || !name.startsWith("reg"))
        && (VectorType.TIMESTAMPTZ.isPrintable(settings)
            || !(isUserDefined || name.startsWith("tstz") || name.startsWith("timestamp")))
        && (VectorType.INTERVAL.isPrintable(settings)
            || !(isUserDefined || name.startsWith("interval")))
        && (settings.byteaOutput().equals("hex") || !(isUserDefined || name.startsWith("bytea")));
  }

  /** Like {@link #canEvaluate}, for an operand whose text never reaches the result. */
  private boolean canRead(Scalar operand) {
    return operand instanceof Scalar.Constant(var text, var type)
        ? text == null || (text.length() <= MAX_CONSTANT_LENGTH && isOutputText(text, type))
        : canEvaluate(operand);
  }

  /** PostgreSQL accepts many spellings of a value, and Java parses only the one that it prints. */
  private static boolean isOutputText(@Nullable String text, ValueType type) {
    Pattern form = type.name().equals("uuid") ? UUID_FORM : OUTPUT_FORMS.get(VectorType.of(type));
    return text == null || form == null || form.matcher(text).matches();
  }

  private boolean canEvaluateCall(Scalar.Call call) {
    Optional<JavaFunction> function = JavaFunction.resolveCall(call);
    if (function.isEmpty()) {
      return false;
    }
    List<ValueType> types =
        Stream.concat(call.arguments().stream().map(Scalar::type), Stream.of(call.type())).toList();
    boolean printsDate =
        function.get() == JavaFunction.CAST
            && VectorType.of(call.type()) == VectorType.TEXT
            && VectorType.of(types.getFirst()).isDateOrTimestamp();
    if (printsDate && !settings.dateStyle().startsWith("ISO")) {
      return false;
    }
    // The difference of two instants is the same in every time zone.
    boolean isZoneIndependent =
        function.get() == JavaFunction.SUBTRACT
            && VectorType.of(call.type()) == VectorType.INTERVAL;
    return types.stream()
        .allMatch(type ->
            canHash(type) && (VectorType.of(type).isPrintable(settings) || isZoneIndependent));
  }

  private boolean canCompare(Scalar.Comparator comparator, ValueType left, ValueType right) {
    VectorType leftType = VectorType.of(left);
    VectorType rightType = VectorType.of(right);
    boolean areComparable =
        leftType == rightType
            || (leftType.isFloat() && rightType.isFloat())
            || (leftType.isDateOrTimestamp()
                && rightType.isDateOrTimestamp()
                && leftType.isPrintable(settings)
                && rightType.isPrintable(settings));
    // An operand with the default collation takes the other's.
    ValueType collated = left.collation() == null ? right : left;
    return areComparable
        && haveOneCollation(left, right)
        && switch (comparator) {
          case EQUAL, NOT_EQUAL, NOT_DISTINCT -> canHash(collated);
          default -> isOrderKnown(collated);
        };
  }

  private boolean canEvaluateInList(Scalar.ArrayComparison comparison) {
    String arrayTypeName = comparison.array().type().name();
    if (comparison.comparator()
            != (comparison.isAny() ? Scalar.Comparator.EQUAL : Scalar.Comparator.NOT_EQUAL)
        || !arrayTypeName.endsWith("[]")) {
      return false;
    }
    var elementType =
        new ValueType(
            arrayTypeName.substring(0, arrayTypeName.length() - 2),
            comparison.array().type().collation());
    return canHashAlike(comparison.left().type(), elementType)
        && canEvaluate(comparison.left())
        && ConstantArrays.listElements(comparison.array())
            .filter(texts -> texts.stream().allMatch(text -> isOutputText(text, elementType)))
            .isPresent();
  }

  private boolean canEvaluateAggregate(AggregateCall call) {
    JavaAggregate function = JavaAggregate.resolveRoutine(call.routine()).orElse(null);
    if (function == null
        || !canEvaluateAll(call.arguments())
        || (call.filter() != null && !canEvaluate(call.filter()))) {
      return false;
    }
    return switch (function) {
      case GROUPING -> call.arguments().stream().allMatch(Scalar.Variable.class::isInstance);
      case PERCENTILE_CONT, PERCENTILE_DISC ->
          isFraction(call.arguments().getFirst())
              && isOrderKnown(call.order().getFirst().variable().type())
              && VectorType.of(call.variable().type()).isPrintable(settings);
      default ->
          call.order().isEmpty()
              && canAccumulate(function, call.arguments())
              && (!call.isDistinct() || canHashAll(call.arguments()));
    };
  }

  private boolean canAccumulate(JavaAggregate function, List<Scalar> arguments) {
    if (function == JavaAggregate.COUNT) {
      return true;
    }
    ValueType type = arguments.getFirst().type();
    VectorType vectorType = VectorType.of(type);
    return switch (function) {
      case SUM, AVG ->
          canHash(type)
              && (vectorType.isFloat()
                  || Set.of(VectorType.INTEGER, VectorType.DECIMAL, VectorType.INTERVAL)
                      .contains(vectorType));
      case VAR_SAMP, VAR_POP, STDDEV_SAMP, STDDEV_POP ->
          vectorType == VectorType.INTEGER || vectorType == VectorType.DECIMAL;
      case MIN, MAX -> canHash(type);
      default -> false;
    };
  }

  private boolean canEvaluateWindowCall(WindowCall call, WindowFrame frame) {
    List<Scalar> arguments = call.arguments();
    if (!canEvaluateAll(arguments) || (call.filter() != null && !canEvaluate(call.filter()))) {
      return false;
    }
    Optional<JavaAggregate> aggregate = JavaAggregate.resolveRoutine(call.routine());
    if (aggregate.isPresent()) {
      boolean isExtremum =
          aggregate.get() == JavaAggregate.MIN || aggregate.get() == JavaAggregate.MAX;
      if (isExtremum) {
        return isOrderKnown(arguments.getFirst().type());
      }
      // Java adds a sliding frame in another order than PostgreSQL, which changes a float sum.
      return canAccumulate(aggregate.get(), arguments)
          && (frame.start().kind() == WindowFrame.BoundKind.UNBOUNDED_PRECEDING
              || !VectorType.of(call.variable().type()).isFloat());
    }
    // PostgreSQL evaluates the value only in the rows that it returns, so it must not fail.
    return JavaWindowFunction.resolveRoutine(call.routine())
        .map(function ->
            switch (function) {
              case NTILE ->
                  isCount(arguments.getFirst())
                      && !JavaFunction.getConstantText(arguments.getFirst()).equals("0");
              case LAG, LEAD, FIRST_VALUE, LAST_VALUE ->
                  arguments.stream().noneMatch(Scalars::canFail)
                      && (arguments.size() == 1 || isCount(arguments.get(1)));
              default -> true;
            })
        .orElse(false);
  }

  private static boolean isSupportedFrame(WindowFrame frame) {
    return frame.exclusion() == WindowFrame.Exclusion.NO_OTHERS
        && Stream.of(frame.start(), frame.end())
            .allMatch(bound ->
                bound.offset() == null
                    || (frame.unit() == WindowFrame.Unit.ROWS && isCount(bound.offset())));
  }

  private static boolean isCountOrNull(Scalar scalar) {
    return isCount(scalar)
        || (scalar instanceof Scalar.Constant constant && constant.text() == null);
  }

  /** Returns whether {@code scalar} is a constant integer of 0 or more. */
  private static boolean isCount(Scalar scalar) {
    String text = JavaFunction.getConstantText(scalar);
    return VectorType.of(scalar.type()) == VectorType.INTEGER
        && !text.isEmpty()
        && !text.startsWith("-");
  }

  private static boolean isFraction(Scalar scalar) {
    Double value = Doubles.tryParse(JavaFunction.getConstantText(scalar));
    return VectorType.of(scalar.type()) == VectorType.FLOAT8
        && value != null
        && value >= 0
        && value <= 1;
  }

  private boolean canEvaluateAll(List<? extends Scalar> scalars) {
    return scalars.stream().allMatch(this::canEvaluate);
  }

  private boolean canHashAll(List<? extends Scalar> scalars) {
    return scalars.stream().allMatch(scalar -> canHash(scalar.type()));
  }

  private boolean canSortBy(List<SortKey> order) {
    return order.stream().allMatch(key -> canHash(key.variable().type()));
  }

  private static boolean haveOneCollation(ValueType first, ValueType second) {
    return first.collation() == null
        || second.collation() == null
        || first.collation().equals(second.collation());
  }

  private static String getCollationName(ValueType type) {
    return Objects.requireNonNull(type.collation()).replace("\"", "");
  }
}
