package io.crosswind.server.cluster.querylog;

import com.google.common.collect.Maps;
import io.crosswind.server.cluster.membership.NodeStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The bytes that each user's retained queries take on a voter. Not thread-safe.
 *
 * <p>A user may hold {@link #MAX_USED_TO_FREE_RATIO} times the bytes that are still free (Choudhury
 * and Hahne, <i>Dynamic Queue Length Thresholds</i>, 1998). One user alone thus gets 80% of the
 * budget, and is refused while users who hold less are still accepted.
 */
public final class LogUsage {
  private static final int MAX_USED_TO_FREE_RATIO = 4;

  public record ByteCounts(long heap, long disk) {
    static final ByteCounts ZERO = new ByteCounts(0, 0);

    ByteCounts add(ByteCounts other) {
      return new ByteCounts(heap + other.heap, disk + other.disk);
    }

    ByteCounts negate() {
      return new ByteCounts(-heap, -disk);
    }
  }

  private final Map<String, ByteCounts> countsByUser = new HashMap<>();
  private ByteCounts total = ByteCounts.ZERO;

  /** Negative {@code counts} release bytes. */
  void addBytes(String user, ByteCounts counts) {
    total = total.add(counts);
    countsByUser.merge(user, counts, ByteCounts::add);
    countsByUser.remove(user, ByteCounts.ZERO);
  }

  /** Includes {@link NodeStatus#ALL_USERS} once nothing is free. */
  Set<String> listUsersOverBudget(ByteCounts budget) {
    ByteCounts free = budget.add(total.negate());
    if (free.heap() <= 0 || free.disk() <= 0) {
      return Set.of(NodeStatus.ALL_USERS);
    }
    if (!exceedsShare(total, free)) {
      return Set.of();
    }
    return Set.copyOf(Maps.filterValues(countsByUser, used -> exceedsShare(used, free)).keySet());
  }

  private static boolean exceedsShare(ByteCounts used, ByteCounts free) {
    return used.heap() >= MAX_USED_TO_FREE_RATIO * free.heap()
        || used.disk() >= MAX_USED_TO_FREE_RATIO * free.disk();
  }
}
