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
import io.crosswind.planner.constant.ConstantEvaluator;
import io.crosswind.planner.plan.ConstantArrays;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.ValueType;
import java.util.List;
import java.util.function.Predicate;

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
    Predicate<String> mayPass = compileCondition(condition, column);
    List<Integer> indexes =
        scan.partitionIndexes().stream()
            .filter(index -> {
              List<String> values = table.partitions().get(index).values();
              return values.isEmpty() || values.stream().anyMatch(mayPass);
            })
            .toList();
    return indexes.isEmpty()
        ? Values.createEmpty(scan.columns())
        : new Filter(scan.withPartitions(indexes), condition);
  }

  /** Returns a test that is false only if no row with that value of {@code column} passes. */
  private Predicate<String> compileCondition(Scalar condition, Variable column) {
    return switch (condition) {
      case And _, Or _ ->
          combineTests(
              Lists.transform(
                  Scalars.listOperands(condition), each -> compileCondition(each, column)),
              condition instanceof Or);
      case Comparison(var comparator, var left, Constant right) when left.equals(column) ->
          compileComparison(comparator, column.type(), right);
      case ArrayComparison(var comparator, boolean isAny, var left, var array)
          when left.equals(column) -> {
        ValueType type = Types.getElementType(array.type());
        yield ConstantArrays.listElements(array)
            .map(texts ->
                combineTests(
                    Lists.transform(
                        texts,
                        text ->
                            compileComparison(comparator, column.type(), new Constant(text, type))),
                    isAny))
            .orElse(_ -> true);
      }
      default -> _ -> true;
    };
  }

  private static Predicate<String> combineTests(List<Predicate<String>> lazyTests, boolean isAny) {
    List<Predicate<String>> tests = List.copyOf(lazyTests);
    return value ->
        isAny
            ? tests.stream().anyMatch(test -> test.test(value))
            : tests.stream().allMatch(test -> test.test(value));
  }

  private Predicate<String> compileComparison(
      Comparator comparator, ValueType type, Constant constant) {
    if (constant.text() == null) {
      return _ -> true;
    }
    // Two labels of an enum are equal if their texts are.
    boolean isEnum = Types.isUserDefined(type) && isEnum(type);
    Constant right = isEnum ? new Constant(constant.text(), Types.TEXT) : constant;
    return value ->
        !Boolean.FALSE.equals(
            ConstantEvaluator.compare(
                comparator, new Constant(value, isEnum ? Types.TEXT : type), right));
  }

  private boolean isEnum(ValueType type) {
    String name = type.name().replace("\"", "");
    return catalog.userTypes().stream()
        .anyMatch(each -> !each.labels().isEmpty() && each.name().replace("\"", "").equals(name));
  }
}
