package io.crosswind.planner.rules;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.schema.LogicalTable.Partition;
import java.util.List;
import java.util.Optional;

/**
 * Gives a query the {@code now()} of the one scan whose clock cannot be set. The planner refuses a
 * query that would still see two times.
 */
public final class SourceClock {
  private SourceClock() {}

  public static CatalogQuery replaceClockCalls(CatalogQuery query) {
    List<Scan> scans =
        Relations.listScans(query.relation()).stream()
            .filter(scan ->
                listPartitions(query, scan).stream()
                    .anyMatch(each -> each.table().traits().readsClock()))
            .toList();
    if (scans.size() != 1 || listPartitions(query, scans.getFirst()).size() != 1) {
      return query;
    }
    var clock =
        new ComputedColumns.Definition(
            scans.getFirst(),
            "pg_catalog.now()",
            /* canFail= */ false,
            /* isConstantPerGroup= */ true,
            /* isStrict= */ false);
    return ComputedColumns.moveToScans(
        query, scalar -> Optional.of(clock).filter(_ -> ClockBinder.isNowCall(scalar)));
  }

  private static List<Partition> listPartitions(CatalogQuery query, Scan scan) {
    return requireNonNull(query.catalog().tables().get(scan.table())).partitions();
  }
}
