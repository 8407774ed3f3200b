package io.crosswind.server.scheduling;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the connections of one server instance among a cluster's sessions with it. Each session
 * has a guaranteed share, which is never lent, so no query waits for a connection that only a query
 * of another session can release. The rest is lent by max-min fairness over the demands. Sessions
 * that see the same claims compute the same division. See journal/source-connection-budget.md.
 *
 * @param serverMaxConnections the server's own {@code max_connections}, or twice the connection
 *     limit of the sessions' common role if that is lower
 * @param allowsLending false if queries hold connections between statements, so that a lent one
 *     could not be reclaimed without a deadlock or a lost snapshot
 * @param ownDemandCount how many connections the session could use now
 * @param otherClaims the claims of the cluster's other sessions with the server
 */
public record ConnectionBudget(
    int serverMaxConnections,
    boolean allowsLending,
    Settings settings,
    int ownDemandCount,
    List<Claim> otherClaims) {
  /** One control connection and one worker. */
  public static final int MIN_SESSION_CONNECTION_COUNT = 2;

  /** The limit of each session if {@code max_connections} is not configured. */
  public static final int DEFAULT_SESSION_CONNECTION_COUNT = 20;

  /** See {@link Settings#hasManySessions}. */
  public static final int MANY_SESSION_COUNT = 16;

  /** With a second worker, a long statement does not block all others. */
  private static final int PREFERRED_MIN_CONNECTION_COUNT = 3;

  /** From this budget on, one connection is left for a takeover. */
  private static final int MIN_BUDGET_WITH_SPARE = 8;

  /** From this budget on, sources can have standby gateways. */
  private static final int MIN_BUDGET_WITH_STANDBY = 12;

  /** Half of PostgreSQL's default {@code max_connections}. */
  private static final int DEFAULT_SERVER_BUDGET = 50;

  /** With three workers, a schema import and a long statement do not block all lookups. */
  private static final int MAX_STANDBY_CONNECTION_COUNT = 4;

  /**
   * What the configuration says about a server.
   *
   * @param sessionCount how many sources and replicas have its address. Their shares are kept free
   *     while they are not connected.
   * @param maxConnections the lowest {@code max_connections} among them, or null if none is set
   * @param hasStandbys whether several sources leave room for their standby gateways
   */
  public record Settings(int sessionCount, @Nullable Integer maxConnections, boolean hasStandbys) {
    public Settings(int sessionCount, @Nullable Integer maxConnections) {
      this(sessionCount, maxConnections, false);
    }

    public Settings withStandbys(boolean hasStandbysNow) {
      return new Settings(sessionCount, maxConnections, hasStandbysNow);
    }

    /** Returns the settings of a server that both describe. */
    public Settings merge(Settings other) {
      return new Settings(
          sessionCount + other.sessionCount,
          Stream.concat(Stream.ofNullable(maxConnections), Stream.ofNullable(other.maxConnections))
              .min(Integer::compare)
              .orElse(null));
    }

    /**
     * Returns whether the server has so many sessions that each should open spare connections only
     * for lasting demand, and read the others' claims less often.
     */
    public boolean hasManySessions() {
      return sessionCount > MANY_SESSION_COUNT;
    }

    /** Returns whether a server of PostgreSQL's default size would have standby gateways. */
    public boolean allowsStandby() {
      return computeStandbyCount(
              Objects.requireNonNullElse(maxConnections, DEFAULT_SERVER_BUDGET), sessionCount)
          > 0;
    }

    /** Returns the most that one session could get from a server of any size. */
    public int getMaxSessionConnections() {
      return Objects.requireNonNullElse(maxConnections, DEFAULT_SESSION_CONNECTION_COUNT);
    }
  }

  /**
   * What a session publishes to the others.
   *
   * @param reservedCount the most connections that it has until it publishes a higher number
   * @param demandCount how many it could use; 0 until it has been admitted
   * @param maxConnections see {@link Settings}
   * @param siblingCount what the source's smaller sessions on other nodes have reserved
   */
  public record Claim(
      int reservedCount, int demandCount, @Nullable Integer maxConnections, int siblingCount) {
    public Claim(int reservedCount, int demandCount, @Nullable Integer maxConnections) {
      this(reservedCount, demandCount, maxConnections, 0);
    }

    /** Returns the claim of one source, of which this and {@code other} are two nodes' sessions. */
    public Claim merge(Claim other) {
      Claim larger = reservedCount >= other.reservedCount ? this : other;
      return new Claim(
          larger.reservedCount,
          Math.max(demandCount, other.demandCount),
          larger.maxConnections,
          siblingCount + other.siblingCount + Math.min(reservedCount, other.reservedCount));
    }

    public boolean isAdmitted() {
      return demandCount > 0;
    }
  }

  public ConnectionBudget withOwnState(Settings newSettings, int newDemandCount) {
    return new ConnectionBudget(
        serverMaxConnections, allowsLending, newSettings, newDemandCount, otherClaims);
  }

  /**
   * Returns the limit for all sessions together. A configured limit that cannot connect all sources
   * of the address rises until it does, but not beyond the default.
   */
  public int getTotalCount() {
    Integer configuredCount = findConfiguredCount();
    int defaultCount = Math.max(MIN_SESSION_CONNECTION_COUNT, serverMaxConnections / 2);
    return configuredCount == null
        ? defaultCount
        : Math.max(configuredCount, Math.min(defaultCount, countRequired(settings.sessionCount())));
  }

  /** Returns a warning with the remedy if the budget is above the configured limit. */
  public Optional<String> findLimitWarning() {
    return Optional.ofNullable(findConfiguredCount())
        .filter(configuredCount -> configuredCount < getTotalCount())
        .map(configuredCount ->
            "max_connections applies to the whole server, and %d is too few for its %d sources and replicas; they use %d connections, for one statement at a time each; remove max_connections from all of them, or set it to their total"
                .formatted(configuredCount, settings.sessionCount(), getTotalCount()));
  }

  /** Returns the connections of a standby gateway, or 0 if the budget has no room for one. */
  public int getStandbyCount() {
    return allowsLending
            && getSessionCount() == settings.sessionCount()
            && (getSessionCount() == 1 || settings.hasStandbys())
        ? computeStandbyCount(getTotalCount(), getSessionCount())
        : 0;
  }

  /** Returns the limit for all nodes' sessions with a source that has a standby gateway. */
  public int getSourceLimit() {
    return getSessionCount() == 1
        ? Math.min(getUsableCount(), getSessionLimit() + getStandbyCount())
        : getUnreservedCount() + getStandbyCount();
  }

  /**
   * Returns a gateway's target while other nodes have reserved {@code siblingCount} connections for
   * its source. It leaves room for its standby, or for its predecessor if that has more.
   */
  public int getGatewayTargetCount(int siblingCount) {
    return getSessionCount() > 1 && siblingCount <= getStandbyCount()
        ? getTargetCount()
        : Math.min(getTargetCount(), getSourceLimit() - Math.max(getStandbyCount(), siblingCount));
  }

  public int getMaxSessionCount() {
    return getUsableCount() / MIN_SESSION_CONNECTION_COUNT;
  }

  /** Returns the connections that the session can count on. */
  public int getGuaranteedCount() {
    int equalCount = getUsableCount() / getSessionCount();
    if (equalCount >= getSessionLimit() || !allowsLending) {
      return Math.clamp(equalCount, MIN_SESSION_CONNECTION_COUNT, getSessionLimit());
    }
    return Math.max(
        Math.clamp(equalCount, MIN_SESSION_CONNECTION_COUNT, PREFERRED_MIN_CONNECTION_COUNT),
        3 * getUsableCount() / (4 * getSessionCount()));
  }

  /** Returns the guaranteed connections and those that the session may borrow. */
  public int getTargetCount() {
    int guaranteedCount = getGuaranteedCount();
    int sessionLimit = getSessionLimit();
    int ownExtraCount = Math.min(ownDemandCount, sessionLimit) - guaranteedCount;
    int lendableCount = getUsableCount() - getSessionCount() * guaranteedCount;
    if (!allowsLending || ownExtraCount <= 0 || lendableCount <= 0) {
      return guaranteedCount;
    }
    int[] extraCounts =
        otherClaims.stream()
            .mapToInt(claim -> Math.min(claim.demandCount(), sessionLimit) - guaranteedCount)
            .filter(extraCount -> extraCount > 0)
            .sorted()
            .toArray();
    int borrowerCount = extraCounts.length + 1;
    for (int extraCount : extraCounts) {
      if (extraCount > lendableCount / borrowerCount) {
        break;
      }
      lendableCount -= extraCount;
      borrowerCount--;
    }
    // With more borrowers than connections, getUnreservedCount decides who gets one.
    return guaranteedCount + Math.min(ownExtraCount, Math.max(1, lendableCount / borrowerCount));
  }

  /**
   * Returns the connections that no other session has reserved or is guaranteed. It is negative if
   * they exceed the budget.
   */
  public int getUnreservedCount() {
    int guaranteedCount = getGuaranteedCount();
    return getUsableCount()
        - (getSessionCount() - 1 - otherClaims.size()) * guaranteedCount
        - otherClaims.stream()
            .mapToInt(claim ->
                Math.max(
                    guaranteedCount,
                    claim.reservedCount() + Math.max(0, claim.siblingCount() - getStandbyCount())))
            .sum();
  }

  /** Returns why the budget cannot serve {@code sessionCount} sessions, and the remedy. */
  public String formatShortage(int sessionCount) {
    return "%d sources and replicas share one server, whose budget of %d connections (%s) serves only %d; set max_connections, which applies to the whole server, to at least %d wherever it is set for them%s"
        .formatted(
            sessionCount,
            getTotalCount(),
            Objects.equals(findConfiguredCount(), getTotalCount())
                ? "the lowest max_connections among them"
                : "at most half of the server's max_connections, and the role's connection limit",
            getMaxSessionCount(),
            countRequired(sessionCount),
            findConfiguredCount() == null ? " or for any one, or raise the server's own" : "");
  }

  private int getSessionCount() {
    return Math.max(settings.sessionCount(), otherClaims.size() + 1);
  }

  /** The standby gateways of several sources are set aside, so that no loan can displace one. */
  private int getUsableCount() {
    return getTotalCount()
        - countSpares(getTotalCount())
        - (getSessionCount() == 1 ? 0 : getSessionCount() * getStandbyCount());
  }

  /** All standby gateways together get at most a quarter of the budget. */
  private static int computeStandbyCount(int totalCount, int sessionCount) {
    int count = Math.min(MAX_STANDBY_CONNECTION_COUNT, totalCount / (4 * sessionCount));
    return totalCount >= MIN_BUDGET_WITH_STANDBY && count >= MIN_SESSION_CONNECTION_COUNT
        ? count
        : 0;
  }

  private int getSessionLimit() {
    return findConfiguredCount() != null
        ? getUsableCount()
        : Math.min(getUsableCount(), DEFAULT_SESSION_CONNECTION_COUNT - 1);
  }

  /** A session that is being refused must not lower the budget of the admitted ones. */
  private @Nullable Integer findConfiguredCount() {
    Integer lowestCount = settings.maxConnections();
    for (Claim claim : otherClaims) {
      Integer count = claim.maxConnections();
      if (claim.isAdmitted() && count != null && (lowestCount == null || count < lowestCount)) {
        lowestCount = count;
      }
    }
    return lowestCount;
  }

  private static int countRequired(int sessionCount) {
    int usableCount = sessionCount * MIN_SESSION_CONNECTION_COUNT;
    return usableCount + countSpares(usableCount);
  }

  private static int countSpares(int totalCount) {
    return totalCount >= MIN_BUDGET_WITH_SPARE ? 1 : 0;
  }
}
