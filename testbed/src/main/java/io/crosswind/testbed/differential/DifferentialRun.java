package io.crosswind.testbed.differential;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.crosswind.testbed.client.Answer;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.differential.QueryChecker.Difference;
import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.process.Parallel;
import io.crosswind.testbed.process.TestbedException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** Checks generated queries on a running cluster, on several connections at once. */
final class DifferentialRun {
  private static final System.Logger LOGGER = System.getLogger(DifferentialRun.class.getName());
  private static final Duration SLOW_EXECUTION = Duration.ofSeconds(5);
  private static final int MAX_REPORTS_PER_ERROR = 2;
  private static final int SIMPLIFIED_PERCENT = 30;

  /** A query that multiplies large tables is skipped. */
  private static final int MAX_ROW_COUNT = 30_000;

  private static final Duration REFERENCE_TIMEOUT = Duration.ofMillis(250);
  private static final Duration WORKLOAD_REFERENCE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration MEMORY_REFERENCE_TIMEOUT = Duration.ofSeconds(30);
  private static final long QUERY_SEEDS_PER_SCHEMA = 1_000_000_007L;

  private final List<PlanVariant> variants;
  private final int planCount;
  private final int maxDifferenceCount;
  private final Map<String, String> nodeSettings;
  private final Consumer<Difference> listener;
  private final Multiset<String> errorMessages = ConcurrentHashMultiset.create();
  private final AtomicInteger comparedCount = new AtomicInteger();
  private final AtomicInteger nonEmptyCount = new AtomicInteger();
  private final AtomicInteger executionCount = new AtomicInteger();
  private final AtomicInteger differenceCount = new AtomicInteger();
  private final AtomicInteger reportedCount = new AtomicInteger();
  private final Multiset<String> skippedStates = ConcurrentHashMultiset.create();

  /** Each query runs under {@code planCount} of the {@code variants}, chosen at random. */
  DifferentialRun(
      List<PlanVariant> variants,
      int planCount,
      int maxDifferenceCount,
      Map<String, String> nodeSettings,
      Consumer<Difference> listener) {
    this.nodeSettings = nodeSettings;
    this.variants = variants;
    this.planCount = Math.min(planCount, variants.size());
    this.maxDifferenceCount = maxDifferenceCount;
    this.listener = listener;
  }

  void checkQueries(
      Fleet fleet,
      GeneratorKind generator,
      List<TestTable> tables,
      long schemaSeed,
      int queryCount,
      int connectionCount) {
    checkQueries(
        fleet,
        schemaSeed * QUERY_SEEDS_PER_SCHEMA,
        queryCount,
        seed -> generator.generateQuery(tables, seed),
        generator == GeneratorKind.SPECIAL_VALUES
            ? DifferentialRun::createOutputSettings
            : DifferentialRun::createSessionSettings,
        switch (generator) {
          case MEMORY, INTERACTIONS, OVERRUNS -> MEMORY_REFERENCE_TIMEOUT;
          default -> REFERENCE_TIMEOUT;
        },
        connectionCount);
  }

  /** Checks the queries of a workload, which cannot be shrunk. */
  void checkQueries(Fleet fleet, List<String> queries, long firstSeed, int connectionCount) {
    checkQueries(
        fleet,
        firstSeed,
        queries.size(),
        seed -> Fragment.of(queries.get((int) (seed - firstSeed))),
        DifferentialRun::createSessionSettings,
        WORKLOAD_REFERENCE_TIMEOUT,
        connectionCount);
  }

  private void checkQueries(
      Fleet fleet,
      long firstSeed,
      int queryCount,
      LongFunction<Fragment> generator,
      Function<Choices, Map<String, String>> settingsGenerator,
      Duration referenceTimeout,
      int connectionCount) {
    var nextIndex = new AtomicInteger();
    Parallel.runForEach(
        IntStream.range(0, connectionCount).boxed().toList(),
        connection -> {
          CrosswindNode node = fleet.getNodes().get(connection % fleet.getNodes().size());
          try (var checker = new QueryChecker(fleet.getReference(), referenceTimeout, node)) {
            for (int index = nextIndex.getAndIncrement();
                index < queryCount && !hasTooManyDifferences();
                index = nextIndex.getAndIncrement()) {
              checkQuery(
                  checker,
                  generator.apply(firstSeed + index),
                  settingsGenerator,
                  firstSeed + index);
            }
          } catch (SQLException failure) {
            throw new TestbedException("cannot close a connection", failure);
          }
        });
  }

  boolean hasTooManyDifferences() {
    return reportedCount.get() >= maxDifferenceCount;
  }

  int getComparedCount() {
    return comparedCount.get();
  }

  int getDifferenceCount() {
    return differenceCount.get();
  }

  String formatSummary() {
    return "%d queries (%d with rows) in %d executions, %d differences; skipped reference errors: %s"
        .formatted(
            comparedCount.get(),
            nonEmptyCount.get(),
            executionCount.get(),
            differenceCount.get(),
            skippedStates);
  }

  private void checkQuery(
      QueryChecker checker,
      Fragment original,
      Function<Choices, Map<String, String>> settingsGenerator,
      long seed) {
    var choices = new Choices(~seed);
    Fragment query =
        choices.drawChance(SIMPLIFIED_PERCENT)
            ? simplifyRandomly(checker, original, choices)
            : original;
    String sql = query.toString();
    Map<String, String> sessionSettings = settingsGenerator.apply(choices);
    QueryOutcome expected = checker.executeOnReference(sql, sessionSettings);
    if (expected instanceof QueryOutcome.Failed failed
        && !QueryChecker.isErrorRequired(sql, failed)) {
      skippedStates.add(failed.sqlState());
      return;
    }
    if (expected instanceof QueryOutcome.Succeeded(Answer answer, _)
        && answer.rows().size() > MAX_ROW_COUNT) {
      skippedStates.add("too many rows");
      return;
    }
    comparedCount.incrementAndGet();
    if (expected instanceof QueryOutcome.Succeeded(Answer answer, _) && !answer.rows().isEmpty()) {
      nonEmptyCount.incrementAndGet();
    }
    for (PlanVariant variant : choices.shuffleItems(variants).subList(0, planCount)) {
      Map<String, String> planSettings = new TreeMap<>(nodeSettings);
      planSettings.putAll(variant.createSettings(choices));
      executionCount.incrementAndGet();
      var stopwatch = Stopwatch.createStarted();
      Optional<Difference> difference =
          checker.findDifference(sql, expected, sessionSettings, planSettings);
      if (stopwatch.elapsed().compareTo(SLOW_EXECUTION) > 0) {
        LOGGER.log(
            System.Logger.Level.WARNING,
            "slow execution: {0} with {1} for {2}",
            stopwatch,
            planSettings,
            sql.replaceAll("\\s+", " "));
      }
      if (difference.isPresent()) {
        differenceCount.incrementAndGet();
        if (isWorthReporting(difference.get())) {
          reportedCount.incrementAndGet();
          listener.accept(
              checker.shrinkDifference(query, difference.get(), sessionSettings, planSettings));
        }
        return;
      }
    }
  }

  /** Yields degenerate queries, such as joins without conditions and scans without columns. */
  private static Fragment simplifyRandomly(
      QueryChecker checker, Fragment original, Choices choices) {
    Fragment query = original;
    for (int remaining = choices.drawInt(2, 10); remaining > 0; remaining--) {
      List<Fragment> candidates = query.listSimplifications();
      if (candidates.isEmpty()) {
        break;
      }
      Fragment candidate = choices.pickItem(candidates);
      if (checker.executeOnReference("EXPLAIN " + candidate, Map.of())
          instanceof QueryOutcome.Succeeded) {
        query = candidate;
      }
    }
    return query;
  }

  /** Errors that differ only in names and numbers probably have one cause. */
  private boolean isWorthReporting(Difference difference) {
    String message =
        difference.description().lines().findFirst().orElse("").replaceAll("\".*?\"|\\d+", "");
    return difference.kind().equals("rows")
        || errorMessages.add(message, 1) < MAX_REPORTS_PER_ERROR;
  }

  private static Map<String, String> createOutputSettings(Choices choices) {
    Map<String, String> settings = createSessionSettings(choices);
    if (choices.drawChance(30)) {
      settings.put(SettingsSession.DATE_STYLE, choices.pickText("SQL, DMY", "German", "Postgres"));
    }
    if (choices.drawChance(20)) {
      settings.put("extra_float_digits", "-12");
    }
    return settings;
  }

  private static Map<String, String> createSessionSettings(Choices choices) {
    Map<String, String> settings = new TreeMap<>();
    settings.put(
        "TimeZone",
        choices.pickText("UTC", "UTC", "America/New_York", "Asia/Kolkata", "America/Vancouver"));
    if (choices.drawChance(4)) {
      settings.put("extra_float_digits", "0");
    }
    if (choices.drawChance(4)) {
      settings.put("IntervalStyle", choices.pickText("iso_8601", "sql_standard"));
      settings.put("bytea_output", "escape");
    }
    return settings;
  }
}
