package io.crosswind.planner.dataflow;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.cardinality.Cost;
import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.WorkEstimate.Work;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.LogicalTable.Partition;
import io.crosswind.planner.schema.SourceTable;
import java.util.ArrayList;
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

  private final Catalog catalog;
  private final CostModel costModel;
  private final IdentityHashMap<Scan, ListMultimap<String, SourceTable>> tablesByScan =
      new IdentityHashMap<>();

  StageWork(Catalog catalog, CostModel costModel) {
    this.catalog = catalog;
    this.costModel = costModel;
  }

  /** Returns the work of one stage whose output has {@code rowCount} rows in all stages. */
  Work estimateWork(
      Fragment fragment, Placement placement, double rowCount, int columnCount, double widthBytes) {
    Cost cost = fragment.estimate().cost();
    double ownRowCount = rowCount * placement.share();
    double outputSeconds = WorkFormulas.estimateOutputSeconds(ownRowCount, columnCount);
    if (!(placement.site() instanceof Site.Server server)) {
      double seconds = cost.cpuSeconds() * placement.share() + outputSeconds;
      if (fragment.engine() == Engine.POSTGRES) {
        seconds += WorkFormulas.STATEMENT_SECONDS;
      } else {
        seconds *= JAVA_TIME_FRACTION;
        double coreCount =
            Math.clamp(costModel.getLoad(placement.site()).coreCount(), 1, MAX_USEFUL_CORE_COUNT);
        seconds /= Math.clamp(seconds / MIN_CORE_SECONDS, 1, coreCount);
        seconds += WorkFormulas.OPERATOR_SECONDS;
      }
      return new Work(ownRowCount, ownRowCount * widthBytes, seconds);
    }
    List<PageReads> pageReads = new ArrayList<>(cost.reads().size());
    double workShare = placement.share();
    for (Cost.TableRead read : cost.reads()) {
      for (SourceTable table : listTables(read.scan(), server.source())) {
        if (read.isFullScan()) {
          pageReads.add(PageReads.ofScan(table, false));
          workShare = 1.0 / fragment.placements().size();
        } else {
          pageReads.add(
              new PageReads(
                  table.name(),
                  table.pageCount(),
                  PageReads.Access.INDEX,
                  read.sequentialPageCount() * placement.share(),
                  read.randomPageCount() * placement.share()));
        }
      }
    }
    return new Work(
        ownRowCount,
        ownRowCount * widthBytes,
        WorkFormulas.STATEMENT_SECONDS + cost.cpuSeconds() * workShare + outputSeconds,
        pageReads);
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
