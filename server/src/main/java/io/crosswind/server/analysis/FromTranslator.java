package io.crosswind.server.analysis;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.CommonTableScan;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.TableFunction;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Case;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Template;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.Volatility;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.analysis.SystemCatalog.Attribute;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Translates the range table and the join tree of one query level. */
record FromTranslator(TreeTranslator translator, Scope scope) {
  // The values of RTEKind.
  private static final int RELATION = 0;
  private static final int SUBQUERY = 1;
  private static final int JOIN = 2;
  private static final int FUNCTION = 3;
  private static final int TABLE_FUNCTION = 4;
  private static final int VALUES = 5;
  private static final int COMMON_TABLE = 6;
  private static final int GROUP = 9;

  /** Translates a {@code FROMEXPR}, {@code JOINEXPR} or {@code RANGETBLREF}. */
  Relation translateJoinTree(TreeNode node) {
    if (node.hasTag("FROMEXPR")) {
      Relation relation = null;
      for (TreeNode item : node.getNodes("fromlist")) {
        Relation next = translateJoinTree(item);
        relation =
            relation == null ? next : new Join(JoinKind.INNER, relation, next, Constant.TRUE);
      }
      return Relations.filter(
          relation == null ? Values.SINGLE_ROW : relation,
          Scalars.listConjuncts(translateCondition(node)));
    }
    int index = node.getInt("rtindex");
    Relation relation =
        translator.descend(
            () -> node.hasTag("JOINEXPR") ? translateJoin(node) : translateEntry(index));
    if (!needsRowMarker(index)) {
      return relation;
    }
    Assignment marker = translator.createAssignment(Constant.TRUE);
    scope.rowMarkers.put(index, marker.variable());
    return Relations.extend(relation, List.of(marker));
  }

  /** The whole row that an outer join adds is NULL, unlike a row of NULLs. */
  private boolean needsRowMarker(int index) {
    return translator.hasWholeRowReference
        && scope.query.getNodes("rtable").stream()
            .anyMatch(entry -> entry.getInt("rtekind") == JOIN && entry.getInt("jointype") != 0)
        && scope.listReferencedAttributes(index).contains(0);
  }

  private Relation translateJoin(TreeNode node) {
    Relation left = translateJoinTree(node.getNode("larg"));
    Relation right = translateJoinTree(node.getNode("rarg"));
    Scalar condition = translateCondition(node);
    return switch (node.getInt("jointype")) {
      case 0 -> new Join(JoinKind.INNER, left, right, condition);
      case 1 -> new Join(JoinKind.LEFT, left, right, condition);
      case 2 -> new Join(JoinKind.FULL, left, right, condition);
      default -> new Join(JoinKind.LEFT, right, left, condition);
    };
  }

  private Scalar translateCondition(TreeNode node) {
    return Objects.requireNonNullElse(
        translator.expressions.translateOptional(node.findNode("quals"), scope), Constant.TRUE);
  }

  /** Translates a {@code VAR} of this level. */
  Scalar translateColumn(TreeNode node) {
    int index = node.getInt("varno");
    int number = node.getInt("varattno");
    if (number != 0) {
      return translateAttribute(index, number);
    }
    List<String> names = scope.getEntry(index).getNode("eref").getStrings("colnames");
    ValueType type = translator.expressions.readType(node, "vartype", "", "");
    List<Scalar> fields =
        IntStream.rangeClosed(1, names.size())
            .mapToObj(each -> translateAttribute(index, each))
            .toList();
    Scalar row =
        RowValues.createRow(
            fields, node.hasField("rowfields") ? node.getStrings("rowfields") : names, type);
    Variable marker = scope.rowMarkers.get(index);
    return marker == null
        ? row
        : new Case(List.of(marker), List.of(row, new Constant(null, type)), type);
  }

  /**
   * Translates a {@code FIELDSELECT}. A record that replaces a session's row type has {@code
   * rowtypes}.
   */
  Scalar translateField(TreeNode node) {
    TreeNode argument = node.getNode("arg");
    Scalar row = translator.expressions.translate(argument, scope);
    ValueType type =
        translator.expressions.readType(node, "resulttype", "resulttypmod", "resultcollid");
    if (!argument.hasField("rowtypes")) {
      return translator.rows.selectField(row, node.getInt("fieldnum"), type);
    }
    List<Scalar> fields =
        translator.readTypes(argument, "rowtypes", "rowtypmods", "rowcollations").stream()
            .<Scalar>map(fieldType -> new Constant(null, fieldType))
            .toList();
    return RowValues.selectByPosition(row, fields, node.getInt("fieldnum"), type);
  }

  private Scalar translateAttribute(int index, int number) {
    TreeNode entry = scope.getEntry(index);
    int kind = entry.getInt("rtekind");
    if (kind == JOIN || kind == GROUP) {
      List<TreeNode> definitions = entry.getNodes(kind == JOIN ? "joinaliasvars" : "groupexprs");
      return translator.expressions.translate(definitions.get(number - 1), scope);
    }
    Variable column = requireNonNull(scope.columns.get(index)).get(number);
    if (column == null) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "system columns such as ctid, xmin and tableoid are not supported on source tables");
    }
    return column;
  }

  private Relation translateEntry(int index) {
    TreeNode entry = scope.getEntry(index);
    int kind = entry.getInt("rtekind");
    TableName name =
        kind == RELATION ? translator.schema.findRelationName(entry.getOid("relid")) : null;
    if (kind == RELATION && name == null) {
      return translateSystemTable(entry, index);
    }
    Relation relation =
        switch (kind) {
          case RELATION -> translateLogicalRelation(entry, requireNonNull(name));
          case SUBQUERY -> translator.translateQuery(entry.getNode("subquery"), scope);
          case FUNCTION -> translateFunctions(entry);
          case TABLE_FUNCTION -> translateTableFunction(entry.getNode("tablefunc"));
          case VALUES -> translateValues(entry);
          case COMMON_TABLE -> translateCommonTableScan(entry);
          default -> throw TreeTranslator.refuseFeature("the range table entry of kind " + kind);
        };
    scope.defineColumns(index, relation.columns());
    return relation;
  }

  /** The entry of an uncommitted table lists its columns, which the system catalog cannot see. */
  private List<Attribute> listTableAttributes(TreeNode entry) {
    if (!entry.hasField("rowtypes")) {
      return translator.catalog.listAttributes(entry.getOid("relid")).stream()
          .filter(attribute -> attribute.number() > 0)
          .toList();
    }
    List<String> names = entry.getStrings("rowfields");
    List<ValueType> types = translator.readTypes(entry, "rowtypes", "rowtypmods", "rowcollations");
    return IntStream.range(0, names.size())
        .mapToObj(index -> new Attribute(index + 1, names.get(index), types.get(index)))
        .toList();
  }

  /** The planner binds a scan to its partitions, because they can change after analysis. */
  private Relation translateLogicalRelation(TreeNode entry, TableName name) {
    Relation view = translator.schema.findViewDefinition(name);
    if (view != null) {
      for (Scan scan : Relations.listScans(view)) {
        translator.tables.add(scan.table());
      }
      Relation rows = Relations.copyWithNewVariables(view, translator.allocator);
      // Only a temporary table can have both a definition and a sample.
      Template sample = translateSample(entry);
      if (sample != null && sample.operands().size() > 1) {
        throw TreeTranslator.refuseFeature("TABLESAMPLE REPEATABLE on a temporary table");
      }
      return sample == null ? rows : Relations.filter(rows, List.of(drawRow(sample)));
    }
    translator.tables.add(name);
    List<Attribute> attributes = listTableAttributes(entry);
    Template sample = translateSample(entry);
    boolean isComputed =
        sample != null && (Scalars.hasSubquery(sample) || !Scalars.listVariables(sample).isEmpty());
    var scan =
        new Scan(
            name,
            attributes.stream().map(Attribute::name).toList(),
            translator.createVariables(Lists.transform(attributes, Attribute::type)),
            List.of(),
            !entry.isTrue("inh"),
            isComputed ? null : sample,
            false);
    return sample != null && isComputed ? Relations.filter(scan, List.of(drawRow(sample))) : scan;
  }

  /**
   * Returns a condition that samples rows at a node, for a percentage that a source cannot compute.
   */
  private static Scalar drawRow(Template sample) {
    if (sample.operands().size() > 1) {
      throw TreeTranslator.refuseFeature(
          "TABLESAMPLE REPEATABLE with a subquery or an outer column");
    }
    // The sample of a system table raises PostgreSQL's error for an invalid percentage.
    return new TemplateBuilder("(pg_catalog.random() * 100 < (SELECT s.p FROM (SELECT ")
        .addOperand(sample.operands().getFirst())
        .addText(
            " OFFSET 0) s(p) WHERE (SELECT pg_catalog.count(*) FROM pg_catalog.pg_am TABLESAMPLE BERNOULLI (s.p)) >= 0))")
        .addRoutine(
            new Routine(
                Routine.Syntax.FUNCTION, "random", "drandom", List.of(), Volatility.VOLATILE, true))
        .build(Types.BOOLEAN);
  }

  private @Nullable Template translateSample(TreeNode entry) {
    TreeNode clause = entry.findNode("tablesample");
    if (clause == null) {
      return null;
    }
    Routine method = translator.catalog.getFunction(clause.getOid("tsmhandler"));
    var sample = new TemplateBuilder("TABLESAMPLE ").addName(method.name()).addRoutine(method);
    sample
        .addText(" (")
        .addList(translator.expressions.translateAll(clause.getNodes("args"), scope));
    Scalar seed = translator.expressions.translateOptional(clause.findNode("repeatable"), scope);
    if (seed != null) {
      sample.addText(") REPEATABLE (").addOperand(seed);
    }
    return sample.addText(")").build(Types.RECORD);
  }

  /** It selects only the referenced columns, because others may need a privilege. */
  private Relation translateSystemTable(TreeNode entry, int index) {
    long oid = entry.getOid("relid");
    String relationName = translator.catalog.getRelationName(oid);
    if (relationName.startsWith("public.")) {
      // A view may read only the views that are installed before it.
      throw new QueryException(
          SqlState.UNDEFINED_TABLE, "relation %s does not exist".formatted(relationName));
    }
    Set<Integer> numbers = scope.listReferencedAttributes(index);
    Map<Integer, Variable> columns = new LinkedHashMap<>();
    var names = new StringJoiner(", ", "(SELECT ", " FROM ");
    for (Attribute attribute : translator.catalog.listAttributes(oid)) {
      if (numbers.contains(attribute.number()) || (numbers.contains(0) && attribute.number() > 0)) {
        columns.put(attribute.number(), translator.allocator.createVariable(attribute.type()));
        names.add(SqlText.quoteIdentifier(attribute.name()));
      }
    }
    scope.columns.put(index, columns);
    var item =
        new TemplateBuilder(names.toString())
            .addOperand(SystemRelations.createReference(relationName, translateSample(entry)));
    return new TableFunction(
        List.copyOf(columns.values()),
        item.addText(")").addRoutine(TreeTranslator.PRIVATE_SYNTAX).build(Types.RECORD));
  }

  private Relation translateFunctions(TreeNode entry) {
    var item = new TemplateBuilder("ROWS FROM (");
    List<ValueType> types = new ArrayList<>();
    String separator = "";
    for (TreeNode function : entry.getNodes("functions")) {
      Scalar call = translator.expressions.translate(function.getNode("funcexpr"), scope);
      // A rule may turn a call into a constant, which FROM accepts only inside a function.
      boolean isBare = Scalars.returnsSet(call) || call.type().equals(Types.RECORD);
      item.addText(separator).addText(isBare ? "" : "COALESCE(");
      item.addOperand(call).addText(isBare ? "" : ")");
      separator = ", ";
      List<String> names = function.getStrings("funccolnames");
      if (names.isEmpty()) {
        types.addAll(translator.rows.listResultTypes(call));
        continue;
      }
      List<ValueType> declaredTypes =
          translator.readTypes(function, "funccoltypes", "funccoltypmods", "funccolcollations");
      for (int index = 0; index < names.size(); index++) {
        item.addText(index == 0 ? " AS (" : ", ").addName(names.get(index)).addText(" ");
        item.addType(declaredTypes.get(index));
      }
      item.addText(")");
      types.addAll(declaredTypes);
    }
    item.addText(")");
    if (entry.isTrue("funcordinality")) {
      item.addText(" WITH ORDINALITY");
      types.add(Types.BIGINT);
    }
    return new TableFunction(translator.createVariables(types), item.build(Types.RECORD));
  }

  private Relation translateTableFunction(TreeNode node) {
    List<ValueType> types = translator.readTypes(node, "coltypes", "coltypmods", "colcollations");
    Template item =
        node.hasField("plan")
            ? new JsonTranslator(translator, scope).translateTable(node, types)
            : new XmlTranslator(translator, scope).translateTable(node, types);
    return new TableFunction(translator.createVariables(types), item);
  }

  private Relation translateValues(TreeNode entry) {
    List<ValueType> types = translator.readTypes(entry, "coltypes", "coltypmods", "colcollations");
    List<List<Scalar>> rows = new ArrayList<>();
    for (List<TreeNode> nodes : entry.<List<TreeNode>>getList("values_lists")) {
      List<Scalar> row =
          translator.expressions.translateAll(Objects.requireNonNullElse(nodes, List.of()), scope);
      for (int index = 0; index < row.size(); index++) {
        row.set(index, Coercions.applyCollation(row.get(index), types.get(index).collation()));
      }
      rows.add(row);
    }
    return new Values(translator.createVariables(types), rows);
  }

  private Relation translateCommonTableScan(TreeNode entry) {
    Scope owner = scope.getAncestor(entry.getInt("ctelevelsup"));
    Scope.CommonTable table = requireNonNull(owner.commonTables.get(entry.getString("ctename")));
    return new CommonTableScan(
        table.tableId(),
        table.columns().stream()
            .map(each -> translator.createAssignment(each).variable())
            .toList());
  }
}
