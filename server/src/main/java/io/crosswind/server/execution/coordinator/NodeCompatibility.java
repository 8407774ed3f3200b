package io.crosswind.server.execution.coordinator;

import com.google.common.base.Suppliers;
import io.crosswind.planner.dialect.EnvironmentDependencies;
import io.crosswind.planner.search.PlanSpace;
import io.crosswind.planner.search.RestrictedPlanSpace;
import io.crosswind.server.catalog.TimeZoneComparison;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.query.QueryRequest;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Keeps a query's expressions off the nodes that may evaluate them differently from its
 * coordinator, as during a rolling upgrade of the operating system. Such a node remains a gateway.
 * Thread-safe.
 */
public final class NodeCompatibility {
  private final Membership membership;
  private final TimeZoneComparison timeZones;

  /** By node, the incarnation that has refused a stage because of its library versions. */
  private final Map<String, Long> mismatchedIncarnations = new ConcurrentHashMap<>();

  public NodeCompatibility(Membership membership, TimeZoneComparison timeZones) {
    this.membership = membership;
    this.timeZones = timeZones;
  }

  /** See {@link TimeZoneComparison#prefetchNodeDigests}. */
  void prefetchVersions() {
    timeZones.prefetchNodeDigests();
  }

  void recordLibraryMismatch(String node) {
    mismatchedIncarnations.put(node, membership.getIncarnation(node));
  }

  /** Returns the plans of {@code planSpace}, with the stages of incompatible nodes on this node. */
  PlanSpace restrictPlans(PlanSpace planSpace, QueryRequest request) {
    Supplier<Boolean> usesZoneRules =
        Suppliers.memoize(() ->
            new EnvironmentDependencies(request.query().relation(), request.settings())
                .usesTimeZone(TimeZoneComparison::hasRules));

    return new RestrictedPlanSpace(
        planSpace,
        node ->
            Objects.equals(mismatchedIncarnations.get(node), membership.getIncarnation(node))
                || (usesZoneRules.get() && !timeZones.agreesWithNode(node)));
  }
}
