package io.crosswind.server.analysis;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Routine;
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
import io.crosswind.planner.algebra.Scalar.Not;
import io.crosswind.planner.algebra.Scalar.NullTest;
import io.crosswind.planner.algebra.Scalar.Or;
import io.crosswind.planner.algebra.Scalar.Parameter;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalar.SubqueryKind;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.Volatility;
import io.crosswind.planner.dialect.SqlSyntax;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.analysis.SystemCatalog.Operator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Translates the expression nodes of primnodes.h. */
final class ExpressionTranslator {
  private static final int MAX_REPEATED_NODE_COUNT = 20;
  private static final Call NOW =
      new Call(
          new Routine(Routine.Syntax.FUNCTION, "now", "now", List.of(), Volatility.STABLE, true),
          List.of(),
          Types.TIMESTAMPTZ);
  private static final List<String> BOOLEAN_TESTS =
      List.of("TRUE", "NOT TRUE", "FALSE", "NOT FALSE", "UNKNOWN", "NOT UNKNOWN");

  private final TreeTranslator translator;

  /** The values of {@code CASETESTEXPR}. */
  private final Deque<Scalar> placeholders = new ArrayDeque<>();

  /** The columns that the parameters in a sublink's test stand for. */
  private final Deque<List<Variable>> sublinkColumns = new ArrayDeque<>();

  ExpressionTranslator(TreeTranslator translator) {
    this.translator = translator;
  }

  Scalar translate(TreeNode node, Scope scope) {
    Scalar key = scope.keyMatcher.findKey(node);
    return key != null ? key : translator.descend(() -> translateNode(node, scope));
  }

  List<Scalar> translateAll(List<TreeNode> nodes, Scope scope) {
    List<Scalar> scalars = new ArrayList<>(nodes.size());
    for (TreeNode node : nodes) {
      scalars.add(translate(node, scope));
    }
    return scalars;
  }

  @Nullable Scalar translateOptional(@Nullable TreeNode node, Scope scope) {
    return node == null ? null : translate(node, scope);
  }

  /** Translates {@code node}, in which {@code CASETESTEXPR} stands for {@code value}. */
  Scalar translateWithPlaceholder(TreeNode node, Scalar value, Scope scope) {
    placeholders.push(value);
    Scalar result = translate(node, scope);
    placeholders.pop();
    return result;
  }

  private Scalar translateNode(TreeNode node, Scope scope) {
    return switch (node.tag()) {
      case "VAR" ->
          new FromTranslator(translator, scope.getAncestor(node.getInt("varlevelsup")))
              .translateColumn(node);
      case "CONST" -> {
        ValueType type = readType(node, "consttype", "consttypmod", "constcollid");
        var constant = new Constant(translator.findConstantValue(node), type);
        yield translator.clockLiterals.contains(constant) ? readClock(type) : constant;
      }
      case "PARAM" ->
          node.getInt("paramkind") == 0
              ? new Parameter(
                  node.getInt("paramid"), readType(node, "paramtype", "paramtypmod", "paramcollid"))
              : sublinkColumns.getFirst().get(node.getInt("paramid") - 1);
      case "CASETESTEXPR" -> placeholders.getFirst();
      case "AGGREF", "GROUPINGFUNC" -> new CallTranslator(translator, scope).addAggregate(node);
      case "WINDOWFUNC" -> new CallTranslator(translator, scope).addWindowCall(node);
      case "FUNCEXPR" -> translateFunction(node, scope);
      case "NAMEDARGEXPR" -> translateArgument(node, scope);
      case "OPEXPR", "DISTINCTEXPR", "NULLIFEXPR" -> translateOperator(node, scope);
      case "SCALARARRAYOPEXPR" -> translateArrayOperator(node, scope);
      case "ROWCOMPAREEXPR" -> translateRowComparison(node, scope);
      case "BOOLEXPR" -> {
        List<Scalar> operands = translateAll(listBooleanOperands(node, scope), scope);
        yield switch (node.getString("boolop")) {
          case "and" -> new And(operands);
          case "or" -> new Or(operands);
          default -> new Not(operands.getFirst());
        };
      }
      case "NULLTEST" -> {
        boolean isNull = node.getInt("nulltesttype") == 0;
        yield node.isTrue("argisrow")
            ? createTest(translateArgument(node, scope), isNull ? "NULL" : "NOT NULL")
            : new NullTest(translateArgument(node, scope), isNull);
      }
      case "BOOLEANTEST" ->
          createTest(
              translateArgument(node, scope), BOOLEAN_TESTS.get(node.getInt("booltesttype")));
      case "SUBLINK" -> translateSublink(node, scope);
      case "RELABELTYPE" -> translateCast(node, Routine.BINARY_CAST, scope);
      case "COERCEVIAIO" -> translateCast(node, Routine.TEXT_CAST, scope);
      case "ARRAYCOERCEEXPR" -> translateCast(node, Routine.ARRAY_CAST, scope);
      case "COERCETODOMAIN" -> translateCast(node, Routine.DOMAIN_CAST, scope);
      case "COLLATEEXPR" -> {
        String field = node.hasField("collOid") ? "collOid" : "collation";
        yield Coercions.applyCollation(
            translateArgument(node, scope), translator.catalog.findCollation(node.getOid(field)));
      }
      case "CASEEXPR" -> translateCase(node, scope);
      case "COALESCEEXPR" ->
          new Coalesce(
              translateOperands(node, "args", "coalescecollid", scope),
              readType(node, "coalescetype", "", "coalescecollid"));
      case "MINMAXEXPR" ->
          new TemplateBuilder(node.getInt("op") == 0 ? "GREATEST(" : "LEAST(")
              .addList(translateOperands(node, "args", "inputcollid", scope))
              .addText(")")
              .build(readType(node, "minmaxtype", "", "minmaxcollid"));
      case "ARRAYEXPR" -> translateArray(node, scope);
      case "SUBSCRIPTINGREF" -> translateSubscripts(node, scope);
      case "ROWEXPR" ->
          RowValues.createRow(
              translateAll(node.getNodes("args"), scope),
              node.getStrings(node.hasField("rowfields") ? "rowfields" : "colnames"),
              readType(node, "row_typeid", "", ""));
      case "FIELDSELECT" -> new FromTranslator(translator, scope).translateField(node);
      case "SQLVALUEFUNCTION" -> translateValueFunction(node);
      case "XMLEXPR" -> new XmlTranslator(translator, scope).translateExpression(node);
      case "JSONCONSTRUCTOREXPR", "JSONVALUEEXPR", "JSONISPREDICATE", "JSONEXPR" ->
          new JsonTranslator(translator, scope).translateExpression(node);
      default -> throw TreeTranslator.refuseFeature("the expression node " + node.tag());
    };
  }

  /** An IN list of rows nests one OR for each row, too deeply for a recursive translation. */
  private static List<TreeNode> listBooleanOperands(TreeNode node, Scope scope) {
    String operator = node.getString("boolop");
    Deque<TreeNode> operands = new ArrayDeque<>(node.getNodes("args"));
    while (!operator.equals("not")
        && operator.equals(operands.getFirst().findString("boolop"))
        && scope.keyMatcher.findKey(operands.getFirst()) == null) {
      operands.removeFirst().getNodes("args").reversed().forEach(operands::addFirst);
    }
    return List.copyOf(operands);
  }

  /** An absent field means that there is no modifier or no collation. */
  ValueType readType(TreeNode node, String typeField, String modifierField, String collationField) {
    return translator.catalog.getType(
        node.getOid(typeField),
        node.hasField(modifierField) ? node.getInt(modifierField) : -1,
        node.hasField(collationField) ? node.getOid(collationField) : 0);
  }

  List<Scalar> translateOperands(TreeNode node, String field, String collationField, Scope scope) {
    return new Coercions(translator.catalog)
        .unifyCollations(translateAll(node.getNodes(field), scope), node.getOid(collationField));
  }

  Routine getFunction(long oid) {
    translator.schema.checkFunction(oid);
    return translator.catalog.getFunction(oid);
  }

  private Operator getOperator(long oid) {
    Operator operator = translator.catalog.getOperator(oid);
    translator.schema.checkFunction(operator.functionOid());
    return operator;
  }

  private Scalar translateArgument(TreeNode node, Scope scope) {
    return translate(node.getNode("arg"), scope);
  }

  private static Scalar createTest(Scalar operand, String keywords) {
    return new TemplateBuilder("(")
        .addOperand(operand)
        .addText(" IS " + keywords + ")")
        .build(Types.BOOLEAN);
  }

  private Scalar translateFunction(TreeNode node, Scope scope) {
    long oid = node.getOid("funcid");
    Routine routine = getFunction(oid);
    List<Scalar> arguments = translateOperands(node, "args", "inputcollid", scope);
    ValueType type = readType(node, "funcresulttype", "", "funccollid");
    int format = node.getInt("funcformat");
    // An implicit cast to a limited length fails where an explicit one truncates.
    boolean checksLength = arguments.size() == 3 && arguments.getLast().equals(Constant.FALSE);
    if ((format == 1 || format == 2) && !checksLength) {
      if (arguments.size() > 1 && arguments.get(1) instanceof Constant(String modifier, var _)) {
        type =
            translator.catalog.getType(
                node.getOid("funcresulttype"),
                Integer.parseInt(requireNonNull(modifier)),
                node.getOid("funccollid"));
      }
      return new Call(translator.catalog.getCastFunction(oid), arguments.subList(0, 1), type);
    }
    if (type.equals(Types.RECORD)) {
      translator.rows.recordFunction(routine, oid);
    }
    List<TreeNode> nodes = node.getNodes("args");
    boolean isVariadic = node.isTrue("funcvariadic");
    if (!isVariadic && nodes.stream().noneMatch(each -> each.hasTag("NAMEDARGEXPR"))) {
      return List.of("session_user", "current_user", "getpgusername").contains(routine.name())
          ? TreeTranslator.CURRENT_USER
          : new Call(routine, arguments, type);
    }
    var call = new TemplateBuilder(SqlSyntax.formatName(routine) + "(").addRoutine(routine);
    for (int index = 0; index < nodes.size(); index++) {
      call.addText(index == 0 ? "" : ", ");
      call.addText(isVariadic && index == nodes.size() - 1 ? "VARIADIC " : "");
      if (nodes.get(index).hasTag("NAMEDARGEXPR")) {
        call.addName(nodes.get(index).getString("name")).addText(" => ");
      }
      call.addOperand(arguments.get(index));
    }
    return call.addText(")").build(type);
  }

  private Scalar translateOperator(TreeNode node, Scope scope) {
    Operator operator = getOperator(node.getOid("opno"));
    List<Scalar> operands = translateOperands(node, "args", "inputcollid", scope);
    ValueType type = readType(node, "opresulttype", "", "opcollid");
    Comparator comparator = operator.comparator();
    Scalar left = operands.getFirst();
    Scalar right = operands.getLast();
    if (node.hasTag("OPEXPR")) {
      return comparator == null
          ? new Call(operator.routine(), operands, type)
          : new Comparison(comparator, removeTextRelabel(left), removeTextRelabel(right));
    }
    boolean isNullIf = node.hasTag("NULLIFEXPR");
    if (!isNullIf && comparator == Comparator.EQUAL) {
      return new Not(
          new Comparison(
              Comparator.NOT_DISTINCT, removeTextRelabel(left), removeTextRelabel(right)));
    }
    return new TemplateBuilder(isNullIf ? "NULLIF(" : "(")
        .addOperand(left)
        .addText(isNullIf ? ", " : " IS DISTINCT FROM ")
        .addOperand(right)
        .addText(")")
        .addRoutine(operator.routine())
        .build(type);
  }

  /** {@code varchar} has the operators of {@code text}, so a comparison needs no cast. */
  private static Scalar removeTextRelabel(Scalar operand) {
    return operand instanceof Call(var routine, var arguments, var type)
            && routine.syntax() == Routine.Syntax.CAST
            && type.name().equals("text")
            && arguments.getFirst() instanceof Variable variable
            && Types.getBaseName(variable.type()).equals("character varying")
        ? variable
        : operand;
  }

  private Scalar translateArrayOperator(TreeNode node, Scope scope) {
    Operator operator = getOperator(node.getOid("opno"));
    List<Scalar> operands = translateOperands(node, "args", "inputcollid", scope);
    boolean isAny = node.isTrue("useOr");
    Scalar array = operands.getLast();
    if (operator.comparator() != null) {
      Scalar left = operands.getFirst();
      boolean isText = array.type().name().equals("text[]");
      return new ArrayComparison(
          operator.comparator(), isAny, isText ? removeTextRelabel(left) : left, array);
    }
    return new TemplateBuilder("(")
        .addOperand(operands.getFirst())
        .addText(" " + SqlSyntax.formatName(operator.routine()) + (isAny ? " ANY (" : " ALL ("))
        .addOperand(protectSubquery(array))
        .addText("))")
        .addRoutine(operator.routine())
        .build(Types.BOOLEAN);
  }

  /** ANY would read a subquery, which may also replace a variable, as a set of rows. */
  private static Scalar protectSubquery(Scalar array) {
    return array instanceof Subquery || array instanceof Variable
        ? new TemplateBuilder("COALESCE(").addOperand(array).addText(")").build(array.type())
        : array;
  }

  private Scalar translateRowComparison(TreeNode node, Scope scope) {
    List<Scalar> lefts = translateAll(node.getNodes("largs"), scope);
    List<Scalar> rights = translateAll(node.getNodes("rargs"), scope);
    // The list is empty in the arguments of JSON_TABLE, to which PostgreSQL assigns no collations.
    List<Long> collations = node.getNumbers("inputcollids");
    var coercions = new Coercions(translator.catalog);
    for (int index = 0; index < collations.size(); index++) {
      List<Scalar> pair =
          coercions.unifyCollations(
              List.of(lefts.get(index), rights.get(index)), collations.get(index));
      lefts.set(index, pair.getFirst());
      rights.set(index, pair.getLast());
    }
    List<Operator> operators = node.getNumbers("opnos").stream().map(this::getOperator).toList();
    var comparison = new TemplateBuilder("(ROW(").addList(lefts);
    operators.forEach(operator -> comparison.addRoutine(operator.routine()));
    Scalar test =
        comparison
            .addText(") " + operators.getFirst().routine().name() + " ROW(")
            .addList(rights)
            .addText("))")
            .build(Types.BOOLEAN);
    Comparator comparator = operators.getFirst().comparator();
    if (comparator == null
        || collations.isEmpty()
        || !isRepeatable(lefts.getFirst())
        || !isRepeatable(rights.getFirst())) {
      return test;
    }
    // The implied bound on the first field is one that estimates and rules understand.
    Comparator bound =
        comparator.getSymbol().startsWith("<")
            ? Comparator.LESS_OR_EQUAL
            : Comparator.GREATER_OR_EQUAL;
    return new And(
        List.of(
            new Comparison(
                bound, removeTextRelabel(lefts.getFirst()), removeTextRelabel(rights.getFirst())),
            test));
  }

  private Scalar translateSublink(TreeNode node, Scope scope) {
    Relation relation = translator.translateQuery(node.getNode("subselect"), scope);
    sublinkColumns.push(relation.columns());
    Scalar test = translateOptional(node.findNode("testexpr"), scope);
    sublinkColumns.pop();
    return switch (node.getInt("subLinkType")) {
      case 0 -> new Subquery(SubqueryKind.EXISTS, relation, null, Types.BOOLEAN);
      case 1 -> new Subquery(SubqueryKind.ALL, relation, test, Types.BOOLEAN);
      case 2 -> new Subquery(SubqueryKind.ANY, relation, test, Types.BOOLEAN);
      case 3 -> new Subquery(SubqueryKind.ROW, relation, test, Types.BOOLEAN);
      case 4 ->
          new Subquery(SubqueryKind.SCALAR, relation, null, relation.columns().getFirst().type());
      default ->
          new Subquery(
              SubqueryKind.ARRAY,
              relation,
              null,
              Types.arrayOf(relation.columns().getFirst().type()));
    };
  }

  private Scalar translateCast(TreeNode node, String implementation, Scope scope) {
    Scalar operand = translateArgument(node, scope);
    ValueType type = readType(node, "resulttype", "resulttypmod", "resultcollid");
    Volatility volatility =
        implementation.equals(Routine.BINARY_CAST) ? Volatility.IMMUTABLE : Volatility.STABLE;
    if (implementation.equals(Routine.ARRAY_CAST)) {
      // The cast of one element may be refused, or may keep its bytes.
      Scalar element = new Constant(null, Types.getElementType(operand.type()));
      Scalar cast = translateWithPlaceholder(node.getNode("elemexpr"), element, scope);
      Scalar unbounded =
          findUnboundedArray(node.getNode("elemexpr"), operand, /* isNested= */ false);
      if (unbounded != null) {
        return parseArray(unbounded, node, type);
      }
      if (cast instanceof Call call
          && call.routine().implementation().equals(Routine.BINARY_CAST)
          && call.arguments().contains(element)) {
        volatility = Volatility.IMMUTABLE;
      }
    }
    Routine routine = Routine.ofCast(implementation, Types.getBaseName(operand.type()), volatility);
    return new Call(routine, List.of(operand), type);
  }

  /**
   * Returns {@code array} converted without a length limit, or null unless {@code elementCast}
   * checks a length as an assignment does.
   *
   * @param isNested whether {@code elementCast} applies to arrays inside {@code array}'s elements
   */
  private @Nullable Scalar findUnboundedArray(
      TreeNode elementCast, Scalar array, boolean isNested) {
    if (elementCast.hasTag("COERCETODOMAIN")) {
      return findUnboundedArray(elementCast.getNode("arg"), array, isNested);
    }
    if (elementCast.hasTag("ARRAYCOERCEEXPR")) {
      return findUnboundedArray(elementCast.getNode("elemexpr"), array, /* isNested= */ true);
    }
    // The arguments of a length coercion are the value, the type modifier and isExplicit.
    List<TreeNode> arguments = elementCast.getNodes("args");
    if (arguments.size() != 3 || !"f".equals(translator.findConstantValue(arguments.getLast()))) {
      return null;
    }
    if (isNested) {
      // No unbounded type exists for the nested array, and a cast function may change its text.
      if (arguments.getFirst().hasTag("FUNCEXPR")) {
        throw TreeTranslator.refuseFeature(
            "assigning this element type to nested arrays with a length limit");
      }
      return array;
    }
    ValueType type = Types.arrayOf(readType(elementCast, "funcresulttype", "", "funccollid"));
    return createCast(
        Routine.ARRAY_CAST, array, new ValueType(type.name(), array.type().collation()));
  }

  /** An explicit array cast truncates elements, but the input function checks their length. */
  private static Scalar parseArray(Scalar array, TreeNode cast, ValueType type) {
    var textType = new ValueType("text", array.type().collation());
    Scalar text = createCast(Routine.TEXT_CAST, array, textType);
    TreeNode elementCast = cast.getNode("elemexpr");
    if (elementCast.hasTag("FUNCEXPR") && !Types.isUserDefined(type)) {
      // A cast from text passes a type modifier to the input function only inside a domain.
      text =
          new TemplateBuilder("CAST(pg_catalog.array_in(pg_catalog.textout(")
              .addOperand(text)
              .addText(
                  "), %d, %d) AS pg_catalog.text)"
                      .formatted(elementCast.getOid("funcresulttype"), cast.getInt("resulttypmod")))
              .addRoutine(TreeTranslator.PRIVATE_SYNTAX)
              .build(ValueType.of("text"));
    }
    return createCast(Routine.TEXT_CAST, text, type);
  }

  private static Scalar createCast(String implementation, Scalar operand, ValueType type) {
    Routine routine =
        Routine.ofCast(implementation, Types.getBaseName(operand.type()), Volatility.STABLE);
    return new Call(routine, List.of(operand), type);
  }

  /** A simple CASE becomes a searched one if its operand can be repeated. */
  private Scalar translateCase(TreeNode node, Scope scope) {
    Scalar operand = translateOptional(node.findNode("arg"), scope);
    boolean isSearched = operand == null || isRepeatable(operand);
    List<Scalar> conditions = new ArrayList<>();
    List<Scalar> results = new ArrayList<>();
    for (TreeNode branch : node.getNodes("args")) {
      TreeNode condition = branch.getNode("expr");
      conditions.add(
          operand != null && isSearched
              ? translateWithPlaceholder(condition, operand, scope)
              : translate(isSearched ? condition : condition.getNodes("args").getLast(), scope));
      results.add(translate(branch.getNode("result"), scope));
    }
    results.add(translate(node.getNode("defresult"), scope));
    results = new Coercions(translator.catalog).unifyCollations(results, node.getOid("casecollid"));
    ValueType type = readType(node, "casetype", "", "casecollid");
    if (isSearched) {
      return new Case(conditions, results, type);
    }
    var choice = new TemplateBuilder("CASE ").addOperand(requireNonNull(operand));
    for (int index = 0; index < conditions.size(); index++) {
      TreeNode condition = node.getNodes("args").get(index).getNode("expr");
      choice.addRoutine(getOperator(condition.getOid("opno")).routine());
      choice.addText(" WHEN ").addOperand(conditions.get(index));
      choice.addText(" THEN ").addOperand(results.get(index));
    }
    return choice.addText(" ELSE ").addOperand(results.getLast()).addText(" END").build(type);
  }

  private static boolean isRepeatable(Scalar operand) {
    return Scalars.countNodes(operand) <= MAX_REPEATED_NODE_COUNT
        && !Scalars.hasSubquery(operand)
        && !Scalars.isVolatile(operand)
        && !Scalars.returnsSet(operand);
  }

  private Scalar translateArray(TreeNode node, Scope scope) {
    List<Scalar> elements = translateOperands(node, "elements", "array_collid", scope);
    ValueType type = readType(node, "array_typeid", "", "array_collid");
    return node.isTrue("multidims") && !elements.isEmpty()
        ? new TemplateBuilder("ARRAY[")
            .addList(elements)
            .addText("]")
            .addRoutine(Routine.ofFunction("array_cat"))
            .build(type)
        : new ArrayConstructor(elements, type);
  }

  private Scalar translateSubscripts(TreeNode node, Scope scope) {
    var subscripts = new TemplateBuilder("(").addOperand(translate(node.getNode("refexpr"), scope));
    subscripts.addText(")");
    List<@Nullable TreeNode> lowerBounds = node.getList("reflowerindexpr");
    List<@Nullable TreeNode> upperBounds = node.getList("refupperindexpr");
    for (int index = 0; index < upperBounds.size(); index++) {
      subscripts.addText("[");
      if (!lowerBounds.isEmpty()) {
        Optional.ofNullable(translateOptional(lowerBounds.get(index), scope))
            .ifPresent(subscripts::addOperand);
        subscripts.addText(" : ");
      }
      Optional.ofNullable(translateOptional(upperBounds.get(index), scope))
          .ifPresent(subscripts::addOperand);
      subscripts.addText("]");
    }
    return subscripts.build(readType(node, "refrestype", "reftypmod", "refcollid"));
  }

  private Scalar readClock(ValueType type) {
    Routine cast = translator.catalog.findCast(NOW.type().name(), type.name()).orElseThrow();
    return type.equals(NOW.type()) ? NOW : new Call(cast, List.of(NOW), type);
  }

  /** The values of {@code SQLValueFunctionOp}: the clock, the user, the database, the schema. */
  private Scalar translateValueFunction(TreeNode node) {
    int operation = node.getInt("op");
    if (operation <= 8) {
      return readClock(readType(node, "type", "typmod", ""));
    }
    if (operation <= 12) {
      return TreeTranslator.CURRENT_USER;
    }
    String name = operation == 13 ? "current_database" : "current_schema";
    return new Call(
        new Routine(Routine.Syntax.FUNCTION, name, name, List.of(), Volatility.STABLE, true),
        List.of(),
        TreeTranslator.CURRENT_USER.type());
  }
}
