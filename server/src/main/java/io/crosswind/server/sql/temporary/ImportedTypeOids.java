package io.crosswind.server.sql.temporary;

import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.sql.evaluation.LocalEvaluator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Follows the parameter types of one session's prepared writes. A redefined type has a new OID. */
public final class ImportedTypeOids {
  private static final int FIRST_IMPORTED_OID = 1 << 30;

  private final LocalEvaluator evaluator;
  private final Map<Integer, String> namesByOid = new HashMap<>();
  private final Map<Integer, Integer> currentOids = new HashMap<>();
  private long typeChangeCount;

  public ImportedTypeOids(LocalEvaluator evaluator) {
    this.evaluator = evaluator;
  }

  public void recordNames(List<Integer> typeOids) {
    for (int oid : typeOids) {
      if (oid >= FIRST_IMPORTED_OID && !namesByOid.containsKey(oid)) {
        evaluator.findTypeName(oid).ifPresent(name -> namesByOid.put(oid, name));
      }
    }
  }

  /** Replaces each recorded OID with the current OID of its name, if that type still exists. */
  public List<Integer> resolveOids(
      List<Integer> typeOids, long timeoutMillis, CancellationToken cancellation) {
    if (typeOids.stream().noneMatch(namesByOid::containsKey)) {
      return typeOids;
    }
    long currentCount = evaluator.getDatabase().getTypeChangeCount();
    if (currentCount != typeChangeCount) {
      typeChangeCount = currentCount;
      currentOids.clear();
    }
    for (int oid : typeOids) {
      String name = namesByOid.get(oid);
      if (name != null && !currentOids.containsKey(oid)) {
        evaluator
            .retryOnTypeChange(timeoutMillis, cancellation, () -> evaluator.findTypeOidByName(name))
            .ifPresent(currentOid -> currentOids.put(oid, currentOid));
      }
    }
    return typeOids.stream().map(oid -> currentOids.getOrDefault(oid, oid)).toList();
  }
}
