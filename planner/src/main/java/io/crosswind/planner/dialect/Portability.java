package io.crosswind.planner.dialect;

import com.google.common.collect.Lists;
import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Input;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Recursion;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.SetOperator;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Routine.Syntax;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.And;
import io.crosswind.planner.algebra.Scalar.ArrayComparison;
import io.crosswind.planner.algebra.Scalar.ArrayConstructor;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Case;
import io.crosswind.planner.algebra.Scalar.Coalesce;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.InputArray;
import io.crosswind.planner.algebra.Scalar.Not;
import io.crosswind.planner.algebra.Scalar.NullTest;
import io.crosswind.planner.algebra.Scalar.Or;
import io.crosswind.planner.algebra.Scalar.Parameter;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalar.Template;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.Volatility;
import io.crosswind.planner.algebra.WindowFrame;
import io.crosswind.planner.dialect.Requirement.Collation;
import io.crosswind.planner.dialect.Requirement.Extension;
import io.crosswind.planner.dialect.Requirement.Feature;
import io.crosswind.planner.dialect.Requirement.NamedType;
import io.crosswind.planner.dialect.Requirement.TimeZone;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.schema.VersionIndependence;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Collects what a PostgreSQL source needs in order to give the private PostgreSQL's result. */
final class Portability {
  /** The STABLE functions that depend only on the settings that every stage shares. */
  private static final Set<String> PORTABLE_STABLE_FUNCTIONS =
      splitWords(
          """
          date_trunc date_part extract date time timestamp timestamptz timezone age date_add \
          date_subtract make_timestamptz generate_series overlaps concat concat_ws format \
          array_to_string to_json to_jsonb row_to_json array_to_json json_build_object \
          jsonb_build_object json_build_array jsonb_build_array json_agg jsonb_agg json_object_agg \
          jsonb_object_agg quote_literal quote_nullable to_char to_date to_timestamp\
          """);

  /** Those among them that neither print nor parse a value in the session's style. */
  private static final Set<String> STYLE_INDEPENDENT_FUNCTIONS =
      splitWords(
          """
          date_trunc date_part extract date time timestamp timestamptz timezone age date_add \
          date_subtract make_timestamptz generate_series overlaps + - to_char\
          """);

  /** They pass text on, or read it as ASCII, whatever its encoding. */
  private static final Set<String> ENCODING_INDEPENDENT_FUNCTIONS =
      splitWords(
          """
          count lag lead first_value last_value nth_value array_agg unnest cardinality array_length \
          date_trunc date_part extract timezone\
          """);

  /** They read characters, and neither order them nor change their case. */
  private static final Set<String> LOCALE_INDEPENDENT_FUNCTIONS =
      splitWords(
          """
          ~~ !~~ || = <> ^@ -> ->> #> #>> ? length char_length octet_length substr substring left \
          right btrim ltrim rtrim lpad rpad replace split_part strpos position starts_with concat \
          concat_ws like_escape md5 string_agg to_char\
          """);

  private static final Set<String> FORMATTING_FUNCTIONS =
      Set.of("to_char", "to_date", "to_timestamp");
  private static final Pattern DATE_FORMAT_WITHOUT_LOCALE =
      Pattern.compile("(?!.*[Tt][Mm])(?=.*(YY|MM|DD|HH|Mon|Day|Dy|Q|IW)).*");
  private static final Pattern SERVER_DEPENDENT_TYPE =
      Pattern.compile("(reg[a-z]+|money|xml|aclitem|pg_[a-z_]+)(\\[\\])?");
  private static final Set<String> UNIVERSAL_COLLATIONS =
      Set.of("pg_catalog.\"C\"", "pg_catalog.\"POSIX\"");

  private final SessionSettings settings;
  private final Set<Requirement> requirements = new HashSet<>();
  private final Set<ValueType> defaultCollatedTypes = new HashSet<>();

  Portability(SessionSettings settings) {
    this.settings = settings;
  }

  Set<Requirement> addOperator(Relation operator) {
    // Only a source can sample its table, and any sample is a right answer.
    if (!(operator instanceof Scan)) {
      Relations.listScalars(operator).forEach(this::addScalar);
    }
    switch (operator) {
      case Input input -> input.columns().forEach(column -> addParameter(column.type()));
      case Values values -> values.columns().forEach(column -> addTypeName(column.type()));
      case Aggregate aggregate -> {
        aggregate.keys().forEach(key -> addEquality(key.type()));
        for (AggregateCall call : aggregate.calls()) {
          addRoutine(call.routine(), call.arguments(), call.variable().type());
          addOrder(call.order());
          if (call.isDistinct()) {
            boolean isSorted = !call.routine().name().equals("count");
            for (Scalar argument : call.arguments()) {
              addEquality(argument.type());
              addComparison(argument.type(), isSorted);
            }
          }
        }
      }
      case Window window -> {
        window.partitionKeys().forEach(key -> addEquality(key.type()));
        addOrder(window.order());
        window
            .calls()
            .forEach(call -> addRoutine(call.routine(), call.arguments(), call.variable().type()));
        if (window.listFrames().stream()
                .anyMatch(frame ->
                    frame.unit() == WindowFrame.Unit.RANGE && !frame.equals(WindowFrame.DEFAULT))
            && window.order().stream().anyMatch(key -> hasTimeZone(key.variable().type()))) {
          addSessionZone();
        }
      }
      case DistinctOn distinct -> {
        distinct.keys().forEach(key -> addEquality(key.type()));
        addOrder(distinct.order());
      }
      case Sort sort -> addOrder(sort.order());
      case Limit limit -> addOrder(limit.order());
      case SetOperation operation when operation.operator() != SetOperator.UNION_ALL ->
          operation.columns().forEach(column -> addEquality(column.type()));
      case Recursion recursion ->
          recursion
              .columns()
              .forEach(column -> {
                addTypeName(column.type());
                addEquality(column.type());
              });
      default -> {}
    }
    return requirements;
  }

  /** Returns the types for which a requirement of the default collation has been added. */
  Set<ValueType> getDefaultCollatedTypes() {
    return defaultCollatedTypes;
  }

  Set<Requirement> addParameter(ValueType type) {
    if (Types.isUserDefined(type)) {
      requirements.add(new Requirement.ParameterType(type));
    }
    addTypeName(type);
    if (!VersionIndependence.includesAllValues(type.name())) {
      requirements.add(Feature.SAME_VERSION);
    }
    if (!Types.isTransportable(type)) {
      requirements.add(Feature.PRIVATE_SERVER);
    }
    if (Types.mayHoldText(type)) {
      requirements.add(Feature.UTF8);
    }
    return requirements;
  }

  Set<Requirement> addScalar(Scalar scalar) {
    Scalars.visit(scalar, this::addNode);
    return requirements;
  }

  private void addNode(Scalar node) {
    if (Scalars.listOperands(node).stream().map(Scalar::type).anyMatch(Types::dependsOnEncoding)) {
      requirements.add(Feature.UTF8);
    }
    switch (node) {
      case Constant constant -> addConstant(constant);
      case Parameter _ -> requirements.add(Feature.PRIVATE_SERVER);
      case InputArray array -> addParameter(array.type());
      case ArrayConstructor array -> addTypeName(array.type());
      case Comparison(var comparator, var left, var right) -> {
        addOperands(comparator, left.type(), right.type());
        addTextEquality(left, right);
      }
      case ArrayComparison(var comparator, var _, var left, var array) -> {
        addOperands(comparator, left.type(), Types.getElementType(array.type()));
        addTextEquality(left, array);
      }
      case Call call -> addRoutine(call.routine(), call.arguments(), call.type());
      case Template template -> addTemplate(template);
      case Subquery subquery -> addSubtree(subquery.relation());
      case Case _, Coalesce _ when Types.isUserDefined(node.type()) ->
          requirements.add(new NamedType(node.type()));
      case Variable _, And _, Or _, Not _, NullTest _, Case _, Coalesce _ -> {}
    }
  }

  private void addSubtree(Relation relation) {
    addOperator(relation);
    Relations.listInputs(relation).forEach(this::addSubtree);
  }

  private void addConstant(Constant constant) {
    addTypeName(constant.type());
    String text = constant.text();
    if (text != null && !text.chars().allMatch(character -> character < 128)) {
      requirements.add(Feature.UTF8);
    }
    if (text != null && !VersionIndependence.includesConstant(constant.type().name(), text)) {
      requirements.add(Feature.SAME_VERSION);
    }
  }

  /** A template's texts may name its type and collation, and may compare its operands. */
  private void addTemplate(Template template) {
    addTypeName(template.type());
    template.routines().forEach(each -> addRoutine(each, template.operands(), template.type()));
    if (!template.texts().getLast().startsWith(" COLLATE ")) {
      template.operands().forEach(operand -> addComparison(operand.type(), true));
    }
    if (template.routines().stream()
        .anyMatch(routine ->
            routine.schema() != null && !ScalarPrinter.hasSourceOperator(template, routine))) {
      requirements.add(Feature.PRIVATE_SERVER);
    }
  }

  private void addOperands(Comparator comparator, ValueType left, ValueType right) {
    boolean isOrder =
        comparator != Comparator.EQUAL
            && comparator != Comparator.NOT_EQUAL
            && comparator != Comparator.NOT_DISTINCT;
    boolean hasOtherCollation = left.collation() != null || right.collation() != null;
    for (ValueType type : List.of(left, right)) {
      if (type.collation() != null || !hasOtherCollation) {
        addComparison(type, isOrder);
      }
    }
    if (hasTimeZone(left) != hasTimeZone(right)) {
      addSessionZone();
    }
  }

  private void addOrder(List<SortKey> order) {
    order.forEach(key -> addComparison(key.variable().type(), true));
  }

  private void addEquality(ValueType type) {
    addComparison(type, false);
    if (Types.mayHoldText(type)) {
      requirements.add(Feature.UNAMBIGUOUS_ENCODING);
    }
  }

  /** A constant requires UTF-8 unless it is ASCII, which has one form in every encoding. */
  private void addTextEquality(Scalar left, Scalar right) {
    if (Types.mayHoldText(left.type()) && !isLiteral(left) && !isLiteral(right)) {
      requirements.add(Feature.UNAMBIGUOUS_ENCODING);
    }
  }

  private static boolean isLiteral(Scalar scalar) {
    return scalar instanceof Constant
        || (scalar instanceof ArrayConstructor
            && Scalars.listOperands(scalar).stream().allMatch(Portability::isLiteral));
  }

  /** Equality compares bytes, unless the collation or the type is user-defined. */
  private void addComparison(ValueType type, boolean isOrder) {
    String collation = type.collation();
    if (Types.isUserDefined(type)) {
      requirements.add(new NamedType(type));
    }
    // citext folds case in the default collation, whatever its own.
    if (type.name().startsWith("public.citext")) {
      requirements.add(new Collation(null));
      defaultCollatedTypes.add(type);
    }
    boolean isCustom =
        Types.isUserDefined(type) || (collation != null && !collation.startsWith("pg_catalog."));
    if (Types.mayHoldText(type) && (isOrder || isCustom)) {
      requirements.add(new Collation(collation));
      if (collation == null && isOrder) {
        defaultCollatedTypes.add(type);
      }
    }
  }

  /** Adds what it takes to print the name of {@code type} and of its collation. */
  private void addTypeName(ValueType type) {
    if (Types.isUserDefined(type)) {
      requirements.add(new NamedType(type));
    }
    if ((!Types.isOrderedScalar(type) && SERVER_DEPENDENT_TYPE.matcher(type.name()).matches())
        || (type.collation() != null && !UNIVERSAL_COLLATIONS.contains(type.collation()))) {
      requirements.add(Feature.PRIVATE_SERVER);
    }
  }

  private void addRoutine(Routine routine, List<Scalar> arguments, ValueType resultType) {
    if (routine.equals(Routine.GROUPING)) {
      return;
    }
    if (routine.isSourceOnly()) {
      // There is no other result to agree with.
      if (routine.extension() != null) {
        requirements.add(new Extension(routine.extension()));
      }
      addTypeName(resultType);
      return;
    }
    List<ValueType> types = new ArrayList<>(Lists.transform(arguments, Scalar::type));
    types.add(resultType);
    if (routine.syntax() == Syntax.CAST) {
      addCast(routine, types.getFirst(), resultType);
      return;
    }
    String name = routine.name();
    if (routine.schema() != null) {
      String extension = routine.extension();
      requirements.add(extension == null ? Feature.PRIVATE_SERVER : new Extension(extension));
    }
    // Inside a record, an aclitem would print the names of the source's roles.
    if (!isPortable(routine, arguments) || resultType.name().startsWith("aclitem")) {
      requirements.add(Feature.PRIVATE_SERVER);
    }
    List<String> typeNames = Lists.transform(arguments, each -> Types.getBaseName(each.type()));
    if (!(routine.syntax() == Syntax.OPERATOR
        ? VersionIndependence.includesOperator(name, typeNames)
        : VersionIndependence.includesFunction(name, typeNames))) {
      requirements.add(Feature.SAME_VERSION);
    }
    if (!ENCODING_INDEPENDENT_FUNCTIONS.contains(name)) {
      boolean needsLocale = !LOCALE_INDEPENDENT_FUNCTIONS.contains(name);
      boolean hasOtherCollation = types.stream().anyMatch(type -> type.collation() != null);
      for (ValueType type : types) {
        if (Types.mayHoldText(type)) {
          requirements.add(Feature.UTF8);
          addComparison(type, needsLocale && (type.collation() != null || !hasOtherCollation));
        }
      }
    }
    addZoneArgument(name, arguments);
    // The aggregates of JSON are marked IMMUTABLE in some versions, but print their arguments.
    if (routine.volatility() == Volatility.STABLE || name.matches("json.*_agg.*")) {
      if (!STYLE_INDEPENDENT_FUNCTIONS.contains(name)) {
        types.forEach(this::addTextForm);
      }
      if (types.stream().anyMatch(Portability::hasTimeZone)) {
        addSessionZone();
      }
    }
  }

  private static boolean isPortable(Routine routine, List<Scalar> arguments) {
    String name = routine.name();
    return switch (routine.volatility()) {
      case VOLATILE -> false;
      case IMMUTABLE -> !name.startsWith("pg_");
      case STABLE -> {
        if (FORMATTING_FUNCTIONS.contains(name)) {
          yield arguments.getLast() instanceof Constant(String format, var _)
              && format != null
              && !Types.isExactNumber(arguments.getFirst().type())
              && DATE_FORMAT_WITHOUT_LOCALE.matcher(format).matches();
        }
        yield routine.syntax() == Syntax.OPERATOR
            ? !name.equals("@@")
            : PORTABLE_STABLE_FUNCTIONS.contains(name);
      }
    };
  }

  private void addCast(Routine routine, ValueType source, ValueType target) {
    // Any value of these types but a stored one has already required the private server.
    if (source.name().matches("reg[a-z]+|pg_lsn") && target.name().equals("text")) {
      return;
    }
    // A cast prints no collation.
    addTypeName(ValueType.of(target.name()));
    addTypeName(ValueType.of(source.name()));
    if (routine.implementation().equals(Routine.DOMAIN_CAST)) {
      requirements.add(new Requirement.CastTarget(target));
    }
    String implementation = routine.implementation();
    ValueType sourceElement = Types.getElementType(source);
    ValueType targetElement = Types.getElementType(target);
    if (implementation.equals(Routine.BINARY_CAST)) {
      return;
    }
    if (routine.extension() != null) {
      requirements.add(new Extension(routine.extension()));
    }
    if (routine.volatility() == Volatility.VOLATILE) {
      requirements.add(Feature.PRIVATE_SERVER);
    }
    boolean isFromString = Types.isString(sourceElement);
    boolean isToString = Types.isString(targetElement);
    if (!isFromString
        && !isToString
        && !VersionIndependence.includesCast(sourceElement.name(), targetElement.name())) {
      requirements.add(Feature.SAME_VERSION);
    }
    if (isFromString && !isToString) {
      addTextForm(target);
      if (!VersionIndependence.includesCastFromString(Types.getBaseName(targetElement))) {
        requirements.add(Feature.SAME_VERSION);
      }
      // The text may name any zone.
      if (mayHoldTimeZone(targetElement)) {
        requirements.add(Feature.PRIVATE_SERVER);
      }
    } else if (implementation.equals(Routine.TEXT_CAST) || isToString) {
      addTextForm(source);
      // Such a value may contain one whose text depends on the encoding.
      if (Types.isUserDefined(source) || sourceElement.equals(Types.RECORD)) {
        requirements.add(Feature.UTF8);
      }
    } else if (hasTimeZone(source) != hasTimeZone(target)
        || target.name().startsWith("time(")
        || target.name().startsWith("time ")) {
      addSessionZone();
    }
    if (Types.mayHoldText(source) && Set.of("bytea", "\"char\"").contains(targetElement.name())) {
      requirements.add(Feature.UTF8);
    }
    // A length limit counts characters. The cast of char(n) to text only trims spaces.
    if (Types.mayHoldText(source)
        && Types.mayHoldText(target)
        && !targetElement.name().equals("text")) {
      requirements.add(Feature.UTF8);
    }
  }

  /** Adds what it takes to print or parse a value of {@code type}. */
  private void addTextForm(ValueType type) {
    ValueType element = Types.getElementType(type);
    if (Types.isString(element)
        || Types.isExactNumber(element)
        || Set.of("boolean", "uuid", "unknown", "json", "jsonb").contains(element.name())) {
      return;
    }
    requirements.add(Feature.SESSION_SETTINGS);
    if (SERVER_DEPENDENT_TYPE.matcher(element.name()).matches()) {
      requirements.add(Feature.PRIVATE_SERVER);
    }
    if (mayHoldTimeZone(element)) {
      addSessionZone();
    }
  }

  private void addZoneArgument(String name, List<Scalar> arguments) {
    int count = arguments.size();
    Scalar zone =
        switch (name) {
          case "timezone" -> count == 2 ? arguments.getFirst() : null;
          case "date_trunc", "date_add", "date_subtract" -> count == 3 ? arguments.getLast() : null;
          case "make_timestamptz" -> count == 7 ? arguments.getLast() : null;
          case "generate_series" -> count == 4 ? arguments.getLast() : null;
          default -> null;
        };
    if (zone != null && Types.isString(zone.type())) {
      requirements.add(
          zone instanceof Constant(String text, var _) && text != null
              ? new TimeZone(text)
              : Feature.PRIVATE_SERVER);
    }
  }

  private void addSessionZone() {
    requirements.add(new TimeZone(settings.timeZone()));
  }

  private static boolean hasTimeZone(ValueType type) {
    return type.name().contains(" with time zone") || type.name().startsWith("tstz");
  }

  private static boolean mayHoldTimeZone(ValueType type) {
    return hasTimeZone(type) || Types.isUserDefined(type) || type.name().startsWith("record");
  }

  private static Set<String> splitWords(String words) {
    return Set.of(words.split(" ", -1));
  }
}
