package io.crosswind.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.scheduling.ConnectionBudget.Claim;
import io.crosswind.server.scheduling.ConnectionBudget.Settings;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectionBudgetTest {
  @ParameterizedTest
  @CsvSource({
    // server's max_connections, sessions, configured, lending, total, guaranteed, with high demand
    "100,  1,    , true,  50, 19, 19",
    "100,  2,    , true,  50, 19, 19",
    "100,  3,    , true,  50, 12, 19",
    "100, 12,    , true,  50,  3, 16",
    "100, 12,    , false, 50,  4,  4",
    "100, 24,    , true,  50,  2,  3",
    " 20,  1,    , true,  10,  9,  9",
    "100,  1,   2, true,   2,  2,  2",
    "100,  1,  80, true,  80, 79, 79",
    "100,  2,  20, true,  20,  7, 12",
    "100,  3,   4, true,   6,  2,  2",
    "100, 12,   5, true,  25,  2,  2",
  })
  void dividesTheConnections(
      int serverMaxConnections,
      int sessionCount,
      @Nullable Integer maxConnections,
      boolean allowsLending,
      int expectedTotalCount,
      int expectedGuaranteedCount,
      int expectedTargetCount) {
    var budget =
        new ConnectionBudget(
            serverMaxConnections,
            allowsLending,
            new Settings(sessionCount, maxConnections),
            1_000,
            List.of());

    assertThat(budget.getTotalCount()).isEqualTo(expectedTotalCount);
    assertThat(budget.getGuaranteedCount()).isEqualTo(expectedGuaranteedCount);
    assertThat(budget.getTargetCount()).isEqualTo(expectedTargetCount);
    assertThat(budget.getUnreservedCount()).isGreaterThanOrEqualTo(expectedTargetCount);
  }

  @Test
  void raisesAConfiguredLimitToAtMostHalfOfTheServer() {
    var budget = new ConnectionBudget(100, true, new Settings(60, 5), 0, List.of());

    assertThat(budget.getTotalCount()).isEqualTo(50);
  }

  @Test
  void lendsWhatSmallerDemandsLeave() {
    List<Claim> others = List.of(new Claim(3, 5, null), new Claim(3, 100, null));

    // Of the 13 connections to lend, the first session needs 2.
    assertThat(createBudget(others).getTargetCount()).isEqualTo(3 + 5);
  }

  @Test
  void growsOnlyAfterABorrowerHasReturnedConnections() {
    ConnectionBudget budget = createBudget(List.of(new Claim(16, 100, null)));

    assertThat(budget.getTargetCount()).isEqualTo(9);
    assertThat(budget.getUnreservedCount()).isEqualTo(3);
  }

  @Test
  void countsSessionsThatTheConfigurationDoesNotShow() {
    assertThat(createBudget(Collections.nCopies(19, new Claim(2, 2, null))).getGuaranteedCount())
        .isEqualTo(2);
  }

  @Test
  void followsTheLowestLimitOfTheAdmittedSessions() {
    List<Claim> others = List.of(new Claim(2, 2, 70), new Claim(2, 2, 60), new Claim(2, 0, 2));

    assertThat(createBudget(others).getTotalCount()).isEqualTo(60);
  }

  private static ConnectionBudget createBudget(List<Claim> otherClaims) {
    return new ConnectionBudget(100, true, new Settings(12, null), 100, otherClaims);
  }

  @ParameterizedTest
  @CsvSource({
    // sessions, standby connections, guaranteed, with high demand
    "2, 4, 19, 19",
    "3, 4,  9, 19",
    "6, 2,  4, 17",
    "7, 0,  5, 19",
  })
  void setsAQuarterAsideForTheStandbysOfSeveralSources(
      int sessionCount,
      int expectedStandbyCount,
      int expectedGuaranteedCount,
      int expectedTargetCount) {
    var settings = new ConnectionBudget.Settings(sessionCount, null, true);
    var budget = new ConnectionBudget(100, true, settings, 100, List.of());

    assertThat(settings.allowsStandby()).isEqualTo(expectedStandbyCount > 0);
    assertThat(budget.getStandbyCount()).isEqualTo(expectedStandbyCount);
    assertThat(budget.getGuaranteedCount()).isEqualTo(expectedGuaranteedCount);
    assertThat(budget.getGatewayTargetCount(expectedStandbyCount)).isEqualTo(expectedTargetCount);
  }

  @Test
  void successorTakesOnlyWhatItsPredecessorAndTheOtherSourcesLeave() {
    var settings = new ConnectionBudget.Settings(2, 32, true);
    var otherPair =
        new ConnectionBudget.Claim(5, 30, 32).merge(new ConnectionBudget.Claim(10, 30, 32));
    var budget = new ConnectionBudget(100, true, settings, 30, List.of(otherPair));

    assertThat(budget.getGatewayTargetCount(11)).isEqualTo(31 - 15 - 11);
  }
}
