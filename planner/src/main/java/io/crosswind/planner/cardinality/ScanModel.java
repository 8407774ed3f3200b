package io.crosswind.planner.cardinality;

import static io.crosswind.planner.cardinality.AccessPaths.countRows;
import static java.util.Comparator.comparingDouble;
import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.ArrayComparison;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.NullTest;
import io.crosswind.planner.algebra.Scalar.Or;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.cardinality.AccessPaths.IndexCondition;
import io.crosswind.planner.cardinality.AccessPaths.Path;
import io.crosswind.planner.constant.ConstantEvaluator;
import io.crosswind.planner.cost.Quantity;
import io.crosswind.planner.cost.Quantity.Term;
import io.crosswind.planner.cost.QueryCorrections;
import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.plan.PageReads.IndexUse;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.transfer.CompositeKey;
import io.crosswind.planner.transfer.KeyFilter;
import io.crosswind.planner.transfer.KeySource;
import io.crosswind.planner.transfer.ValueCounts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The statistics of one scan with its filter, and the cost of its {@link AccessPaths}. */
final class ScanModel {
  private final Scan scan;
  private final VariableStatistics statistics;
  private final QueryCorrections corrections;
  private final ScanQuantities quantities;
  private final int operatorCount;
  private final boolean isFilterOnOneColumn;
  private final SourceTable largest;
  private final @Nullable String partitionColumn;
  private final int partitionCount;
  private final double totalRowCount;
  private final double matchedRowCount;
  private final Map<String, Double> sourceShares = new HashMap<>();
  private final AccessPaths accessPaths;

  /** The conditions of the filter that an index can apply, by column name. */
  private final Map<String, IndexCondition> conditions = new HashMap<>();

  /** For each OR whose operands all have such conditions, those of each operand. */
  private final List<List<Map<String, IndexCondition>>> disjunctions = new ArrayList<>();

  /** Defines the scan's variables in {@code statistics}. */
  ScanModel(
      Scan scan,
      List<Scalar> conjuncts,
      LogicalTable table,
      VariableStatistics statistics,
      QueryCorrections corrections) {
    this.scan = scan;
    this.corrections = corrections;
    this.statistics = statistics;
    operatorCount =
        conjuncts.stream().mapToInt(each -> 1 + ScanQuantities.countRowCalls(each)).sum();
    List<SourceTable> partitions =
        scan.partitionIndexes().stream()
            .map(index -> table.partitions().get(index).table())
            .toList();
    partitionColumn = table.partitionColumn();
    partitionCount = partitions.size();
    largest = Collections.max(partitions, comparingDouble(SourceTable::rowCount));
    totalRowCount = partitions.stream().mapToDouble(AccessPaths::countRows).sum();
    accessPaths = new AccessPaths(partitions, largest, operatorCount);
    defineVariables(table, Map.of());

    Map<Optional<Variable>, List<Scalar>> conjunctsByColumn = groupByIndexableColumn(conjuncts);
    Map<Variable, Double> selectivities = new HashMap<>();
    for (SourceTable partition : partitions) {
      SelectivityEstimator estimator = createEstimator(partition);
      double share = countRows(partition) / totalRowCount;
      double rowCount = countRows(partition);
      for (var entry : conjunctsByColumn.entrySet()) {
        double selectivity = estimator.estimateConjunction(entry.getValue());
        entry.getKey().ifPresent(key -> selectivities.merge(key, selectivity * share, Double::sum));
        rowCount *= selectivity;
      }
      sourceShares.merge(partition.source(), Math.max(rowCount, 0.5 * share), Double::sum);
    }
    matchedRowCount = sourceShares.values().stream().mapToDouble(Double::doubleValue).sum();
    sourceShares.replaceAll((_, rowCount) -> rowCount / matchedRowCount);
    quantities = new ScanQuantities(scan, conjuncts, matchedRowCount, totalRowCount);
    isFilterOnOneColumn = conjunctsByColumn.size() == 1;

    Map<Variable, Double> keptFractions = new HashMap<>();
    selectivities.forEach((variable, selectivity) -> {
      double keyCount = countKeys(requireNonNull(conjunctsByColumn.get(Optional.of(variable))));
      conditions.put(getName(variable), new IndexCondition(selectivity, keyCount));
      double domainSize = statistics.countValues(variable, Map.of()).domainSize();
      if (!isCorrelated(requireNonNull(conjunctsByColumn.get(Optional.of(variable))))) {
        keptFractions.put(
            variable, keyCount > 0 ? Math.min(1, keyCount / domainSize) : selectivity);
      }
    });
    conjuncts.stream().filter(Or.class::isInstance).forEach(this::addDisjunction);
    defineVariables(table, keptFractions);
  }

  /** Returns the rows that pass the filter and {@code filters}, by the source's access path. */
  Estimate estimateRows(List<KeyFilter> filters, PagePrices prices) {
    double rowCount = matchedRowCount * corrections.getFactor(quantities.rows);
    List<Quantity> rowQuantities = new ArrayList<>(List.of(quantities.rows));
    Map<String, IndexCondition> assumedConditions = new HashMap<>(conditions);
    Map<String, IndexCondition> correctedConditions = correctConditions(rowCount / totalRowCount);
    Map<Variable, ValueCounts> restricted = new HashMap<>();
    IdentityHashMap<KeySource, Double> selectivitiesBySource = new IdentityHashMap<>();
    Set<String> joinedColumns = new HashSet<>();
    double keyCount = 0;
    CompositeKey composite =
        CompositeKey.listKeys(filters, this::canBeInTuple).stream()
            .min(comparingDouble(this::estimateTupleSelectivity))
            .orElse(null);
    List<Scalar> tupleTargets = composite == null ? List.of() : composite.listTargets();
    double tupleSelectivity = composite == null ? 1 : estimateTupleSelectivity(composite);
    for (KeyRestriction restriction : KeyRestriction.listRestrictions(filters, statistics)) {
      Quantity rowsPerKey = quantities.getRowsPerKey(restriction);
      double assumed = Math.min(1, restriction.selectivity() / computeCommonSpan(restriction));
      double selectivity = correctSelectivity(assumed, rowsPerKey);
      if (tupleTargets.contains(restriction.target())) {
        tupleSelectivity = Math.min(tupleSelectivity, assumed);
      } else {
        rowQuantities.add(rowsPerKey);
        selectivitiesBySource.merge(restriction.source(), selectivity, ScanModel::combineParts);
        keyCount += restriction.keyCount();
      }
      findIndexableColumn(restriction.target())
          .ifPresent(variable -> {
            var condition =
                new IndexCondition(
                    restriction.selectivity(), restriction.keyCount(), restriction.spanFraction());
            assumedConditions.merge(getName(variable), condition, IndexCondition::intersect);
            correctedConditions.merge(
                getName(variable),
                condition.withSelectivity(selectivity),
                IndexCondition::intersect);
            if (restriction.source() instanceof Estimate) {
              joinedColumns.add(getName(variable));
            }
            ValueCounts values = statistics.countValues(variable, Map.of());
            restricted.put(
                variable,
                values.limitDistinctCount(values.distinctCount() * restriction.selectivity()));
          });
    }
    if (composite != null) {
      rowQuantities.add(quantities.getRowsPerTuple(composite));
      double selectivity = correctSelectivity(tupleSelectivity, rowQuantities.getLast());
      selectivitiesBySource.merge(composite.getSource(), selectivity, ScanModel::combineParts);
      keyCount += composite.countTuples() * tupleTargets.size();
      searchByTuples(assumedConditions, composite, tupleSelectivity);
      searchByTuples(correctedConditions, composite, selectivity);
    }
    double keySelectivity = 1;
    for (double selectivity : selectivitiesBySource.values()) {
      keySelectivity *= selectivity;
    }
    rowCount *= keySelectivity;

    List<Path> paths = accessPaths.choosePaths(assumedConditions, disjunctions, filters.size());
    if (paths.getFirst().index() != null
        && paths.size() == 1
        && !correctedConditions.equals(assumedConditions)) {
      paths = List.of(accessPaths.estimateIndexScan(paths.getFirst().index(), correctedConditions));
    }
    Cost cost =
        Cost.ZERO.addSeconds(WorkFormulas.estimateInputSeconds(keyCount * partitionCount, 1));
    for (Path path : paths) {
      IndexUse indexUse = accessPaths.classifyIndexUse(path, assumedConditions);
      // A function is called only for the rows that pass the key filters.
      double filteredCount =
          quantities.filterSeconds.kind() == Quantity.Kind.FUNCTION_SECONDS
              ? Math.min(path.examinedRowCount(), totalRowCount * keySelectivity)
              : path.examinedRowCount();
      boolean isLookup = path.index() != null && joinedColumns.contains(path.index().getFirst());
      cost =
          cost.add(
              createCost(
                  path,
                  filteredCount,
                  isLookup,
                  indexUse,
                  new Term(rowCount, rowQuantities),
                  prices));
    }
    return new Estimate(scan.columns(), rowCount, restricted, sourceShares, cost, statistics);
  }

  /** The correction is one of the odds, so that all keys of a domain still match all rows. */
  private double correctSelectivity(double assumed, Quantity rowsPerKey) {
    double matching = assumed * corrections.getFactor(rowsPerKey);
    return matching / (matching + 1 - assumed);
  }

  /** The selectivities of two columns of one source are rarely independent. */
  private static double combineParts(double first, double second) {
    return Math.min(first, second) * Math.sqrt(Math.max(first, second));
  }

  private boolean canBeInTuple(KeyFilter filter) {
    return findIndexableColumn(filter.target())
        .filter(variable -> !getName(variable).equals(partitionColumn))
        .isPresent();
  }

  private List<String> listNames(CompositeKey key) {
    return key.listTargets().stream()
        .map(target -> getName(findIndexableColumn(target).orElseThrow()))
        .toList();
  }

  /**
   * The table has at least as many tuples as one column has values, and at most one for each row or
   * combination. Statistics do not say more, and the geometric mean errs by the smallest factor.
   */
  private double estimateTupleSelectivity(CompositeKey key) {
    double minCount = 1;
    double combinationCount = 1;
    for (Scalar target : key.listTargets()) {
      double domainSize = statistics.countValues(target, Map.of()).domainSize();
      minCount = Math.max(minCount, domainSize);
      combinationCount *= domainSize;
    }
    double maxCount = Math.max(minCount, Math.min(combinationCount, totalRowCount));
    boolean isUnique =
        !largest.primaryKey().isEmpty() && listNames(key).containsAll(largest.primaryKey());
    return -Math.expm1(-key.countTuples() / (isUnique ? maxCount : Math.sqrt(minCount * maxCount)));
  }

  /** An index with all columns of {@code key} is searched once for each tuple. */
  private void searchByTuples(
      Map<String, IndexCondition> indexConditions, CompositeKey key, double selectivity) {
    List<String> names = listNames(key);
    if (accessPaths.hasIndexWith(names)) {
      names.forEach(name -> indexConditions.put(name, new IndexCondition(1, 1)));
      indexConditions.put(names.getFirst(), new IndexCondition(selectivity, key.countTuples()));
    }
  }

  /** Returns the cost of reading {@code fraction} of the rows in the order of {@code column}. */
  Optional<Cost> findOrderedScan(Variable column, double fraction, PagePrices prices) {
    if (!scan.columns().contains(column)) {
      return Optional.empty();
    }
    Map<String, IndexCondition> ordered = new HashMap<>(conditions);
    ordered.merge(getName(column), new IndexCondition(fraction, 0), IndexCondition::intersect);
    var rows = new Term(matchedRowCount * fraction, List.of());
    return accessPaths
        .findIndexScan(ordered)
        .map(path ->
            createCost(
                path,
                path.examinedRowCount(),
                /* isLookup= */ false,
                requireNonNull(path.index()).contains(getName(column))
                    ? IndexUse.FIRST_ROWS
                    : accessPaths.classifyIndexUse(path, conditions),
                rows,
                prices));
  }

  /**
   * Returns the larger of two ranges of the table's pages: that of the keys, and that of the filter
   * on another column. Both select the same period, so the smaller lies within the larger.
   */
  private double computeCommonSpan(KeyRestriction restriction) {
    return statistics
        .findOrigin(restriction.target())
        .filter(origin -> origin.keptFraction() == 1)
        .map(origin -> Math.max(origin.spanFraction(), restriction.spanFraction()))
        .orElse(1.0);
  }

  /** Such conditions hold in one evaluation, and say nothing of a variable's values in all. */
  private boolean isCorrelated(List<Scalar> conjuncts) {
    return !scan.columns().containsAll(Scalars.listVariables(Scalars.conjoin(conjuncts)));
  }

  /** An index condition passes at least the {@code selectivity} of the whole filter. */
  private Map<String, IndexCondition> correctConditions(double selectivity) {
    Map<String, IndexCondition> corrected = new HashMap<>(conditions);
    corrected.replaceAll((_, condition) ->
        isFilterOnOneColumn || condition.selectivity() < selectivity
            ? condition.withSelectivity(Math.min(1, selectivity))
            : condition);
    return corrected;
  }

  private Cost createCost(
      Path path,
      double filteredCount,
      boolean isLookup,
      IndexUse indexUse,
      Term rows,
      PagePrices prices) {
    boolean isFullScan = path.index() == null;
    List<Term> cpuSeconds =
        List.of(
            corrections.correctTerm(path.accessSeconds(), quantities.getAccessSeconds(isFullScan)),
            corrections.correctTerm(
                WorkFormulas.estimateExpressionSeconds(filteredCount, operatorCount),
                quantities.filterSeconds));
    return new Cost(
        Term.sumAmounts(cpuSeconds),
        List.of(
            new Cost.TableRead(
                scan,
                isFullScan,
                isLookup,
                indexUse,
                path.reads().sequentialPageCount() * path.sizeFactor(),
                path.reads().randomPageCount() * path.sizeFactor(),
                prices.predictReadSeconds(largest, path.reads()) * path.sizeFactor(),
                rows,
                cpuSeconds)));
  }

  private void addDisjunction(Scalar disjunction) {
    SelectivityEstimator estimator = createEstimator(largest);
    List<Map<String, IndexCondition>> operands = new ArrayList<>();
    for (Scalar operand : Scalars.listDisjuncts(disjunction)) {
      Map<String, IndexCondition> own = new HashMap<>();
      groupByIndexableColumn(Scalars.listConjuncts(operand))
          .forEach((column, group) ->
              column.ifPresent(variable ->
                  own.put(
                      getName(variable),
                      new IndexCondition(estimator.estimateConjunction(group), countKeys(group)))));
      if (own.isEmpty()) {
        return;
      }
      operands.add(own);
    }
    disjunctions.add(operands);
  }

  private Map<Optional<Variable>, List<Scalar>> groupByIndexableColumn(List<Scalar> conjuncts) {
    return conjuncts.stream()
        .collect(
            Collectors.groupingBy(
                this::findSearchedColumn, LinkedHashMap::new, Collectors.toList()));
  }

  private Optional<Variable> findSearchedColumn(Scalar conjunct) {
    return switch (conjunct) {
      case Comparison(var comparator, var left, var right)
          when comparator != Comparator.NOT_EQUAL && comparator != Comparator.NOT_DISTINCT ->
          findComparedColumn(left, right).or(() -> findComparedColumn(right, left));
      case ArrayComparison(var comparator, var isAny, var left, var array)
          when isAny && comparator == Comparator.EQUAL ->
          findComparedColumn(left, array);
      case NullTest test when test.isNull() -> findIndexableColumn(test.operand());
      default -> Optional.empty();
    };
  }

  private Optional<Variable> findComparedColumn(Scalar operand, Scalar value) {
    return findIndexableColumn(operand)
        .filter(_ -> Collections.disjoint(Scalars.listVariables(value), scan.columns()));
  }

  private Optional<Variable> findIndexableColumn(Scalar operand) {
    return VariableStatistics.removeCasts(operand) instanceof Variable variable
            && scan.columns().contains(variable)
            && (operand.equals(variable)
                || (Types.isString(variable.type()) && Types.isString(operand.type())))
        ? Optional.of(variable)
        : Optional.empty();
  }

  /** Returns how many values the conditions on one column name; 0 if they are a range. */
  private static double countKeys(List<Scalar> conjuncts) {
    double keyCount = 0;
    for (Scalar conjunct : conjuncts) {
      if (conjunct instanceof ArrayComparison comparison) {
        List<Scalar> elements = ConstantEvaluator.estimateElements(comparison.array());
        keyCount = elements == null ? SelectivityEstimator.DEFAULT_ARRAY_LENGTH : elements.size();
      } else if (!(conjunct instanceof Comparison comparison
          && SelectivityEstimator.isInequality(comparison.comparator()))) {
        return 1;
      }
    }
    return keyCount;
  }

  private void defineVariables(LogicalTable table, Map<Variable, Double> keptFractions) {
    double readFraction = (double) partitionCount / table.partitions().size();
    // A range of one column in storage order is also a range of each other such column.
    double clusteredFraction =
        keptFractions.keySet().stream()
            .map(this::getName)
            .filter(name -> new StoredColumn(largest, name).isClustered())
            .mapToDouble(name -> requireNonNull(conditions.get(name)).spanFraction())
            .min()
            .orElse(1);

    for (Variable variable : scan.columns()) {
      var column = new StoredColumn(largest, getName(variable));
      ColumnDomains.Domain domain = ColumnDomains.getDomain(table, column.name(), variable.type());
      ValueCounts all = domain.values();
      ValueCounts read =
          new ValueCounts(
              all.distinctCount() * Math.min(1, readFraction * all.spread()),
              all.domainSize(),
              Math.min(all.spread(), partitionCount),
              all.widthBytes());
      double keptFraction = keptFractions.getOrDefault(variable, 1.0);
      statistics.defineColumn(
          variable,
          new VariableStatistics.Origin(
              column,
              keptFraction,
              column.isClustered() ? clusteredFraction : 1,
              domain.hasDisjointRanges()),
          read.restrictDomain(keptFraction));
    }
  }

  private SelectivityEstimator createEstimator(SourceTable partition) {
    return new SelectivityEstimator(
        scan.columns(),
        variable ->
            scan.columns().contains(variable)
                ? new StoredColumn(partition, getName(variable))
                : null,
        operand ->
            Math.min(totalRowCount, statistics.countValues(operand, Map.of()).distinctCount()));
  }

  private String getName(Variable variable) {
    return scan.columnNames().get(scan.columns().indexOf(variable));
  }
}
