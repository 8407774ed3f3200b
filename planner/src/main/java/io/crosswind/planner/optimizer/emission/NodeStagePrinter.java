package io.crosswind.planner.optimizer.emission;

import io.crosswind.planner.optimizer.rewrite.Blocks;
import io.crosswind.planner.optimizer.step.Step;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Cast;
import io.crosswind.planner.sql.Expression.KeyFilter;
import io.crosswind.planner.sql.Expression.Operator;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.Trees;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Prints a fragment for the private PostgreSQL, with some of its inputs as subqueries. */
final class NodeStagePrinter extends StagePrinter {
  private final Predicate<Step> isInlined;
  private final Map<Integer, Set<List<Integer>>> lookupColumns = new HashMap<>();
  private final int firstInputIndex;
  private Step currentStep;

  /** {@code firstInputIndex} is the number of chains of the step's {@link OperatorPipeline}. */
  NodeStagePrinter(Step step, Predicate<Step> isInlined, int firstInputIndex) {
    this.firstInputIndex = firstInputIndex;
    this.currentStep = step;
    this.isInlined = isInlined;
  }

  @Override
  protected List<Expression> selectConjuncts(List<Expression> conjuncts) {
    return conjuncts.stream().filter(each -> !(each instanceof KeyFilter)).toList();
  }

  @Override
  protected void appendFragment(FromEntry entry, int fragmentId) {
    OptionalInt chainIndex = OperatorPipeline.findChainIndex(fragmentId);
    if (chainIndex.isPresent()) {
      output.append(Operation.LocalSql.formatInputPlaceholder(chainIndex.getAsInt()));
      return;
    }
    Step consumer = currentStep;
    Step input = Objects.requireNonNull(consumer.inputs().get(fragmentId));
    if (isInlined.test(input)) {
      currentStep = input;
      appendSubquery(input.getFragment().body());
      currentStep = consumer;
      return;
    }
    int index = firstInputIndex + addInput(InputUse.ofAllColumns(input));
    output.append(Operation.LocalSql.formatInputPlaceholder(index));
    List<Integer> columns = findCorrelatedColumns(consumer.getFragment().body(), entry);
    if (!columns.isEmpty()) {
      lookupColumns.computeIfAbsent(index, _ -> new LinkedHashSet<>()).add(columns);
    }
  }

  List<List<Integer>> listLookupColumns(int inputIndex) {
    return List.copyOf(lookupColumns.getOrDefault(inputIndex, Set.of()));
  }

  /** Returns the columns of {@code entry} that its block compares with outer ones for equality. */
  private static List<Integer> findCorrelatedColumns(Query body, FromEntry entry) {
    Set<Integer> indexes = new TreeSet<>();
    Trees.rewriteBlocks(
        body,
        select -> {
          Set<String> aliases = Blocks.listAliases(select);
          for (Expression conjunct :
              aliases.contains(entry.alias()) ? select.where() : List.<Expression>of()) {
            if (conjunct instanceof Operator(var symbol, var left, var right)
                && symbol.equals("=")
                && !aliases.containsAll(Expressions.findFreeAliases(conjunct))) {
              Stream.of(left, right)
                  .map(side -> side instanceof Cast cast ? cast.operand() : side)
                  .map(entry.listColumns()::indexOf)
                  .filter(index -> index >= 0)
                  .forEach(indexes::add);
            }
          }
          return select;
        });
    return List.copyOf(indexes);
  }
}
