package io.crosswind.planner.optimizer.emission;

import io.crosswind.planner.optimizer.context.KeySource;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.context.Shippability;
import io.crosswind.planner.optimizer.context.Types;
import io.crosswind.planner.optimizer.step.CompositeKey;
import io.crosswind.planner.optimizer.step.Step;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.ArrayComparison;
import io.crosswind.planner.sql.Expression.Call;
import io.crosswind.planner.sql.Expression.KeyFilter;
import io.crosswind.planner.sql.Expression.NullTest;
import io.crosswind.planner.sql.Expression.Or;
import io.crosswind.planner.sql.Expression.Sublink;
import io.crosswind.planner.sql.Expression.SublinkKind;
import io.crosswind.planner.sql.Expression.Template;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.FromEntry.Table;
import io.crosswind.planner.sql.Query.Select;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Prints a fragment for one source. Its inputs are array parameters. */
final class SourceStagePrinter extends StagePrinter {
  final Set<TableName> tables = new LinkedHashSet<>();

  private final QueryContext context;
  private final Shippability shippability;
  private final Step step;
  private final String source;
  private final Map<KeyFilter, Integer> keyInputIndexes = new HashMap<>();
  private final List<Integer> printedKeyInputs = new ArrayList<>();

  SourceStagePrinter(QueryContext context, Shippability shippability, Step step, String source) {
    this.context = context;
    this.shippability = shippability;
    this.step = step;
    this.source = source;
  }

  @Override
  protected String formatTable(Table table, String alias, String sampleClause) {
    SourceTable partition = context.getPartition(table.name(), source);
    tables.add(partition.name());
    return partition.formatFromItem(alias, table.isOnly(), sampleClause);
  }

  @Override
  protected String formatTypeName(String type) {
    return Types.isUserDefined(type)
        ? shippability.findSourceTypeName(type, source).orElseThrow()
        : type;
  }

  @Override
  protected List<Expression> selectConjuncts(List<Expression> conjuncts) {
    List<Expression> selected = new ArrayList<>(conjuncts);
    selected.removeIf(
        each -> each instanceof KeyFilter filter && !isSent(step.keys().get(filter.keySourceId())));
    for (CompositeKey composite : CompositeKey.listCompositeKeys(context, selected, step.keys())) {
      selected.removeAll(composite.filters());
      selected.add(createRowFilter(composite));
    }
    return selected;
  }

  private boolean isSent(Step.@Nullable Keys keys) {
    return keys != null && !step.isShipped(keys);
  }

  private Expression createRowFilter(CompositeKey composite) {
    List<ValueType> types =
        composite.filters().stream()
            .map(filter -> ValueType.of(context.listKeySources().get(filter.keySourceId()).type()))
            .toList();
    InputUse use =
        new InputUse(composite.step(), new Projection(composite.columnIndexes(), true), types);
    return new Sublink(
        SublinkKind.ANY,
        "=",
        composite.filters().stream().map(KeyFilter::operand).toList(),
        createArrayScan(use));
  }

  @Override
  protected void appendFragment(FromEntry entry, int fragmentId) {
    appendSubquery(
        createArrayScan(
            InputUse.ofAllColumns(Objects.requireNonNull(step.inputs().get(fragmentId)))));
  }

  /** Calls in the select list, unlike those in FROM, do not copy their rows to a tuple store. */
  private Select createArrayScan(InputUse use) {
    int firstNumber = findFirstParameter(addInput(use));
    List<Expression> targets = new ArrayList<>();
    for (ValueType type : use.types()) {
      targets.add(
          Call.of(
              "unnest", Template.ofText(formatArray(firstNumber + targets.size(), type.name()))));
    }
    return Select.of(targets, List.of(), List.of());
  }

  @Override
  protected void appendKeyFilter(KeyFilter filter) {
    KeySource keySource = context.listKeySources().get(filter.keySourceId());
    Step.Keys keys = Objects.requireNonNull(step.keys().get(filter.keySourceId()));
    // A parameter has one type, and an integer key source may be compared as several.
    String array =
        formatArray(
            findFirstParameter(addKeyInput(filter, keys, keySource.type())), keySource.type());
    Expression operand = filter.operand();
    Expression comparison =
        ClusteredLookup.findLookup(context, step, filter)
            .map(lookup -> lookup.createCondition(operand, array))
            .orElseGet(() ->
                new ArrayComparison(keySource.symbol(), true, operand, Template.ofText(array)));
    appendExpression(
        keySource.keepsNulls()
            ? new Or(
                List.of(
                    comparison,
                    new NullTest(operand, true),
                    Template.ofText("array_position(" + array + ", NULL) IS NOT NULL")))
            : comparison);
  }

  /**
   * Returns {@link io.crosswind.planner.plan.Operation.SourceSql#splittableInput}, after printing.
   */
  int findSplittableInput() {
    return KeySplitting.findSplittableFilter(context, step, source)
        .map(filter -> keyInputIndexes.get(filter))
        .filter(index -> Collections.frequency(printedKeyInputs, index) == 1)
        .orElse(-1);
  }

  private int addKeyInput(KeyFilter filter, Step.Keys keys, String type) {
    InputUse use = InputUse.ofKeys(List.of(keys));
    int index = addInput(new InputUse(use.step(), use.projection(), List.of(ValueType.of(type))));
    keyInputIndexes.put(filter, index);
    printedKeyInputs.add(index);
    return index;
  }

  private int findFirstParameter(int inputIndex) {
    return 1 + inputUses.subList(0, inputIndex).stream().mapToInt(use -> use.types().size()).sum();
  }

  private String formatArray(int parameterNumber, String elementType) {
    return "$" + parameterNumber + "::" + formatTypeName(elementType) + "[]";
  }
}
