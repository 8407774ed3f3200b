package io.crosswind.server.analysis;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalar.Template;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.ValueType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Translates the SQL/JSON syntax of PostgreSQL 16 and later to templates. */
record JsonTranslator(TreeTranslator translator, Scope scope) {
  // These lists are in the order of the enums of primnodes.h.
  private static final List<String> CONSTRUCTORS =
      List.of("", "JSON_OBJECT", "JSON_ARRAY", "", "", "JSON", "JSON_SCALAR", "JSON_SERIALIZE");
  private static final List<String> ITEM_TYPES = List.of("VALUE", "OBJECT", "ARRAY", "SCALAR");
  private static final List<String> FUNCTIONS = List.of("JSON_EXISTS", "JSON_QUERY", "JSON_VALUE");
  private static final List<String> WRAPPERS =
      List.of("", " WITHOUT WRAPPER", " WITH CONDITIONAL WRAPPER", " WITH UNCONDITIONAL WRAPPER");
  private static final List<String> BEHAVIORS =
      List.of("NULL", "ERROR", "EMPTY", "TRUE", "FALSE", "UNKNOWN", "EMPTY ARRAY", "EMPTY OBJECT");

  Scalar translateExpression(TreeNode node) {
    return switch (node.tag()) {
      case "JSONVALUEEXPR" -> translateField(node, "formatted_expr");
      case "JSONISPREDICATE" ->
          startTemplate("(")
              .addOperand(translateField(node, "expr"))
              .addText(" IS JSON " + ITEM_TYPES.get(node.getInt("item_type")))
              .addText(node.isTrue("unique_keys") ? " WITH UNIQUE KEYS)" : ")")
              .build(Types.BOOLEAN);
      case "JSONEXPR" -> translateQueryFunction(node);
      default -> node.hasField("func") ? translateAggregate(node) : translateConstructor(node);
    };
  }

  private Scalar translateAggregate(TreeNode node) {
    Scalar value = translateField(node, "func");
    TreeNode coercion = node.findNode("coercion");
    return coercion == null
        ? value
        : translator.expressions.translateWithPlaceholder(coercion, value, scope);
  }

  private Scalar translateConstructor(TreeNode node) {
    String name = CONSTRUCTORS.get(node.getInt("type"));
    boolean isObject = name.equals("JSON_OBJECT");
    List<Scalar> arguments = translator.expressions.translateAll(node.getNodes("args"), scope);
    TemplateBuilder sql = startTemplate(name + "(");
    for (int index = 0; index < arguments.size(); index++) {
      sql.addText(index == 0 ? "" : isObject && index % 2 == 1 ? " : " : ", ");
      // A subquery in parentheses of its own would be read as the query of JSON_ARRAY.
      boolean isSubquery = arguments.get(index) instanceof Subquery;
      sql.addText(isSubquery ? "COALESCE(" : "").addOperand(arguments.get(index));
      sql.addText(isSubquery ? ")" : "");
    }
    if (!arguments.isEmpty() && (isObject || name.equals("JSON_ARRAY"))) {
      sql.addText(node.isTrue("absent_on_null") ? " ABSENT ON NULL" : " NULL ON NULL");
    }
    sql.addText(node.isTrue("unique") ? " WITH UNIQUE KEYS" : "");
    ValueType type = readResultType(node);
    boolean hasFixedType = name.equals("JSON") || name.equals("JSON_SCALAR");
    return sql.addText(hasFixedType ? ")" : " RETURNING " + type.name() + ")").build(type);
  }

  private Scalar translateQueryFunction(TreeNode node) {
    String name = FUNCTIONS.get(node.getInt("op"));
    TemplateBuilder sql = startTemplate(name + "(");
    addContextItem(sql, node);
    ValueType type = readResultType(node);
    sql.addText(name.equals("JSON_EXISTS") ? "" : " RETURNING " + type.name());
    addOptions(sql, node);
    return sql.addText(")").build(type);
  }

  Template translateTable(TreeNode node, List<ValueType> types) {
    TemplateBuilder sql = startTemplate("JSON_TABLE(");
    TreeNode document = node.getNode("docexpr");
    addContextItem(sql, document);
    addColumns(sql, node.getNode("plan"), node, types);
    addBehavior(sql, document.findNode("on_error"), "ERROR");
    return sql.addText(")").build(Types.RECORD);
  }

  private void addColumns(
      TemplateBuilder sql, TreeNode plan, TreeNode table, List<ValueType> types) {
    String separator = " COLUMNS (";
    for (int index = plan.getInt("colMin"); index >= 0 && index <= plan.getInt("colMax"); index++) {
      sql.addText(separator).addName(table.getStrings("colnames").get(index));
      separator = ", ";
      TreeNode column = table.<@Nullable TreeNode>getList("colvalexprs").get(index);
      if (column == null) {
        sql.addText(" FOR ORDINALITY");
        continue;
      }
      String name = FUNCTIONS.get(column.getInt("op"));
      sql.addText(" " + types.get(index).name());
      // Only strings may have FORMAT JSON. A wrapper clause also makes a column a JSON_QUERY.
      boolean isQuery = name.equals("JSON_QUERY");
      boolean hasFormat =
          isQuery && (Types.isString(types.get(index)) || types.get(index).name().equals("bytea"));
      sql.addText(name.equals("JSON_EXISTS") ? " EXISTS" : hasFormat ? " FORMAT JSON" : "");
      sql.addText(" PATH " + formatPath(column.getNode("path_spec")));
      sql.addText(isQuery && !hasFormat && column.getInt("wrapper") == 0 ? " WITHOUT WRAPPER" : "");
      addOptions(sql, column);
    }
    for (TreeNode nested : listPathScans(plan.findNode("child"))) {
      sql.addText(separator + "NESTED PATH " + formatPath(nested.getNode("path").getNode("value")));
      separator = ", ";
      addColumns(sql, nested, table, types);
    }
    sql.addText(")");
  }

  private static List<TreeNode> listPathScans(@Nullable TreeNode plan) {
    if (plan == null || plan.hasTag("JSONTABLEPATHSCAN")) {
      return plan == null ? List.of() : List.of(plan);
    }
    return ImmutableList.copyOf(
        Iterables.concat(
            listPathScans(plan.getNode("lplan")), listPathScans(plan.getNode("rplan"))));
  }

  private String formatPath(TreeNode constant) {
    return SqlText.quoteLiteral(requireNonNull(translator.findConstantValue(constant)));
  }

  private void addContextItem(TemplateBuilder sql, TreeNode node) {
    sql.addOperand(translateField(node, "formatted_expr")).addText(", ");
    if (node.getInt("op") < FUNCTIONS.size()) {
      sql.addOperand(translateField(node, "path_spec"));
    } else {
      sql.addText(formatPath(node.getNode("path_spec")));
    }
    List<Scalar> values =
        translator.expressions.translateAll(node.getNodes("passing_values"), scope);
    for (int index = 0; index < values.size(); index++) {
      sql.addText(index == 0 ? " PASSING " : ", ").addOperand(values.get(index));
      sql.addText(" AS ").addName(node.getStrings("passing_names").get(index));
    }
  }

  private void addOptions(TemplateBuilder sql, TreeNode node) {
    if (FUNCTIONS.get(node.getInt("op")).equals("JSON_QUERY")) {
      sql.addText(WRAPPERS.get(node.getInt("wrapper")));
      sql.addText(node.isTrue("omit_quotes") ? " OMIT QUOTES" : "");
    }
    addBehavior(sql, node.findNode("on_empty"), "EMPTY");
    addBehavior(sql, node.findNode("on_error"), "ERROR");
  }

  private void addBehavior(TemplateBuilder sql, @Nullable TreeNode behavior, String event) {
    if (behavior == null) {
      return;
    }
    int kind = behavior.getInt("btype");
    if (kind < BEHAVIORS.size()) {
      sql.addText(" " + BEHAVIORS.get(kind));
    } else {
      sql.addText(" DEFAULT ").addOperand(translateField(behavior, "expr"));
    }
    sql.addText(" ON " + event);
  }

  private ValueType readResultType(TreeNode node) {
    return translator.expressions.readType(node.getNode("returning"), "typid", "typmod", "");
  }

  private Scalar translateField(TreeNode node, String field) {
    return translator.expressions.translate(node.getNode(field), scope);
  }

  private static TemplateBuilder startTemplate(String text) {
    return new TemplateBuilder(text).addRoutine(TreeTranslator.PRIVATE_SYNTAX);
  }
}
