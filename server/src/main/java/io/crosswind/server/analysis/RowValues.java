package io.crosswind.server.analysis;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Case;
import io.crosswind.planner.algebra.Scalar.Template;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.Volatility;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.analysis.SystemCatalog.Attribute;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Builds composite values and selects their fields. */
final class RowValues {
  private static final String NAMED_ROW_PREFIX = "(SELECT r.*::record FROM (SELECT ";
  private static final String ROW_PREFIX = "ROW(";
  private static final String FIELD_PREFIX = "(SELECT r.f";

  private final TreeTranslator translator;
  private final Map<Variable, Scalar> definitions = new HashMap<>();
  private final Map<Routine, Long> recordFunctionOids = new HashMap<>();

  RowValues(TreeTranslator translator) {
    this.translator = translator;
  }

  /** Remembers where an anonymous record comes from, because its type does not list its fields. */
  void recordDefinition(Variable variable, Scalar value) {
    if (variable.type().equals(Types.RECORD)) {
      definitions.put(variable, value);
    }
  }

  void recordFunction(Routine routine, long oid) {
    recordFunctionOids.put(routine, oid);
  }

  static Scalar createRow(List<? extends Scalar> fields, List<String> names, ValueType type) {
    boolean hasDefaultNames =
        IntStream.range(0, names.size())
            .allMatch(index -> names.get(index).equals("f" + (index + 1)));
    if (!hasDefaultNames && type.equals(Types.RECORD)) {
      var row = new TemplateBuilder(NAMED_ROW_PREFIX);
      for (int index = 0; index < fields.size(); index++) {
        row.addText(index == 0 ? "" : ", ").addOperand(fields.get(index));
        row.addText(" AS ").addName(names.get(index));
      }
      return row.addText(") r)").build(type);
    }
    // The cast keeps a comparison of two such values from becoming one of their fields.
    Scalar row =
        new TemplateBuilder(ROW_PREFIX).addList(fields).addText(")::record").build(Types.RECORD);
    return type.equals(Types.RECORD)
        ? row
        : new Call(
            Routine.ofCast(Routine.BINARY_CAST, "record", Volatility.IMMUTABLE),
            List.of(row),
            type);
  }

  /** {@code number} starts at 1. */
  Scalar selectField(Scalar row, int number, ValueType type) {
    Scalar origin = findOrigin(row);
    String name = "f" + number;
    if (!row.type().equals(Types.RECORD)) {
      name = listFields(row.type()).get(number - 1).name();
    } else if (!listOutputs(origin).isEmpty()) {
      name = listOutputs(origin).get(number - 1).name();
    } else if (origin instanceof Template template
        && template.operands().stream().noneMatch(field -> field.type().equals(Types.UNKNOWN))) {
      return selectByPosition(row, template.operands(), number, type);
    }
    return new TemplateBuilder("(").addOperand(row).addText(").").addName(name).build(type);
  }

  /** Returns the types of the columns that {@code call} has as a FROM item. */
  List<ValueType> listResultTypes(Scalar call) {
    if (call.type().equals(Types.RECORD)) {
      return listOutputs(call).stream().map(output -> resolveType(output.type(), call)).toList();
    }
    List<Attribute> fields = listFields(call.type());
    return fields.isEmpty() ? List.of(call.type()) : Lists.transform(fields, Attribute::type);
  }

  /** A polymorphic output of a built-in function is an element of its first argument. */
  private static ValueType resolveType(ValueType declared, Scalar call) {
    return declared.name().startsWith("any")
        ? Types.getElementType(Scalars.listOperands(call).getFirst().type())
        : declared;
  }

  private List<Attribute> listOutputs(Scalar call) {
    return Scalars.listRoutines(call).stream()
        .map(recordFunctionOids::get)
        .filter(Objects::nonNull)
        .flatMap(oid -> translator.catalog.listOutputs(oid).stream())
        .toList();
  }

  private List<Attribute> listFields(ValueType type) {
    SystemCatalog.TypeProperties properties = translator.catalog.getProperties(type);
    return properties.baseType() != null
        ? listFields(ValueType.of(properties.baseType()))
        : translator.catalog.listAttributes(properties.relationOid()).stream()
            .filter(attribute -> attribute.number() > 0)
            .toList();
  }

  /** PostgreSQL cannot trace the names of the fields through every operator that we print. */
  static Scalar selectByPosition(Scalar row, List<Scalar> fields, int number, ValueType type) {
    // Like PostgreSQL, this evaluates only the selected field of a constructor.
    if ((hasPrefix(row, ROW_PREFIX) || hasPrefix(row, NAMED_ROW_PREFIX))
        && (Scalars.isVolatile(row) || Scalars.returnsSet(row))) {
      return Coercions.applyCollation(Scalars.listOperands(row).get(number - 1), type.collation());
    }
    var select = new TemplateBuilder(FIELD_PREFIX + number + " FROM unnest(ARRAY[");
    select.addOperand(row).addText("]) r(");
    for (int index = 0; index < fields.size(); index++) {
      select.addText((index == 0 ? "f" : ", f") + (index + 1) + " ");
      select.addType(Types.removeModifier(fields.get(index).type()));
    }
    return select.addText("))").build(type);
  }

  /** Returns whether {@code node} is a row or a field whose operands are in a scalar subquery. */
  static boolean isRowSubquery(Scalar node) {
    return hasPrefix(node, NAMED_ROW_PREFIX) || hasPrefix(node, FIELD_PREFIX);
  }

  /** Throws 0A000 if the scalar subquery of a row or a field contains a set-returning call. */
  static void checkRowSubqueries(Relation query) {
    if (Relations.containsScalar(query, node -> isRowSubquery(node) && Scalars.returnsSet(node))) {
      throw TreeTranslator.refuseFeature(
          "a set-returning function in a row of a temporary table or an uncommitted view");
    }
  }

  private static boolean hasPrefix(Scalar node, String prefix) {
    return node instanceof Template template && template.texts().getFirst().startsWith(prefix);
  }

  private Scalar findOrigin(Scalar row) {
    return switch (row) {
      case Variable variable when definitions.containsKey(variable) ->
          findOrigin(requireNonNull(definitions.get(variable)));
      case Case choice -> findOrigin(choice.results().getFirst());
      default -> row;
    };
  }
}
