package io.crosswind.planner.dataflow;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.ArrayComparison;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.InputArray;
import io.crosswind.planner.algebra.Scalar.NullTest;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.cardinality.Estimate;
import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.SpoolDemand;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.ColumnStatistics;
import io.crosswind.planner.schema.LogicalTable;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.zip.DeflaterOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a query whose scans cannot fit into a node's spill space. A wrong refusal costs an
 * answer, so it uses lower bounds instead of estimates, and only if every statement has one: the
 * query must read most rows of its tables before it returns any. See journal/planner-real-size.md.
 */
final class SpaceCheck {
  /** A smaller output is not worth the samples' compression. */
  private static final double MIN_TEXT_BYTE_COUNT = 1e6;

  /** Filters that keep a smaller fraction could exclude each other. */
  private static final double MIN_SELECTIVITY = 0.5;

  /** Fewer values repeat within a batch, and may compress to nothing. */
  private static final double MIN_DISTINCT_COUNT = 100_000;

  /** Values that are stored in their own order may compress to nothing. */
  private static final double MAX_CORRELATION = 0.5;

  private static final int MIN_SAMPLE_COUNT = 50;

  /** A batch compresses better than a hundred samples do, by less than this factor. */
  private static final double MAX_COMPRESSION_GAIN = 1.4;

  private SpaceCheck() {}

  static Optional<QueryError> findError(
      Relation root,
      Plan plan,
      List<EmittedPlan.Part> parts,
      Catalog catalog,
      CostModel costModel) {
    if (plan.stages().stream()
            .allMatch(each -> each.work().expected().byteCount() < MIN_TEXT_BYTE_COUNT)
        || !isBlocking(root)
        || Relations.contains(root, SpaceCheck::canStopEarly)) {
      return Optional.empty();
    }
    Map<Long, Double> minByteCounts = new HashMap<>();
    for (EmittedPlan.Part part : parts) {
      Fragment fragment = part.fragment();
      if (fragment.engine() == Engine.SOURCE) {
        double minRowFraction = boundRowFraction(fragment, catalog);
        if (minRowFraction == 0) {
          return Optional.empty();
        }
        double maxRowCount =
            part.stages().stream()
                .mapToDouble(each -> each.work().expected().rowCount())
                .max()
                .orElseThrow();
        double minWidthBytes =
            part.layout().stream()
                .mapToDouble(column ->
                    boundValueSize(fragment.estimate().findColumnStatistics(column), maxRowCount))
                .sum();
        part.stages()
            .forEach(stage ->
                minByteCounts.put(
                    stage.id(),
                    minRowFraction * stage.work().expected().rowCount() * minWidthBytes));
      }
    }
    return SpoolDemand.sumBytesByNode(
            plan,
            stage -> minByteCounts.getOrDefault(stage.id(), 0.0),
            SpaceCheck::boundSentFraction)
        .entrySet()
        .stream()
        .filter(entry -> entry.getValue() > costModel.getSpoolByteCount(entry.getKey()))
        .max(Map.Entry.comparingByValue())
        .map(entry -> createError(plan, entry.getKey(), entry.getValue(), costModel));
  }

  private static QueryError createError(
      Plan plan, String node, double minByteCount, CostModel costModel) {
    double expectedByteCount =
        Math.max(
            MAX_COMPRESSION_GAIN * minByteCount,
            SpoolDemand.estimateTextBytes(plan).getOrDefault(node, 0.0)
                * costModel.getCompressionRatio());
    return QueryError.of(
        SqlState.DISK_FULL,
        "the query needs about %d MB of spill space on node \"%s\", and at least %d MB, but one user's limit there is %d MB; filter its tables, or add nodes or disk space. If a table has shrunk, run ANALYZE at its source"
            .formatted(
                (long) expectedByteCount >> 20,
                node,
                (long) minByteCount >> 20,
                (long) costModel.getSpoolByteCount(node) >> 20));
  }

  /** A client may close any other result after its first rows. */
  private static boolean isBlocking(Relation relation) {
    return switch (relation) {
      case Aggregate _, Sort _ -> true;
      case Limit limit -> !limit.order().isEmpty();
      case Project _, Filter _, Window _ -> isBlocking(Relations.listInputs(relation).getFirst());
      default -> false;
    };
  }

  private static boolean canStopEarly(Relation operator) {
    return (operator instanceof Limit limit && limit.order().isEmpty() && !limit.isBarrier())
        || Relations.hasSubquery(operator)
        || (operator instanceof Filter(var input, var _) && !(input instanceof Scan));
  }

  /**
   * Returns a lower bound of a statement's rows as a fraction of their estimate, or 0 if there is
   * none. Conditions whose selectivities have the product {@code p} keep at least {@code 1 + ln p}
   * of the rows, however they are correlated.
   */
  private static double boundRowFraction(Fragment fragment, Catalog catalog) {
    Relation relation = ((Task.Evaluation) fragment.task()).relation();
    while (relation instanceof Project project) {
      relation = project.input();
    }
    if (relation instanceof Filter filter
        && Scalars.listConjuncts(filter.condition()).stream()
            .allMatch(each -> hasStatistics(each, fragment.estimate()))) {
      relation = filter.input();
    }
    if (!(relation instanceof Scan scan) || scan.sample() != null || scan.isOnly()) {
      return 0;
    }
    List<LogicalTable.Partition> partitions =
        requireNonNull(catalog.tables().get(scan.table())).partitions();
    double selectivity =
        Math.min(
            1,
            fragment.estimate().rowCount()
                / scan.partitionIndexes().stream()
                    .mapToDouble(index -> partitions.get(index).table().rowCount())
                    .sum());
    return selectivity < MIN_SELECTIVITY ? 0 : (1 + Math.log(selectivity)) / selectivity;
  }

  private static boolean hasStatistics(Scalar conjunct, Estimate estimate) {
    Scalar operand =
        switch (conjunct) {
          case Comparison(var _, var left, Constant _) -> left;
          case ArrayComparison(var _, var _, var left, var array)
              when Scalars.listVariables(array).isEmpty() && !(array instanceof InputArray) ->
              left;
          case NullTest test -> test.operand();
          default -> conjunct;
        };
    return operand instanceof Variable column && estimate.findColumnStatistics(column) != null;
  }

  /**
   * Returns a lower bound of a value's compressed size. The histogram's bounds are a sample of the
   * values that are not frequent.
   */
  private static double boundValueSize(@Nullable ColumnStatistics statistics, double rowCount) {
    if (statistics == null
        || statistics.distinctCount() < MIN_DISTINCT_COUNT
        || Math.abs(statistics.correlation()) > MAX_CORRELATION
        || statistics.histogramBounds().size() < MIN_SAMPLE_COUNT) {
      return 0;
    }
    var compressed = new ByteArrayOutputStream();
    try (var output = new DeflaterOutputStream(compressed)) {
      output.write(String.join("", statistics.histogramBounds()).getBytes(StandardCharsets.UTF_8));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    double rareFraction =
        1
            - statistics.nullFraction()
            - statistics.mostCommonFrequencies().stream().mapToDouble(Double::doubleValue).sum();
    // Equal values may be adjacent, so each counts once.
    return Math.clamp(rareFraction, 0, statistics.distinctCount() / rowCount)
        * compressed.size()
        / statistics.histogramBounds().size()
        / MAX_COMPRESSION_GAIN;
  }

  private static double boundSentFraction(Stage producer, Projection projection) {
    return projection.isKeySet() || projection.columns().size() < producer.columnCount()
        ? 0
        : projection.estimateByteFraction(producer.columnCount());
  }
}
