package io.crosswind.server.admission;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.Hashing;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which statements have just been refused, so that the next ones like them are refused
 * without analysis and planning. Statements are alike if they differ only in constants. Constants
 * can select partitions, so a refusal is reused only if every plan so far needed its source.
 */
final class RefusalCache {
  private static final int MAX_TEMPLATE_COUNT = 10_000;
  private static final int MAX_SQL_LENGTH = 20_000;
  private static final int MIN_PLAN_COUNT = 10;

  /** How much longer than the predicted excess a refusal lasts. The queue stays almost full. */
  private static final double HYSTERESIS_FRACTION = 0.1;

  private static final Pattern CONSTANT = Pattern.compile("'[^']*+'|(?<![\\w$])\\d++");

  /** A refusal and until when it holds, on the clock of {@link System#nanoTime}. */
  record Refusal(String message, double drainSeconds, long expiryNanos) {}

  private record Key(String user, long templateHash) {}

  private record Entry(int planCount, Set<String> commonSources, @Nullable Refusal refusal) {}

  private final Cache<Key, Entry> entries =
      Caffeine.newBuilder().maximumSize(MAX_TEMPLATE_COUNT).executor(Runnable::run).build();
  private final LongSupplier nanoClock;

  RefusalCache(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  Optional<Refusal> findRefusal(String user, String sql) {
    return createKey(user, sql)
        .map(entries::getIfPresent)
        .map(Entry::refusal)
        .filter(refusal -> refusal.expiryNanos() - nanoClock.getAsLong() > 0);
  }

  void recordPlan(String user, String sql, Plan plan) {
    Set<String> sources = new HashSet<>();
    for (Stage stage : plan.stages()) {
      if (stage.site() instanceof Site.Server server) {
        sources.add(server.source());
      }
    }
    createKey(user, sql)
        .ifPresent(key ->
            entries
                .asMap()
                .merge(
                    key,
                    new Entry(1, sources, null),
                    (old, _) -> {
                      sources.retainAll(old.commonSources());
                      return new Entry(
                          Math.min(MIN_PLAN_COUNT, old.planCount() + 1), sources, old.refusal());
                    }));
  }

  void recordRefusal(
      String user,
      String sql,
      WaitPredictor.Wait wait,
      double maxQueueSeconds,
      String message,
      double drainSeconds) {
    if (!(wait.resource() instanceof Resource.SiteResource(Site.Server server))) {
      return;
    }
    double hysteresisSeconds = HYSTERESIS_FRACTION * maxQueueSeconds;
    double seconds =
        hysteresisSeconds + Math.min(hysteresisSeconds, wait.seconds() - maxQueueSeconds);
    var refusal =
        new Refusal(message, drainSeconds, nanoClock.getAsLong() + (long) (seconds * 1e9));
    createKey(user, sql)
        .ifPresent(key ->
            entries
                .asMap()
                .computeIfPresent(
                    key,
                    (_, entry) ->
                        entry.planCount() == MIN_PLAN_COUNT
                                && entry.commonSources().contains(server.source())
                            ? new Entry(entry.planCount(), entry.commonSources(), refusal)
                            : entry));
  }

  private static Optional<Key> createKey(String user, String sql) {
    if (sql.length() > MAX_SQL_LENGTH) {
      return Optional.empty();
    }
    String template = CONSTANT.matcher(sql).replaceAll("?");
    return Optional.of(new Key(user, Hashing.sipHash24().hashUnencodedChars(template).asLong()));
  }
}
