package io.crosswind.planner.estimation;

import io.crosswind.planner.cost.LinkState;
import org.jspecify.annotations.Nullable;

/**
 * The state of a path as it was first measured, for planning without live costs. Busy cores or
 * congestion can only make a measurement worse, so a much better later one replaces the first.
 */
public final class FirstLinkState {
  private @Nullable LinkState first;

  /** Returns the first state, without the loss and the queue of the moment. */
  public LinkState updateState(LinkState current) {
    double roundTripSeconds = current.roundTripSeconds();
    double bytesPerSecond = current.bytesPerSecond();
    if (first != null) {
      if (StateFilter.STEP_RATIO * roundTripSeconds > first.roundTripSeconds()) {
        roundTripSeconds = first.roundTripSeconds();
      }
      if (bytesPerSecond < StateFilter.STEP_RATIO * first.bytesPerSecond()) {
        bytesPerSecond = first.bytesPerSecond();
      }
    }
    double coldBytesPerSecond = 2 * LinkState.FIRST_FLIGHT_BYTE_COUNT / roundTripSeconds;
    first =
        new LinkState(
            true,
            roundTripSeconds,
            bytesPerSecond,
            current.isPaced() ? bytesPerSecond : Math.min(bytesPerSecond, coldBytesPerSecond),
            0,
            0,
            0.1,
            current.isPaced());
    return first;
  }
}
