package io.crosswind.planner.rules;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.And;
import io.crosswind.planner.algebra.Scalar.ArrayComparison;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Or;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.plan.ConstantArrays;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.ValueType;
import java.util.BitSet;
import java.util.List;

/** Excludes the partitions whose proven values cannot pass the filter over a scan. */
record PartitionPruner(Catalog catalog) {
  Relation prunePartitions(Relation relation) {
    return Relations.rewrite(relation, this::pruneScan);
  }

  private Relation pruneScan(Relation operator) {
    if (operator instanceof Scan scan && scan.partitionIndexes().isEmpty()) {
      return Values.createEmpty(scan.columns());
    }
    if (!(operator instanceof Filter(Scan scan, var condition))) {
      return operator;
    }
    LogicalTable table = requireNonNull(catalog.tables().get(scan.table()));
    String columnName = table.partitionColumn();
    if (columnName == null || !scan.columnNames().contains(columnName)) {
      return operator;
    }
    Variable column = scan.columns().get(scan.columnNames().indexOf(columnName));
    PartitionValues values = PartitionValues.of(table);
    BitSet selected = selectValues(condition, column, values);
    List<Integer> indexes =
        scan.partitionIndexes().stream()
            .filter(index -> values.mayHaveValue(index, selected))
            .toList();
    return indexes.isEmpty()
        ? Values.createEmpty(scan.columns())
        : new Filter(scan.withPartitions(indexes), condition);
  }

  /** Omits a value of {@code column} only if no row with it passes. The result may be shared. */
  private BitSet selectValues(Scalar condition, Variable column, PartitionValues values) {
    return switch (condition) {
      case And _, Or _ ->
          combineSelections(
              Lists.transform(
                  Scalars.listOperands(condition), each -> selectValues(each, column, values)),
              condition instanceof Or,
              values);
      case Comparison(var comparator, var left, Constant right) when left.equals(column) ->
          compareValues(comparator, column.type(), right, values);
      case ArrayComparison(var comparator, boolean isAny, var left, var array)
          when left.equals(column) -> {
        ValueType type = Types.getElementType(array.type());
        yield ConstantArrays.listElements(array)
            .map(texts ->
                combineSelections(
                    Lists.transform(
                        texts,
                        text ->
                            compareValues(
                                comparator, column.type(), new Constant(text, type), values)),
                    isAny,
                    values))
            .orElseGet(values::selectAll);
      }
      default -> values.selectAll();
    };
  }

  private static BitSet combineSelections(
      List<BitSet> lazySelections, boolean isAny, PartitionValues values) {
    BitSet combined = isAny ? new BitSet() : values.selectAll();
    BitSet decided = isAny ? values.selectAll() : new BitSet();
    for (int index = 0; index < lazySelections.size() && !combined.equals(decided); index++) {
      if (isAny) {
        combined.or(lazySelections.get(index));
      } else {
        combined.and(lazySelections.get(index));
      }
    }
    return combined;
  }

  private BitSet compareValues(
      Comparator comparator, ValueType type, Constant constant, PartitionValues values) {
    if (constant.text() == null) {
      return values.selectAll();
    }
    // Two labels of an enum are equal if their texts are.
    return Types.isUserDefined(type) && isEnum(type)
        ? values.selectValues(comparator, Types.TEXT, new Constant(constant.text(), Types.TEXT))
        : values.selectValues(comparator, type, constant);
  }

  private boolean isEnum(ValueType type) {
    String name = type.name().replace("\"", "");
    return catalog.userTypes().stream()
        .anyMatch(each -> !each.labels().isEmpty() && each.name().replace("\"", "").equals(name));
  }
}
