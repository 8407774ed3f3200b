package io.crosswind.planner.rules;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.Volatility;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.UserType;
import io.crosswind.planner.schema.ValueType;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Marks each place where a query makes a value of an opaque type, such as {@code geometry}, from
 * text: literals, parameters and casts. A node has only a stub of the type's input function, which
 * keeps the text, so it may carry the values that a source has printed and no others.
 */
public final class OpaqueInputs {
  private static final Pattern PARSING_FUNCTION =
      Pattern.compile("jsonb?_(populate|to)_record(set)?");
  private static final Pattern PARSING_SYNTAX =
      Pattern.compile("(JSON_(QUERY|VALUE|TABLE)|XMLTABLE)\\(");
  private static final Pattern QUALIFIED_NAME =
      Pattern.compile("%1$s\\.%1$s".formatted("((?:\"[^\"]*+\")++|[^\".]++)"));

  /** One field of a printed row, which is empty for NULL. */
  private static final Pattern ROW_FIELD = Pattern.compile("\\G[(,]((?:\"[^\"]*+\")++|[^\",)]*+)");

  /** The types whose printed form a node recognizes. */
  private static final Pattern CHECKED_TYPE = Pattern.compile(".*\\.geo(metry|graphy)");

  private OpaqueInputs() {}

  /**
   * Returns {@code relation} with a {@link Routine#SOURCE_INPUT_CAST} in each such place. Throws
   * SQLSTATE 0A000 if it parses such a value from JSON or XML, which no source evaluates.
   */
  public static Relation markInputs(Relation relation, Catalog catalog) {
    Set<String> typeNames = listOpaqueTypes(catalog);
    if (typeNames.isEmpty()) {
      return relation;
    }
    Predicate<ValueType> hasOpaquePart =
        type ->
            typeNames.contains(getElementName(type))
                || listTableColumns(getElementName(type), catalog).stream()
                    .anyMatch(column -> typeNames.contains(getElementName(column.type())));
    if (Relations.contains(
            relation,
            operator ->
                operator instanceof Relation.TableFunction function
                    && Scalars.contains(function.item(), OpaqueInputs::parsesDocument)
                    && function.columns().stream().map(Scalar::type).anyMatch(hasOpaquePart))
        || Relations.containsScalar(
            relation, node -> parsesDocument(node) && hasOpaquePart.test(node.type()))) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot convert JSON or XML to an extension's type outside a source; extract text, or put the call in a view there");
    }
    return Relations.rewriteScalars(
        relation,
        node ->
            hasOpaquePart.test(node.type()) && !lacksOpaqueValue(node, hasOpaquePart, catalog)
                ? markInput(node)
                : node);
  }

  /** Returns the names of the opaque types, and of the types that contain one. */
  private static Set<String> listOpaqueTypes(Catalog catalog) {
    Set<String> typeNames = new HashSet<>();
    for (UserType type : catalog.userTypes()) {
      if (type.isOpaque()
          || type.members().stream()
              .anyMatch(member -> typeNames.contains(getElementName(member.type())))) {
        typeNames.add(type.name());
      }
    }
    return typeNames;
  }

  /**
   * Returns the test for a stored text of {@code type} that only a source can have produced
   * correctly, or empty if {@link #trustInputs} trusts no such text.
   */
  public static Optional<Predicate<String>> findUncheckedTexts(ValueType type, Catalog catalog) {
    Set<String> typeNames = listOpaqueTypes(catalog);
    Predicate<ValueType> hasOpaquePart = each -> typeNames.contains(getElementName(each));
    return hasOpaquePart.test(type) && !CHECKED_TYPE.matcher(getElementName(type)).matches()
        ? Optional.of(
            text -> !lacksOpaqueValue(new Scalar.Constant(text, type), hasOpaquePart, catalog))
        : Optional.empty();
  }

  /** Returns whether {@code node} is an empty array, or a row whose opaque fields are all NULL. */
  private static boolean lacksOpaqueValue(
      Scalar node, Predicate<ValueType> hasOpaquePart, Catalog catalog) {
    if (!(node instanceof Scalar.Constant(String text, var type)) || text == null) {
      return false;
    }
    if (Types.isArray(type)) {
      return text.equals("{}");
    }
    List<ValueType> fieldTypes =
        catalog.userTypes().stream()
            .filter(each -> each.name().equals(type.name()))
            .flatMap(each -> each.members().stream().map(UserType.Member::type))
            .toList();
    List<String> fields = ROW_FIELD.matcher(text).results().map(match -> match.group(1)).toList();
    return !fields.isEmpty()
        && fields.size() == fieldTypes.size()
        && IntStream.range(0, fields.size())
            .allMatch(
                index -> fields.get(index).isEmpty() || !hasOpaquePart.test(fieldTypes.get(index)));
  }

  /** Returns the columns of the table whose row type is {@code typeName}, or none. */
  private static List<Column> listTableColumns(String typeName, Catalog catalog) {
    Matcher name = QUALIFIED_NAME.matcher(typeName);
    LogicalTable table =
        name.matches()
            ? catalog
                .tables()
                .get(new TableName(unquoteName(name.group(1)), unquoteName(name.group(2))))
            : null;
    return table == null ? List.of() : table.columns();
  }

  private static String unquoteName(String name) {
    return name.startsWith("\"")
        ? name.substring(1, name.length() - 1).replace("\"\"", "\"")
        : name;
  }

  private static boolean parsesDocument(Scalar node) {
    return (node instanceof Scalar.Template template
            && PARSING_SYNTAX.matcher(template.texts().getFirst()).find())
        || Scalars.listRoutines(node).stream()
            .anyMatch(routine -> PARSING_FUNCTION.matcher(routine.name()).matches());
  }

  /**
   * Lets a node evaluate the marked casts of a temporary table's stored texts, unless it can check
   * that a source has printed them.
   */
  public static Relation trustInputs(Relation relation) {
    return Relations.rewriteScalars(
        relation,
        node ->
            node instanceof Call call
                    && call.routine().isSourceInputCast()
                    && !CHECKED_TYPE.matcher(getElementName(call.type())).matches()
                ? createCast(Routine.STORED_TEXT_CAST, call.arguments().getFirst(), call.type())
                : node);
  }

  private static Scalar markInput(Scalar node) {
    return switch (node) {
      case Scalar.Constant(String text, var type) when text != null ->
          createCast(Routine.SOURCE_INPUT_CAST, node, type);
      case Scalar.Parameter _ -> createCast(Routine.SOURCE_INPUT_CAST, node, node.type());
      // The definition of a view is already marked.
      case Call call
          when call.routine().isSourceInputCast()
              && call.arguments().getFirst() instanceof Call operand
              && operand.routine().equals(call.routine()) ->
          operand;
      case Call call when parsesText(call) ->
          createCast(Routine.SOURCE_INPUT_CAST, call.arguments().getFirst(), call.type());
      default -> node;
    };
  }

  /** A cast function can also be called by its name, which is that of its type. */
  private static boolean parsesText(Call call) {
    Routine routine = call.routine();
    return (routine.syntax() == Routine.Syntax.CAST
            || (routine.isSourceOnly() && call.type().name().endsWith("." + routine.name())))
        && !routine.implementation().equals(Routine.STORED_TEXT_CAST)
        && call.arguments().size() == 1
        && Types.isString(Types.getElementType(call.arguments().getFirst().type()));
  }

  private static Call createCast(String implementation, Scalar operand, ValueType type) {
    return new Call(
        Routine.ofCast(implementation, Types.getBaseName(operand.type()), Volatility.STABLE),
        List.of(operand),
        type);
  }

  private static String getElementName(ValueType type) {
    return Types.getBaseName(Types.getElementType(type));
  }
}
