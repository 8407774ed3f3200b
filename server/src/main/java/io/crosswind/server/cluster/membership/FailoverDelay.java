package io.crosswind.server.cluster.membership;

import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * How long to wait for a node that counts as down before its work is given up. The wait never
 * exceeds the work at stake, so it at most doubles the cost of a real failure.
 */
public final class FailoverDelay {
  /** The silence after which the exchange reports a node as unreachable. */
  private static final Duration DETECTION_TIME = Duration.ofMillis(2_500);

  /** Less work is repeated at once. */
  private static final Duration MIN_WORK_TIME = Duration.ofSeconds(2);

  /** With the detection time, this outlasts a pause of 7 s and its reconnection. */
  private static final Duration MAX_SILENT_DELAY = Duration.ofSeconds(5);

  /** A node that resumes from a long pause finds its connections closed, and opens new ones. */
  private static final Duration MAX_CLOSED_DELAY = Duration.ofMillis(500);

  private FailoverDelay() {}

  /**
   * @param workTime from the start of the work until the node was reported as unreachable
   * @param hasClosed whether the node closed its connections instead of falling silent
   */
  public static Duration computeDelay(Duration workTime, boolean hasClosed) {
    Duration atStake = hasClosed ? workTime : workTime.minus(DETECTION_TIME);
    return atStake.compareTo(MIN_WORK_TIME) < 0
        ? Duration.ZERO
        : Collections.min(List.of(atStake, hasClosed ? MAX_CLOSED_DELAY : MAX_SILENT_DELAY));
  }
}
