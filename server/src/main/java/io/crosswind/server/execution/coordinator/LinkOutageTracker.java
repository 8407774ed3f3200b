package io.crosswind.server.execution.coordinator;

import java.util.function.BooleanSupplier;

/**
 * Notices the route changes of one pair of nodes that follow the failure or return of their link.
 */
final class LinkOutageTracker {
  private boolean hasObservation;
  private boolean isAvoidingLink;

  /** Returns whether the rows have left a link that is down, or returned to it. */
  boolean observeRoute(boolean isRelayed, BooleanSupplier isLinkUp) {
    boolean isChange = isRelayed != isAvoidingLink && isLinkUp.getAsBoolean() != isRelayed;
    isAvoidingLink ^= isChange;
    boolean isFirstRoute = !hasObservation;
    hasObservation = true;
    return isChange && !isFirstRoute;
  }
}
