package io.crosswind.planner.cardinality;

import io.crosswind.planner.algebra.Fingerprints;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Template;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.cost.Quantity;
import io.crosswind.planner.transfer.CompositeKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Identifies the quantities that the estimates of one filtered scan depend on. */
final class ScanQuantities {
  final Quantity rows;
  final Quantity filterSeconds;

  private final Map<Variable, String> names = new HashMap<>();
  private final long tableHash;
  private final long filterHash;

  /** Statistics err differently for rare and for common values, by {@code matchedRowCount}. */
  ScanQuantities(Scan scan, List<Scalar> conjuncts, double matchedRowCount, double totalRowCount) {
    for (int index = 0; index < scan.columns().size(); index++) {
      names.put(scan.columns().get(index), scan.columnNames().get(index));
    }
    tableHash = scan.table().hashCode();
    filterHash = Fingerprints.hashScalars(tableHash, conjuncts, names);
    // A filter that only selects partitions must not take the blame for the errors of its keys.
    rows =
        (conjuncts.isEmpty() || matchedRowCount > 0.9999 * totalRowCount
                ? Quantity.Kind.TABLE_ROWS
                : Quantity.Kind.FILTERED_ROWS)
            .of(Fingerprints.mix(filterHash, Math.round(Math.log10(matchedRowCount))));
    filterSeconds =
        (conjuncts.stream().anyMatch(each -> countRowCalls(each) > 0)
                ? Quantity.Kind.FUNCTION_SECONDS
                : Quantity.Kind.COMPARISON_SECONDS)
            .of(filterHash);
  }

  Quantity getAccessSeconds(boolean isFullScan) {
    return Quantity.Kind.ACCESS_SECONDS.of(Fingerprints.mix(tableHash, isFullScan ? 1 : 0));
  }

  Quantity getRowsPerKey(KeyRestriction restriction) {
    return Quantity.Kind.ROWS_PER_KEY.of(
        Fingerprints.hashScalars(
            Fingerprints.mix(filterHash, restriction.keyCount() > 0 ? 1 : 0),
            List.of(restriction.target()),
            names));
  }

  Quantity getRowsPerTuple(CompositeKey key) {
    return Quantity.Kind.ROWS_PER_KEY.of(
        Fingerprints.hashScalars(Fingerprints.mix(filterHash, 1), key.listTargets(), names));
  }

  /** Returns the function calls that depend on the row. */
  static int countRowCalls(Scalar scalar) {
    boolean isCall = scalar instanceof Call || scalar instanceof Template;
    return (isCall && Scalars.listVariables(scalar).isEmpty())
        ? 0
        : (isCall ? 1 : 0)
            + Scalars.listOperands(scalar).stream().mapToInt(ScanQuantities::countRowCalls).sum();
  }
}
