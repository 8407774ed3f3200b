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
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which statements have just been refused, so that the next ones of the same template are
 * refused without analysis and planning. A template is a statement without its constants, except
 * for declared partition values. Other constants can select partitions too, through a range, so a
 * refusal is reused only if every recorded plan of the template needed its source.
 */
final class RefusalCache {
  private static final int MAX_TEMPLATE_COUNT = 10_000;
  private static final int MAX_SQL_LENGTH = 20_000;
  private static final int MIN_PLAN_COUNT = 10;
  private static final Pattern CONSTANT = Pattern.compile("'([^']*+)'|(?<![\\w$])\\d++");

  /**
   * A refusal. Instants are on the clock of {@link System#nanoTime}.
   *
   * @param expiryNanos until when it holds for every statement of the template
   * @param trialEndNanos until when it then holds for all but one statement at a time
   * @param trialPermit held while that one statement is analyzed or planned
   */
  record Refusal(
      String message,
      double drainSeconds,
      long expiryNanos,
      long trialEndNanos,
      Semaphore trialPermit) {}

  /** {@code user} is null if the refusal holds for all users. */
  private record Key(@Nullable String user, long template) {}

  private record PlanHistory(int planCount, Set<String> commonSources) {}

  private final Cache<Long, PlanHistory> histories = createCache();
  private final Cache<Key, Refusal> refusals = createCache();
  private final LongSupplier nanoClock;
  private final Predicate<String> isPartitionValue;

  /** After this instant no refusal is current, and a look-up computes no template. */
  private final AtomicLong lastTrialEndNanos;

  RefusalCache(LongSupplier nanoClock, Predicate<String> isPartitionValue) {
    this.nanoClock = nanoClock;
    this.isPartitionValue = isPartitionValue;
    lastTrialEndNanos = new AtomicLong(nanoClock.getAsLong());
  }

  /** Returns a refusal whose trial period has not ended. */
  Optional<Refusal> findRefusal(String user, String sql) {
    if (lastTrialEndNanos.get() - nanoClock.getAsLong() <= 0) {
      return Optional.empty();
    }
    return findTemplate(sql)
        .flatMap(template ->
            findCurrentRefusal(new Key(user, template))
                .or(() -> findCurrentRefusal(new Key(null, template))));
  }

  void recordPlan(String sql, Plan plan) {
    findTemplate(sql)
        .ifPresent(template -> {
          Set<String> sources = new HashSet<>();
          for (Stage stage : plan.stages()) {
            if (stage.site() instanceof Site.Server server) {
              sources.add(server.source());
            }
          }
          histories
              .asMap()
              .merge(
                  template,
                  new PlanHistory(1, sources),
                  (old, _) -> {
                    sources.retainAll(old.commonSources());
                    return new PlanHistory(Math.min(MIN_PLAN_COUNT, old.planCount() + 1), sources);
                  });
        });
  }

  /** Records a refusal for the sake of {@code source}. A null {@code user} stands for all users. */
  void recordRefusal(@Nullable String user, String sql, String source, Refusal refusal) {
    findTemplate(sql)
        .ifPresent(template -> {
          PlanHistory history = histories.getIfPresent(template);
          if (history != null
              && history.planCount() == MIN_PLAN_COUNT
              && history.commonSources().contains(source)) {
            refusals.put(new Key(user, template), refusal);
            lastTrialEndNanos.accumulateAndGet(refusal.trialEndNanos(), Math::max);
          }
        });
  }

  private Optional<Refusal> findCurrentRefusal(Key key) {
    return Optional.ofNullable(refusals.getIfPresent(key))
        .filter(refusal -> refusal.trialEndNanos() - nanoClock.getAsLong() > 0);
  }

  private Optional<Long> findTemplate(String sql) {
    if (sql.length() > MAX_SQL_LENGTH) {
      return Optional.empty();
    }
    String template =
        CONSTANT
            .matcher(sql)
            .replaceAll(match ->
                isPartitionValue.test(match.group(1) == null ? match.group() : match.group(1))
                    ? Matcher.quoteReplacement(match.group())
                    : "?");
    return Optional.of(Hashing.sipHash24().hashUnencodedChars(template).asLong());
  }

  private static <K, V> Cache<K, V> createCache() {
    return Caffeine.newBuilder().maximumSize(MAX_TEMPLATE_COUNT).executor(Runnable::run).build();
  }
}
