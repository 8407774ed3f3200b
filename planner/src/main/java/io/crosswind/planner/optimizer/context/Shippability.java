package io.crosswind.planner.optimizer.context;

import com.google.common.collect.MapMaker;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.LogicalTable.Partition;
import io.crosswind.planner.schema.SemanticResolver.Volatility;
import io.crosswind.planner.schema.SourceProfile;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.UserType;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.schema.VersionIndependence;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.ArrayComparison;
import io.crosswind.planner.sql.Expression.ArrayConstructor;
import io.crosswind.planner.sql.Expression.Call;
import io.crosswind.planner.sql.Expression.Cast;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.Constant;
import io.crosswind.planner.sql.Expression.KeyFilter;
import io.crosswind.planner.sql.Expression.NullTest;
import io.crosswind.planner.sql.Expression.Operator;
import io.crosswind.planner.sql.Expression.Parameter;
import io.crosswind.planner.sql.Expression.Sublink;
import io.crosswind.planner.sql.Expression.SublinkKind;
import io.crosswind.planner.sql.Expression.Template;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.Query.Select;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Decides whether SQL means the same at a set of sources as in the private PostgreSQL. */
public final class Shippability {
  /** By identity. Comparing the columns of 300 partitions took 7% of a short query's planning. */
  private static final Map<LogicalTable, List<String>> SOURCES_WITH_OTHER_TYPES =
      new MapMaker().weakKeys().makeMap();

  /** STABLE functions that depend only on the settings that every stage shares. */
  private static final Set<String> PORTABLE_STABLE_FUNCTIONS =
      Set.of(
          "date_trunc",
          "date_part",
          "extract",
          "date",
          "timezone",
          "age",
          "make_timestamptz",
          "generate_series",
          "overlaps",
          "length",
          "concat",
          "concat_ws",
          "format",
          "array_to_string",
          "to_json",
          "to_jsonb",
          "json_build_object",
          "jsonb_build_object",
          "json_build_array",
          "jsonb_build_array",
          "json_agg",
          "jsonb_agg",
          "json_object_agg",
          "jsonb_object_agg",
          "quote_literal",
          "quote_nullable");

  private static final Set<String> FORMATTING_FUNCTIONS =
      Set.of("to_char", "to_date", "to_timestamp");
  private static final Set<String> SPECIAL_FUNCTIONS =
      Set.of(
          "COALESCE",
          "NULLIF",
          "GREATEST",
          "LEAST",
          "EXTRACT",
          "SUBSTRING",
          "TRIM",
          "POSITION",
          "OVERLAY",
          "ROW",
          "UNNEST",
          "GROUPING",
          "ROLLUP",
          "CUBE");
  private static final Set<String> LOCALE_INDEPENDENT_FUNCTIONS =
      Set.of(
          "count",
          "sum",
          "avg",
          "min",
          "max",
          "bool_and",
          "bool_or",
          "abs",
          "round",
          "COALESCE",
          "EXTRACT",
          "date_trunc",
          "date_part");

  private static final Pattern LOCAL_WORDS =
      Pattern.compile("USER|JSON|CURRENT_[A-Z]|SELECT|OPERATOR|COLLAT(?!E \"C\")");
  private static final Pattern VERSION_DEPENDENT_WORDS =
      Pattern.compile("NORMALIZED|SIMILAR|DOCUMENT|AT LOCAL|\\|/");
  private static final Pattern DATE_FORMAT_WITHOUT_LOCALE =
      Pattern.compile("(?!.*[Tt][Mm])(?=.*(YY|MM|DD|HH|Mon|Day|Dy|Q|IW)).*");

  private final QueryContext context;
  private final TimeZoneDependence timeZones;
  private final Set<String> sourcesWithOtherVersion = new HashSet<>();
  private final Set<String> sourcesWithOtherSettings = new HashSet<>();
  private final List<String> extensionTypes = new ArrayList<>();
  private final Set<String> sourcesWithOtherLocale = new HashSet<>();

  /** {@code tables} are the logical tables of the query. */
  public Shippability(QueryContext context, Set<TableName> tables) {
    this.context = context;
    timeZones = new TimeZoneDependence(context);
    for (UserType type : context.request.catalog().userTypes()) {
      if (type.extension() != null
          || extensionTypes.stream().anyMatch(type.definition()::contains)) {
        extensionTypes.add(type.name());
      }
    }

    for (TableName name : tables) {
      LogicalTable table = context.getTable(name);
      sourcesWithOtherLocale.addAll(
          SOURCES_WITH_OTHER_TYPES.computeIfAbsent(table, Shippability::listSourcesWithOtherTypes));
      for (Partition partition : table.partitions()) {
        SourceProfile profile = context.request.catalog().sources().get(partition.table().source());
        if (!context.request.catalog().hasSameMajorVersion(partition.table().source())) {
          sourcesWithOtherVersion.add(partition.table().source());
        }
        if (profile != null
            && partition.table().traits().isView()
            && !profile.environment().hasDefaultSettings()) {
          sourcesWithOtherSettings.add(profile.name());
        }
        if (profile == null || !profile.hasLogicalLocale()) {
          sourcesWithOtherLocale.add(partition.table().source());
        }
      }
    }
  }

  private static List<String> listSourcesWithOtherTypes(LogicalTable table) {
    return table.partitions().stream()
        .map(Partition::table)
        .filter(partition -> !hasSameTypes(table, partition))
        .map(SourceTable::source)
        .toList();
  }

  private static boolean hasSameTypes(LogicalTable table, SourceTable partition) {
    return table.columns().equals(partition.columns())
        || table.columns().stream()
            .allMatch(column ->
                partition.columns().stream()
                    .anyMatch(other ->
                        other.name().equals(column.name()) && other.type().equals(column.type())));
  }

  private boolean hasLogicalLocale(List<String> sources) {
    return sourcesWithOtherLocale.isEmpty()
        || sources.stream().noneMatch(sourcesWithOtherLocale::contains);
  }

  /** Ignores where the tables of sublinks are. */
  public boolean isShippable(Expression expression, List<String> sources) {
    if (Expressions.contains(expression, node -> !isShippableNode(node, sources))) {
      return false;
    }
    if (!context.hasPortableSettings()) {
      return !Expressions.contains(expression, this::dependsOnSettings)
          && isLocaleIndependent(expression, sources);
    }
    return hasLogicalLocale(sources) || isLocaleIndependent(expression, sources);
  }

  /** Ignores where the tables are. */
  public boolean isShippable(Query query, List<String> sources) {
    return !Expressions.contains(query, node -> !isShippableNode(node, sources))
        && (hasLogicalLocale(sources) || isLocaleIndependent(query, sources));
  }

  /**
   * Returns whether the sources group and deduplicate by {@code key} as the logical schema does.
   */
  public boolean isShippableKey(Expression key, List<String> sources) {
    return isShippable(key, sources) || (key instanceof Column && isEqualityOperand(key, sources));
  }

  /** Returns whether values of {@code type} can be sent to the sources in an array parameter. */
  public boolean isShippableValue(ValueType type, List<String> sources) {
    return (Types.isOrderedScalar(type.name()) || context.types.isEnum(type))
        && type.collation() == null
        && isShippableType(type.name(), sources)
        && (!Types.isString(type.name()) || hasLogicalLocale(sources));
  }

  private boolean isVersionIndependent(Expression node) {
    return switch (node) {
      case Constant(var text, var type) ->
          text == null || VersionIndependence.includesConstant(type, text);
      case Cast(var operand, var type) ->
          operand instanceof Constant
              || !Types.isString(context.types.getType(operand).name().replace("[]", ""))
              || VersionIndependence.includesCastFromString(
                  Types.getBaseName(type.replace("[]", "")));
      case Operator operator -> VersionIndependence.includesOperator(operator.symbol());
      case ArrayComparison comparison -> VersionIndependence.includesOperator(comparison.symbol());
      case Call call ->
          FunctionTraits.isSpecialSyntax(call)
              || VersionIndependence.includesFunction(call.name().replace("\"", ""));
      case Template template ->
          template.texts().stream().noneMatch(VERSION_DEPENDENT_WORDS.asPredicate());
      default -> true;
    };
  }

  private boolean isShippableNode(Expression node, List<String> sources) {
    boolean hasOtherVersion =
        !sourcesWithOtherVersion.isEmpty()
            && sources.stream().anyMatch(sourcesWithOtherVersion::contains);
    if (hasExtensionOperand(node)
        || (!sourcesWithOtherSettings.isEmpty()
            && sources.stream().anyMatch(sourcesWithOtherSettings::contains)
            && dependsOnRoleSettings(node))
        || (hasOtherVersion && !isVersionIndependent(node))
        || (!sources.isEmpty() && !timeZones.isShippableNode(node, sources))) {
      return false;
    }
    return switch (node) {
      case Constant constant -> isShippableType(constant.type(), sources);
      case Cast cast -> isShippableType(cast.type(), sources);
      case Operator operator -> !operator.symbol().equals("@@");
      case Call call -> !call.name().contains(".") && isShippableCall(call);
      case Template template ->
          template.texts().stream()
              .noneMatch(text -> text.length() > 3 && LOCAL_WORDS.matcher(text).find());
      case Parameter _ -> false;
      default -> true;
    };
  }

  /** A source would resolve an operator without a schema, as in NULLIF, to that of text. */
  private boolean hasExtensionOperand(Expression node) {
    if (extensionTypes.isEmpty() || node instanceof NullTest) {
      return false;
    }
    List<Expression> operands = new ArrayList<>();
    Expressions.forEachOperand(node, operands::add);
    return operands.stream()
        .filter(Column.class::isInstance)
        .anyMatch(column ->
            extensionTypes.contains(context.types.getType(column).name().replace("[]", "")));
  }

  /** Parsing and formatting read the abbreviations and locales that a view's statement inherits. */
  private boolean dependsOnRoleSettings(Expression node) {
    return switch (node) {
      case Cast(var operand, var _) ->
          Types.isString(context.types.getType(operand).name().replace("[]", ""));
      case Call call -> context.functions.getProperties(call).volatility() != Volatility.IMMUTABLE;
      case Template _ -> true;
      default -> false;
    };
  }

  private boolean isShippableCall(Call call) {
    if (FunctionTraits.isSpecialSyntax(call)) {
      return SPECIAL_FUNCTIONS.contains(call.name());
    }
    String name = call.name().replace("\"", "");
    if (FORMATTING_FUNCTIONS.contains(name)) {
      return call.arguments().getLast() instanceof Constant(var format, var _)
          && format != null
          && DATE_FORMAT_WITHOUT_LOCALE.matcher(format).matches();
    }
    return context.functions.getProperties(call).volatility() == Volatility.IMMUTABLE
        ? !name.startsWith("pg_")
        : PORTABLE_STABLE_FUNCTIONS.contains(name);
  }

  private boolean isShippableType(String name, List<String> sources) {
    if (Types.isUserDefined(name)) {
      return sources.stream().allMatch(source -> findSourceTypeName(name, source).isPresent());
    }
    return !name.startsWith("reg") && !name.startsWith("money");
  }

  /** Returns the name at {@code source} of the user-defined type or array type {@code name}. */
  public Optional<String> findSourceTypeName(String name, String source) {
    String suffix = name.endsWith("[]") ? "[]" : "";
    String elementName = name.substring(0, name.length() - suffix.length()).replace("\"", "");
    return context.request.catalog().userTypes().stream()
        .filter(type -> type.name().replace("\"", "").equals(elementName))
        .findFirst()
        .map(type -> type.sourceNames().get(source))
        .map(sourceName -> sourceName + suffix);
  }

  /** The session's date style and float digits affect literals and conversions to text. */
  private boolean dependsOnSettings(Expression node) {
    return (!context.request.settings().timeZone().equals("UTC")
            && timeZones.dependsOnSessionZone(node))
        || (node instanceof Constant(var text, var type)
            && text != null
            && (type.startsWith("date") || type.startsWith("time"))
            && !text.matches("[0-9]{4}-[0-9]{2}-[0-9]{2}( [-+0-9:.]+)?"));
  }

  private boolean isLocaleIndependent(Query query, List<String> sources) {
    List<Boolean> results = new ArrayList<>();
    Expressions.forEachChild(
        query,
        expression -> results.add(isEqualityOperand(expression, sources)),
        child -> results.add(isLocaleIndependent(child, sources)));
    if (query instanceof Select select) {
      select.orderBy().forEach(key -> results.add(isLocaleIndependent(key.expression(), sources)));
    }
    return !results.contains(false);
  }

  /** Accepts text only as the operand of a comparison for equality. */
  private boolean isLocaleIndependent(Expression expression, List<String> sources) {
    return switch (expression) {
      case Column column -> isNonTextScalar(context.types.getType(column).name());
      case Constant constant -> isNonTextScalar(constant.type());
      case Cast(var operand, var type) ->
          isNonTextScalar(type) && isLocaleIndependent(operand, sources);
      case Operator(var symbol, var left, var right)
          when symbol.equals("=") || symbol.equals("<>") ->
          isEqualityOperand(left, sources) && isEqualityOperand(right, sources);
      case ArrayComparison(var symbol, var _, var left, var array)
          when symbol.equals("=") || symbol.equals("<>") ->
          isEqualityOperand(left, sources) && isEqualityOperand(array, sources);
      case NullTest test -> isEqualityOperand(test.operand(), sources);
      case KeyFilter(var id, var operand) ->
          isLocaleIndependent(operand, sources)
              || (context.listKeySources().get(id).symbol().equals("=")
                  && isUtf8(sources)
                  && isEqualityOperand(operand, sources));
      case Call call when !LOCALE_INDEPENDENT_FUNCTIONS.contains(call.name()) -> false;
      case Call call when call.name().startsWith("date_") ->
          isLocaleIndependent(call.arguments().getLast(), sources);
      case Operator operator when operator.symbol().equals("||") -> false;
      case Sublink link when !isLocaleIndependent(link.query(), sources) -> false;
      case Sublink link
          when link.kind() == SublinkKind.SCALAR || link.kind() == SublinkKind.ARRAY ->
          isNonTextScalar(context.types.getType(link).name());
      default -> {
        List<Expression> operands = new ArrayList<>();
        Expressions.forEachOperand(expression, operands::add);
        yield operands.stream().allMatch(operand -> isLocaleIndependent(operand, sources));
      }
    };
  }

  private boolean isEqualityOperand(Expression operand, List<String> sources) {
    return switch (operand) {
      case Column column -> {
        ValueType type = context.types.getType(column);
        yield type.collation() == null
            && Types.isOrderedScalar(type.name())
            && !hasOwnCollation(column, sources);
      }
      case Constant(var text, var type) ->
          !Types.isUserDefined(type)
              && (text == null
                  || isUtf8(sources)
                  || text.chars().allMatch(character -> character < 128));
      case Cast(var inner, var type) when Types.isString(type.replace("[]", "")) ->
          (inner instanceof ArrayConstructor || Types.isString(context.types.getType(inner).name()))
              && isEqualityOperand(inner, sources);
      case ArrayConstructor(var elements) ->
          elements.stream().allMatch(element -> isEqualityOperand(element, sources));
      default -> isLocaleIndependent(operand, sources);
    };
  }

  /** Returns whether a source gives a column of this name a collation, which may ignore case. */
  private boolean hasOwnCollation(Column column, List<String> sources) {
    return Types.isString(context.types.getType(column).name())
        && context.request.catalog().tables().values().stream()
            .flatMap(table -> table.partitions().stream())
            .map(Partition::table)
            .filter(table ->
                sourcesWithOtherLocale.contains(table.source()) && sources.contains(table.source()))
            .flatMap(table -> table.columns().stream())
            .anyMatch(other ->
                other.name().equals(column.name()) && !context.types.isDeterministic(other.type()));
  }

  private boolean isUtf8(List<String> sources) {
    return sources.stream()
        .map(context.request.catalog().sources()::get)
        .allMatch(profile -> profile != null && profile.encoding().equals("UTF8"));
  }

  private static boolean isNonTextScalar(String type) {
    return Types.isOrderedScalar(type) && !Types.isString(type);
  }
}
