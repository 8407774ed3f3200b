package io.crosswind.testbed.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.FleetSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Shows on one real PostgreSQL that the checker accepts right answers and rejects wrong ones. */
class QueryHistoryTest {
  private static final VersionedTable ACCOUNTS = new VersionedTable("bank", "accounts", 10_000);
  private static final VersionedTable OWNERS = new VersionedTable("registry", "owners", 10_000);
  private static final QueryGenerator GENERATOR = new QueryGenerator(List.of(ACCOUNTS), OWNERS);
  private static final CheckedQuery EXPORT = GENERATOR.createOneQueryPerKind().getFirst();
  private static final TableWriter WRITER = new TableWriter(ACCOUNTS);

  private static Fleet fleet;
  private static Connection connection;
  private EventLog log;

  @BeforeAll
  static void loadTables() throws SQLException {
    fleet = Fleet.start(FleetSpec.builder(List.of()).build());
    fleet.getReference().executeSql(ACCOUNTS.buildCreateSql() + ";" + OWNERS.buildCreateSql());
    connection = fleet.getReference().openAdminConnection();
    for (int count = 0; count < 50; count++) {
      WRITER.execute(connection);
      new TableWriter(OWNERS).execute(connection);
    }
  }

  @AfterAll
  static void stopFleet() throws SQLException {
    connection.close();
    fleet.close();
  }

  @BeforeEach
  void openLog(@TempDir Path directory) throws IOException {
    log = new EventLog(directory.resolve("events.jsonl"));
  }

  @AfterEach
  void closeLog() {
    log.close();
  }

  @Test
  void acceptsPostgresAnswerToEveryKindOfQuery() throws SQLException {
    for (CheckedQuery query : GENERATOR.createOneQueryPerKind()) {
      QueryHistory history = createHistory(query);
      history.observeRows("node", readRows(query.sql()));
      assertThat(history.getAnswerVersions()).containsEntry(ACCOUNTS, WRITER.getCommittedVersion());
    }
    assertThat(log.getViolations()).isEmpty();
  }

  @Test
  void rejectsRowsFromTwoSnapshots() throws SQLException {
    List<String> rows = readRows(EXPORT.sql() + " AND id < 5000");
    WRITER.execute(connection);
    rows.addAll(readRows(EXPORT.sql() + " AND id >= 5000"));

    createHistory(EXPORT).observeRows("node", rows);

    assertThat(log.getViolations()).containsExactly(Promise.EXACT_ROWS);
  }

  @Test
  void rejectsADuplicatedRowAndAMissingRow() throws SQLException {
    createHistory(EXPORT).observeRows("node", readRows(EXPORT.sql() + " AND id <> 7"));
    List<String> rows = readRows(EXPORT.sql());
    rows.add(rows.getFirst());
    createHistory(EXPORT).observeRows("node", rows);

    assertThat(log.getViolations()).containsExactly(Promise.EXACT_ROWS, Promise.EXACT_ROWS);
  }

  @Test
  void rejectsASecondOutcomeAndASecondId() {
    QueryHistory history = createHistory(EXPORT);
    history.observeReport("first", createReport(2, "1:1:"));
    history.observeReport("second", createReport(2, "1:1:"));
    assertThat(log.getViolations()).isEmpty();

    history.observeReport("third", createReport(1, "1:1:"));
    history.observeAcknowledgement("third", "other", 5);

    assertThat(log.getViolations())
        .containsExactly(Promise.SINGLE_OUTCOME, Promise.IDEMPOTENT_SUBMISSION);
  }

  @Test
  void rejectsACompleteAnswerWithAFailedId() throws SQLException {
    QueryHistory history = createHistory(EXPORT);
    history.observeRows("node", readRows(EXPORT.sql()));
    history.observeReport("node", createFailedReport("08006"));
    assertThat(log.getViolations()).containsExactly(Promise.SINGLE_OUTCOME);
  }

  @Test
  void acceptsUnknownOnlyForASqlQueryWhoseCoordinatorHasFailedMeanwhile() throws SQLException {
    var timeline = new FaultTimeline();
    timeline
        .beginFault(Fault.KILL_NODE, "recovered", TargetRole.ANY, Set.of("recovered"))
        .markEnded();
    timeline.beginFault(Fault.KILL_NODE, "killed", TargetRole.ANY, Set.of("killed"));
    QueryHistory answered = createUnknownHistory(QueryHistory.Protocol.WIRE, "killed", "40003");
    answered.observeRows("killed", readRows(EXPORT.sql()));
    answered.checkUnknownOutcome(timeline);
    assertThat(log.getViolations()).isEmpty();

    List<QueryHistory> rejected =
        List.of(
            createUnknownHistory(QueryHistory.Protocol.HTTP, "killed", "40003"),
            createUnknownHistory(QueryHistory.Protocol.WIRE, "killed", "08006"),
            createUnknownHistory(QueryHistory.Protocol.WIRE, "recovered", "40003"),
            createUnknownHistory(QueryHistory.Protocol.WIRE, "killed later", "40003"));
    timeline.beginFault(Fault.KILL_NODE, "killed later", TargetRole.ANY, Set.of("killed later"));
    rejected.forEach(history -> history.checkUnknownOutcome(timeline));
    assertThat(log.getViolations()).hasSize(4).containsOnly(Promise.KNOWN_OUTCOME);
  }

  @Test
  void rejectsChangedStatisticsAndASuccessAfterAnErrorUnlessTheCoordinatorFailed() {
    var timeline = new FaultTimeline();
    timeline.beginFault(Fault.KILL_NODE, "killed", TargetRole.ANY, Set.of("killed"));
    createSucceededHistory("killed", "57014", 2).checkAgreement(timeline);
    createSucceededHistory("healthy", "40003", 1).checkAgreement(timeline);
    assertThat(log.getViolations()).isEmpty();

    createSucceededHistory("healthy", "57014", 1).checkAgreement(timeline);
    createSucceededHistory("healthy", "40003", 2).checkAgreement(timeline);
    assertThat(log.getViolations()).containsExactly(Promise.SINGLE_OUTCOME, Promise.SINGLE_OUTCOME);
  }

  @Test
  void rejectsACancellationWithoutARequest() {
    ObjectNode report = createFailedReport("57014").put("state", "cancelled");
    QueryHistory requested = createHistory(EXPORT);
    requested.cancellationDelayMillis = 1;
    requested.observeReport("node", report);
    assertThat(log.getViolations()).isEmpty();
    createHistory(EXPORT).observeReport("node", report);
    assertThat(log.getViolations()).containsExactly(Promise.TIMELY_INTERRUPTION);
  }

  @Test
  void rejectsAnEarlyTimeoutAndALateSuccess() {
    ObjectNode timeoutReport = createFailedReport("57014");
    timeoutReport
        .withObject("error")
        .put("message", "canceling statement due to statement timeout");
    QueryHistory early = createHistory(EXPORT);
    early.timeoutMillis = 3_600_000;
    early.observeReport("node", timeoutReport);
    for (int actualMillis : List.of(90, 5_000)) {
      QueryHistory history = createHistory(EXPORT);
      history.timeoutMillis = 100;
      history.observeReport("node", createReport(1, "1:1:").put("actual_ms", actualMillis));
      history.checkAgreement(new FaultTimeline());
    }
    assertThat(log.getViolations())
        .containsExactly(Promise.TIMELY_INTERRUPTION, Promise.TIMELY_INTERRUPTION);
  }

  @Test
  void rejectsAListWithAnotherFinalState() {
    QueryHistory history = createHistory(EXPORT);
    history.observeReport("node", createReport(1, "1:1:"));
    history.observeListedState("node", "succeeded");
    assertThat(log.getViolations()).isEmpty();
    history.observeListedState("node", "failed");
    assertThat(log.getViolations()).containsExactly(Promise.SINGLE_OUTCOME);
  }

  @Test
  void rejectsAStaleView() {
    var register = new ViewRegister(log);
    register.checkValue("node", 3, 3);
    assertThat(log.getViolations()).isEmpty();
    register.checkValue("node", 2, 3);
    assertThat(log.getViolations()).containsExactly(Promise.CURRENT_VIEW);
  }

  @Test
  void rejectsAnErrorThatNoFaultCauses() {
    createHistory(EXPORT).observeReport("node", createFailedReport("08006"));
    assertThat(log.getViolations()).isEmpty();
    createHistory(EXPORT).observeReport("node", createFailedReport("XX000"));
    assertThat(log.getViolations()).containsExactly(Promise.EXPLICIT_ERROR);
  }

  @Test
  void rejectsStaleRowsAndASnapshotThatSawAnotherState() throws SQLException {
    var checker = new SnapshotChecker(Map.of(ACCOUNTS, WRITER), Set.of());
    String snapshot = readRows("SELECT pg_current_snapshot()").getFirst();
    List<String> rows = readRows(EXPORT.sql());
    checker.checkSnapshots(createAnsweredHistory(rows, snapshot));
    assertThat(log.getViolations()).isEmpty();

    WRITER.execute(connection);
    checker.checkSnapshots(createAnsweredHistory(rows, snapshot));
    checker.checkSnapshots(createAnsweredHistory(readRows(EXPORT.sql()), snapshot));

    assertThat(log.getViolations())
        .containsExactly(Promise.FRESH_SNAPSHOT, Promise.REPORTED_SNAPSHOT);
  }

  @Test
  void rejectsStaleRowsOfAnUnknownQuery() throws SQLException {
    var checker = new SnapshotChecker(Map.of(ACCOUNTS, WRITER), Set.of());
    List<String> staleRows = readRows(EXPORT.sql());
    WRITER.execute(connection);
    for (List<String> rows : List.of(readRows(EXPORT.sql()), staleRows)) {
      QueryHistory history = createHistory(EXPORT);
      history.observeReport("node", createFailedReport("40003").put("state", "unknown"));
      history.observeRows("node", rows);
      checker.checkSnapshots(history);
    }
    assertThat(log.getViolations()).containsExactly(Promise.FRESH_SNAPSHOT);
  }

  private QueryHistory createAnsweredHistory(List<String> rows, String snapshot) {
    QueryHistory history = createHistory(EXPORT);
    history.observeReport("node", createReport(1, snapshot));
    history.observeRows("node", rows);
    return history;
  }

  private QueryHistory createHistory(CheckedQuery query) {
    var versions = Map.of(ACCOUNTS, WRITER.getCommittedVersion());
    var history = new QueryHistory("query", QueryHistory.Protocol.HTTP, query, versions, log);
    history.observeAcknowledgement("node", "id", 5);
    return history;
  }

  private QueryHistory createUnknownHistory(
      QueryHistory.Protocol protocol, String coordinator, String sqlState) {
    var history = new QueryHistory("query", protocol, EXPORT, Map.of(), log);
    history.firstNodeId = coordinator;
    history.observeReport("node", createFailedReport(sqlState).put("state", "unknown"));
    return history;
  }

  private QueryHistory createSucceededHistory(
      String coordinator, String clientSqlState, int secondSourceMillis) {
    QueryHistory history = createHistory(EXPORT);
    history.observeError(clientSqlState);
    for (int sourceMillis : List.of(1, secondSourceMillis)) {
      history.observeReport(
          "node", createReport(1, "1:1:").put("node", coordinator).put("source_ms", sourceMillis));
    }
    return history;
  }

  private static ObjectNode createFailedReport(String sqlState) {
    ObjectNode report = createReport(1, "1:1:").put("state", "failed");
    report.putObject("error").put("sqlstate", sqlState).put("message", "failure");
    return report;
  }

  private static ObjectNode createReport(int attempt, String snapshot) {
    ObjectNode report = JsonNodeFactory.instance.objectNode();
    report.put("state", "succeeded").put("attempt", attempt).put("row_count", ACCOUNTS.rowCount());
    report.put("estimated_ms", 5).put("actual_ms", 6);
    ObjectNode entry = report.putArray("snapshots").addObject();
    entry.put("source", "bank").put("server", "bank").put("snapshot", snapshot);
    return report;
  }

  private static List<String> readRows(String sql) throws SQLException {
    try (var statement = connection.createStatement();
        ResultSet resultSet = statement.executeQuery(sql)) {
      return new ArrayList<>(WireObserver.readRows(resultSet));
    }
  }
}
