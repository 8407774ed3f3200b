package io.crosswind.server.analysis;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Template;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.ValueType;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Translates the SQL/XML syntax to templates. */
record XmlTranslator(TreeTranslator translator, Scope scope) {
  /** In the order of {@code XmlExprOp}. */
  private enum Operation {
    XMLCONCAT,
    XMLELEMENT,
    XMLFOREST,
    XMLPARSE,
    XMLPI,
    XMLROOT,
    XMLSERIALIZE,
    IS_DOCUMENT
  }

  private static final Pattern ESCAPED_CHARACTER = Pattern.compile("_x(\\p{XDigit}{4,6})_");
  private static final List<String> STANDALONE_CLAUSES =
      List.of(", STANDALONE YES", ", STANDALONE NO", ", STANDALONE NO VALUE", "");

  Scalar translateExpression(TreeNode node) {
    Operation operation = List.of(Operation.values()).get(node.getInt("op"));
    List<Scalar> arguments = translator.expressions.translateAll(node.getNodes("args"), scope);
    String option = node.getInt("xmloption") == 0 ? "DOCUMENT " : "CONTENT ";
    var sql = new TemplateBuilder(operation == Operation.IS_DOCUMENT ? "(" : operation + "(");
    ValueType type = ValueType.of("xml");
    switch (operation) {
      case XMLCONCAT -> sql.addList(arguments);
      case XMLFOREST -> addNamedArguments(sql, node);
      case XMLELEMENT, XMLPI -> {
        sql.addText("NAME ").addName(unescapeName(node.getString("name")));
        if (node.hasField("named_args")) {
          addNamedArguments(sql.addText(", XMLATTRIBUTES("), node);
          sql.addText(")");
        }
        sql.addText(arguments.isEmpty() ? "" : ", ").addList(arguments);
      }
      case XMLPARSE ->
          sql.addText(option)
              .addOperand(arguments.getFirst())
              .addText(arguments.getLast().equals(Constant.TRUE) ? " PRESERVE WHITESPACE" : "");
      case XMLROOT -> {
        String standalone = requireNonNull(((Constant) arguments.getLast()).text());
        sql.addOperand(arguments.getFirst()).addText(", VERSION ").addOperand(arguments.get(1));
        sql.addText(STANDALONE_CLAUSES.get(Integer.parseInt(standalone)));
      }
      case XMLSERIALIZE -> {
        sql.addText(option).addOperand(arguments.getFirst());
        sql.addText(node.isTrue("indent") ? " AS text INDENT" : " AS text");
        type = Types.TEXT;
      }
      case IS_DOCUMENT -> {
        sql.addOperand(arguments.getFirst()).addText(" IS DOCUMENT");
        type = Types.BOOLEAN;
      }
    }
    return sql.addText(")").addRoutine(TreeTranslator.PRIVATE_SYNTAX).build(type);
  }

  private void addNamedArguments(TemplateBuilder sql, TreeNode node) {
    List<Scalar> values = translator.expressions.translateAll(node.getNodes("named_args"), scope);
    for (int index = 0; index < values.size(); index++) {
      sql.addText(index == 0 ? "" : ", ").addOperand(values.get(index));
      sql.addText(" AS ").addName(unescapeName(node.getStrings("arg_names").get(index)));
    }
  }

  private static String unescapeName(String xmlName) {
    return ESCAPED_CHARACTER
        .matcher(xmlName)
        .replaceAll(match ->
            Matcher.quoteReplacement(Character.toString(Integer.parseInt(match.group(1), 16))));
  }

  Template translateTable(TreeNode node, List<ValueType> types) {
    var sql = new TemplateBuilder("XMLTABLE(").addRoutine(TreeTranslator.PRIVATE_SYNTAX);
    List<TreeNode> uris = node.getNodes("ns_uris");
    List<@Nullable String> prefixes = node.getList("ns_names");
    for (int index = 0; index < uris.size(); index++) {
      String prefix = prefixes.get(index);
      sql.addText(index == 0 ? "XMLNAMESPACES(" : ", ");
      addClause(sql, prefix == null ? "DEFAULT " : "", uris.get(index));
      sql.addText(prefix == null ? "" : " AS " + SqlText.quoteIdentifier(prefix));
    }
    addClause(sql, uris.isEmpty() ? "" : "), ", node.getNode("rowexpr"));
    addClause(sql, " PASSING ", node.getNode("docexpr"));
    for (int index = 0; index < types.size(); index++) {
      sql.addText(index == 0 ? " COLUMNS " : ", ").addName(node.getStrings("colnames").get(index));
      if (index == node.getInt("ordinalitycol")) {
        sql.addText(" FOR ORDINALITY");
      } else {
        sql.addText(" " + types.get(index).name());
        addClause(sql, " PATH ", node.<@Nullable TreeNode>getList("colexprs").get(index));
        addClause(sql, " DEFAULT ", node.<@Nullable TreeNode>getList("coldefexprs").get(index));
        sql.addText(node.getNumbers("notnulls").contains((long) index) ? " NOT NULL" : "");
      }
    }
    return sql.addText(")").build(Types.RECORD);
  }

  private void addClause(TemplateBuilder sql, String keywords, @Nullable TreeNode expression) {
    if (expression != null) {
      sql.addText(keywords + "(").addOperand(translator.expressions.translate(expression, scope));
      sql.addText(")");
    }
  }
}
