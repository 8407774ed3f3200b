package io.crosswind.planner.dataflow;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.crosswind.planner.algebra.Fingerprints;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.cardinality.Cost;
import io.crosswind.planner.cardinality.Estimate;
import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.Quantity;
import io.crosswind.planner.cost.Quantity.Term;
import io.crosswind.planner.cost.QueryCorrections;
import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.plan.PageReads.IndexUse;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.WorkEstimate.Work;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.LogicalTable.Partition;
import io.crosswind.planner.schema.SourceTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;

/** Divides a fragment's work among its stages. */
final class StageWork {
  /** The Java engine's time for an operator, as a fraction of PostgreSQL's. */
  private static final double JAVA_TIME_FRACTION = 0.25;

  /** A core is worth starting for about this much work. */
  private static final double MIN_CORE_SECONDS = 0.002;

  /** Memory bandwidth and the decoding of inputs limit one stage beyond this. */
  private static final double MAX_USEFUL_CORE_COUNT = 8;

  final QueryCorrections corrections;

  final Catalog catalog;
  private final CostModel costModel;
  private final IdentityHashMap<Scan, ListMultimap<String, SourceTable>> tablesByScan =
      new IdentityHashMap<>();
  private final IdentityHashMap<Fragment, UnitTimes> unitTimes = new IdentityHashMap<>();
  private final IdentityHashMap<Fragment, StatementDivider.Division> divisions =
      new IdentityHashMap<>();

  /**
   * A fragment's seconds without rows, and those for one second that the formulas give its rows.
   */
  private record UnitTimes(Term startup, Term operators) {}

  StageWork(Catalog catalog, CostModel costModel, QueryCorrections corrections) {
    this.catalog = catalog;
    this.costModel = costModel;
    this.corrections = corrections;
  }

  static Quantity getRowWidth(Fragment fragment, int columnCount) {
    return Quantity.Kind.ROW_WIDTH.of(Fingerprints.mix(fragment.shape(), columnCount));
  }

  /** Returns the time of all stages of a fragment on one core, by the quantities that it has. */
  List<Term> listTimeTerms(Fragment fragment, int columnCount) {
    UnitTimes times = getUnitTimes(fragment);
    Estimate estimate = fragment.estimate();
    double packingSeconds = 0;
    for (Placement placement : fragment.placements()) {
      packingSeconds +=
          estimatePackingSeconds(fragment, placement, estimate.rowCount() * columnCount);
    }
    List<Term> terms = new ArrayList<>();
    estimate.cost().reads().forEach(read -> terms.addAll(read.cpuSeconds()));
    terms.add(
        times
            .operators()
            .multiply(
                Math.max(0, estimate.cost().cpuSeconds() - Term.sumAmounts(terms))
                    + getDivision(fragment).repeatedSeconds()
                    + packingSeconds
                    + WorkFormulas.estimateOutputSeconds(estimate.rowCount(), columnCount)));
    terms.add(times.startup().multiply(fragment.placements().size()));
    return terms;
  }

  /** Returns the work of one stage whose output has {@code rowCount} rows in all stages. */
  Work estimateWork(
      Fragment fragment, Placement placement, double rowCount, int columnCount, double widthBytes) {
    Cost cost = fragment.estimate().cost();
    UnitTimes times = getUnitTimes(fragment);
    double ownRowCount = rowCount * placement.share();
    double outputSeconds = WorkFormulas.estimateOutputSeconds(ownRowCount, columnCount);
    if (!(placement.site() instanceof Site.Server server)) {
      double seconds =
          times.operators().amount() * (cost.cpuSeconds() * placement.share() + outputSeconds);
      if (fragment.engine() == Engine.JAVA) {
        double coreCount =
            Math.clamp(
                costModel.getLoad(placement.site()).coreCount()
                    / countPartitionsAtNode(fragment, placement),
                1,
                MAX_USEFUL_CORE_COUNT);
        seconds /= Math.clamp(seconds / MIN_CORE_SECONDS, 1, coreCount);
      }
      return new Work(ownRowCount, ownRowCount * widthBytes, times.startup().amount() + seconds);
    }
    double scanSeconds = 0;

    List<PageReads> pageReads = new ArrayList<>(cost.reads().size());
    double workShare = placement.share();
    boolean needsPlanHints = needsPlanHints(cost, server.source());
    for (Cost.TableRead read : cost.reads()) {
      IndexUse indexUse = needsPlanHints ? read.indexUse() : IndexUse.UNSPECIFIED;
      scanSeconds += Term.sumAmounts(read.cpuSeconds());
      for (SourceTable table : listTables(read.scan(), server.source())) {
        if (read.isFullScan()) {
          pageReads.add(PageReads.ofScan(table, false).withAccess(PageReads.Access.SCAN, indexUse));
          workShare = 1.0 / fragment.placements().size();
        } else {
          pageReads.add(
              new PageReads(
                  table.name(),
                  table.pageCount(),
                  PageReads.Access.INDEX,
                  read.sequentialPageCount() * placement.share(),
                  read.randomPageCount() * placement.share(),
                  indexUse));
        }
      }
    }
    double operatorSeconds =
        (Math.max(0, cost.cpuSeconds() - scanSeconds) + getDivision(fragment).repeatedSeconds())
                * workShare
            + estimatePackingSeconds(fragment, placement, rowCount * columnCount)
            + outputSeconds;
    return new Work(
        ownRowCount,
        ownRowCount * widthBytes,
        times.startup().amount()
            + scanSeconds * workShare
            + times.operators().amount() * operatorSeconds,
        pageReads);
  }

  /** {@code resultValueCount} is that of all stages. Each stage gets all inputs. */
  private double estimatePackingSeconds(
      Fragment fragment, Placement placement, double resultValueCount) {
    double valueCount = resultValueCount * placement.share();
    for (FragmentInput fragmentInput : fragment.fragmentInputs()) {
      valueCount += fragmentInput.countRows() * fragmentInput.columns().size();
    }
    return costModel.estimatePackingSeconds(placement.site(), valueCount);
  }

  StatementDivider.Division getDivision(Fragment fragment) {
    return divisions.computeIfAbsent(fragment, StatementDivider::predictDivision);
  }

  private UnitTimes getUnitTimes(Fragment fragment) {
    return unitTimes.computeIfAbsent(
        fragment,
        _ -> {
          boolean isJava = fragment.engine() == Engine.JAVA;
          return new UnitTimes(
              corrections.correctTerm(
                  isJava ? WorkFormulas.OPERATOR_SECONDS : WorkFormulas.STATEMENT_SECONDS,
                  Quantity.Kind.STARTUP_SECONDS.of(fragment.shape())),
              corrections.correctTerm(
                  isJava ? JAVA_TIME_FRACTION : 1,
                  Quantity.Kind.ENGINE_SECONDS.of(fragment.engine().name().hashCode()),
                  Quantity.Kind.OPERATOR_SECONDS.of(fragment.shape())));
        });
  }

  /** The partitions of an operator at one node run at once, and share its cores. */
  static int countPartitionsAtNode(Fragment fragment, Placement placement) {
    return fragment.fragmentInputs().stream().anyMatch(each -> each.routing() == Routing.PARTITION)
        ? Math.max(1, Collections.frequency(fragment.placements(), placement))
        : 1;
  }

  private boolean needsPlanHints(Cost cost, String source) {
    for (Cost.TableRead read : cost.reads()) {
      if (Iterables.any(listTables(read.scan(), source), SourceTable::needsPlanHints)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the tables of {@code scan} at {@code source}. */
  List<SourceTable> listTables(Scan scan, String source) {
    return tablesByScan.computeIfAbsent(scan, this::groupTablesBySource).get(source);
  }

  private ListMultimap<String, SourceTable> groupTablesBySource(Scan scan) {
    List<Partition> partitions = requireNonNull(catalog.tables().get(scan.table())).partitions();
    return Multimaps.index(
        Lists.transform(scan.partitionIndexes(), index -> partitions.get(index).table()),
        SourceTable::source);
  }
}
