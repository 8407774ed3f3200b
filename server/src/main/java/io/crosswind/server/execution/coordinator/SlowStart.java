package io.crosswind.server.execution.coordinator;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Defers the admission of a burst until its first queries have measured their work at the nodes,
 * which the formulas can underestimate 50-fold. Each query shape has a limit on concurrent queries
 * that grows by one with each success. Thread-safe. See journal/bugs/bug-overload-30.md.
 */
final class SlowStart {
  static final long MAX_WAIT_MILLIS = 5_000;

  /** Operators have at least this deviation until two queries have measured them. */
  private static final double MIN_UNMEASURED_LOG_DEVIATION = 0.5;

  /** Less work is cheaper than planning the query again. */
  private static final double MIN_IDLE_SECONDS = 0.005;

  private final LoadingCache<Long, Window> windowsByShape;

  /** A request to be admitted, which must be released once, whether or not it was granted. */
  static final class Permit {
    private final CompletableFuture<Boolean> grant = new CompletableFuture<>();
    private final Window window;

    private Permit(Window window) {
      this.window = window;
    }

    CompletableFuture<Boolean> getGrant() {
      return grant.copy();
    }

    /** After a timeout, removes the limit, because open cursors may hold permits for hours. */
    void endSlowStartIfWaiting() {
      if (!grant.isDone()) {
        window.removeLimit();
      }
    }

    void release(boolean hasSucceeded) {
      window.releasePermit(this, hasSucceeded);
    }
  }

  private static final class Window {
    private final SequencedSet<Permit> waitingPermits = new LinkedHashSet<>();
    private long freePermitCount;

    Window(int permitCount) {
      freePermitCount = permitCount;
    }

    /** The first measurements include JIT compilation, so no query overtakes a waiting one. */
    synchronized Optional<Permit> requestPermit(boolean isMeasured) {
      if (isMeasured && waitingPermits.isEmpty()) {
        return Optional.empty();
      }
      var permit = new Permit(this);
      waitingPermits.add(permit);
      grantPermits();
      return Optional.of(permit);
    }

    synchronized void releasePermit(Permit permit, boolean hasSucceeded) {
      freePermitCount += (waitingPermits.remove(permit) ? 0 : 1) + (hasSucceeded ? 1 : 0);
      grantPermits();
    }

    synchronized void removeLimit() {
      freePermitCount = Integer.MAX_VALUE;
      grantPermits();
    }

    private void grantPermits() {
      while (freePermitCount > 0 && !waitingPermits.isEmpty()) {
        freePermitCount--;
        waitingPermits.removeFirst().grant.complete(true);
      }
    }
  }

  SlowStart(int initialPermitCount) {
    windowsByShape =
        Caffeine.newBuilder()
            .maximumSize(10_000)
            .expireAfterAccess(Duration.ofMinutes(5))
            .executor(Runnable::run)
            .build(_ -> new Window(initialPermitCount));
  }

  /** Returns empty unless queries of {@code shape} wait, which makes a first plan useless. */
  Optional<Permit> requestPermitBehindQueue(long shape) {
    return Optional.ofNullable(windowsByShape.getIfPresent(shape))
        .flatMap(window -> window.requestPermit(/* isMeasured= */ true));
  }

  /** Returns empty if most of the work of {@code plan} is at sources, or has been measured. */
  Optional<Permit> requestPermit(Plan plan, LongSupplier shape) {
    double sourceSeconds = 0;
    double measuredSeconds = 0;
    double unmeasuredSeconds = 0;
    for (Stage stage : plan.stages()) {
      double idleSeconds = stage.work().expected().cpuSeconds();
      if (stage.site() instanceof Site.Server) {
        sourceSeconds += idleSeconds;
      } else if (stage.work().logDeviation() < MIN_UNMEASURED_LOG_DEVIATION) {
        measuredSeconds += idleSeconds;
      } else {
        unmeasuredSeconds += idleSeconds;
      }
    }
    if (measuredSeconds + unmeasuredSeconds <= Math.max(MIN_IDLE_SECONDS, sourceSeconds)) {
      return Optional.empty();
    }
    return windowsByShape.get(shape.getAsLong()).requestPermit(measuredSeconds > unmeasuredSeconds);
  }
}
