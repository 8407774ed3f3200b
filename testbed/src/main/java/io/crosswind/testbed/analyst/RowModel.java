package io.crosswind.testbed.analyst;

import static io.crosswind.testbed.workload.Distributions.createRowRandom;
import static io.crosswind.testbed.workload.Distributions.drawBoolean;
import static io.crosswind.testbed.workload.Distributions.drawZipfRank;

import io.crosswind.testbed.analyst.Entity.ChildEvent;
import io.crosswind.testbed.analyst.Entity.Fixed;
import io.crosswind.testbed.analyst.Entity.RootEvent;
import io.crosswind.testbed.analyst.Entity.Scaled;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Computes any row's keys, time and branch from its ordinal, so that tables load in parallel and
 * queries name rows that exist. The root event with ordinal 0 is the newest.
 *
 * @param scale millions of root events; scale 1 spans 500 days
 */
record RowModel(AnalystSchema schema, double scale, int branchCount, long seed) {
  static final List<String> CATEGORIES =
      List.of("alpha", "bravo", "charlie", "delta", "echo", "foxtrot", "golf", "hotel");

  private static final LocalDateTime END_TIME = LocalDateTime.of(2026, 7, 1, 0, 0);
  private static final int ROOT_EVENTS_PER_DAY = 2_000;
  private static final int SECONDS_PER_DAY = 86_400;
  private static final double SAME_BRANCH_PROBABILITY = 0.87;

  /** A prime that divides no block size, so that multiplying by it permutes a block. */
  private static final long PERMUTATION_FACTOR = 7_919;

  /** The ordinals of a missing parent or reference are -1. */
  record Row(
      long ordinal,
      LocalDateTime time,
      int branchIndex,
      long parentOrdinal,
      long referenceOrdinal) {}

  /** Returns the number of master data rows, or of root events for any event. */
  int countGroups(Entity entity) {
    return switch (entity.cardinality()) {
      case Fixed fixed -> fixed.rowCount();
      case Scaled scaled -> scaled.blockRowCount() * (int) Math.max(1, Math.round(scale * 10));
      case RootEvent _, ChildEvent _ -> (int) Math.round(scale * 1_000_000);
    };
  }

  /** Returns one row of master data, or the rows that descend from one root event. */
  List<Row> listRows(Entity entity, long groupOrdinal) {
    if (!(entity.cardinality() instanceof ChildEvent child)) {
      return List.of(createIndependentRow(entity, groupOrdinal));
    }
    var rows = new ArrayList<Row>();
    for (Row parent : listRows(child.parent(), groupOrdinal)) {
      for (int slot = 0; slot < child.slotCount(); slot++) {
        long ordinal = parent.ordinal() * child.slotCount() + slot;
        RandomGenerator random = createRowRandom(seed, entity.name(), ordinal);
        if (drawBoolean(random, child.slotProbability())) {
          boolean keepsBranch =
              drawBoolean(random, SAME_BRANCH_PROBABILITY)
                  || entity.location() == child.parent().location();
          rows.add(
              new Row(
                  ordinal,
                  parent.time().plusSeconds(random.nextInt(600, 3 * SECONDS_PER_DAY)),
                  keepsBranch ? parent.branchIndex() : drawBranchIndex(random),
                  parent.ordinal(),
                  drawReference(entity, random)));
        }
      }
    }
    return rows;
  }

  private Row createIndependentRow(Entity entity, long ordinal) {
    RandomGenerator random = createRowRandom(seed, entity.name(), ordinal);
    long ageSeconds =
        entity.isEvent()
            ? (ordinal + 1) * SECONDS_PER_DAY / ROOT_EVENTS_PER_DAY
            : random.nextLong(3_650L * SECONDS_PER_DAY);
    long referenceOrdinal = drawReference(entity, random);
    RandomGenerator branchRandom =
        drawBoolean(random, SAME_BRANCH_PROBABILITY)
            ? createRowRandom(seed, "home_branch", referenceOrdinal)
            : random;
    return new Row(
        ordinal,
        END_TIME.minusSeconds(ageSeconds),
        drawBranchIndex(branchRandom),
        -1,
        referenceOrdinal);
  }

  private int drawBranchIndex(RandomGenerator random) {
    return drawZipfRank(random, branchCount, 0.3);
  }

  private long drawReference(Entity entity, RandomGenerator random) {
    Entity referenced = entity.referencedEntity();
    return referenced == null ? -1 : drawMasterOrdinal(referenced, random, 0.5);
  }

  /** Each block has its own Zipf ranking, so a row's popularity does not depend on the scale. */
  private long drawMasterOrdinal(Entity entity, RandomGenerator random, double exponent) {
    int rowCount = countGroups(entity);
    int blockSize = entity.cardinality() instanceof Scaled(int size) ? size : rowCount;
    int blockCount = rowCount / blockSize;
    long blockIndex = (long) (random.nextDouble() * blockCount);
    long rank = drawZipfRank(random, blockSize, exponent);
    return blockIndex * blockSize + (rank + 1) * PERMUTATION_FACTOR % blockSize;
  }

  /** Returns a row as analysts select it: busy master data and recent events are more frequent. */
  Row drawRow(Entity entity, RandomGenerator random) {
    while (true) {
      List<Row> rows =
          listRows(
              entity,
              entity.isEvent()
                  ? drawZipfRank(random, countGroups(entity), 0.5)
                  : drawMasterOrdinal(entity, random, 0.8));
      if (!rows.isEmpty()) {
        return rows.get(random.nextInt(rows.size()));
      }
    }
  }

  String formatKey(Entity entity, long ordinal) {
    return schema.keyType.formatKey(entity, ordinal);
  }

  static String formatLabel(Entity entity, long ordinal) {
    return entity.name().charAt(0) + Long.toString((ordinal + 1) * 0x9E3779B1L & 0xFFFFFFFFFFL, 36);
  }

  static String formatBranch(int branchIndex) {
    return "site" + (branchIndex + 1);
  }
}
