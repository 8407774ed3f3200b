package io.crosswind.server.catalog;

import static io.crosswind.server.postgres.TestPostgres.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.platform.commons.support.ReflectionSupport.invokeMethod;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.MoreFiles;
import com.google.common.reflect.Reflection;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.error.UnreachableSource;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.PinnedTable;
import io.crosswind.server.config.TableConfig;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.exchange.TcpExchange;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.local.process.LocalOptions;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.RestoredCatalog;
import io.crosswind.server.query.SnapshotReport;
import io.crosswind.server.source.FakeMembership;
import io.crosswind.server.source.PartitionProof;
import io.crosswind.server.source.ServerSession;
import io.crosswind.server.source.SourceDriver;
import io.crosswind.server.source.SourceGateway;
import io.crosswind.server.source.SourceIdentity;
import io.crosswind.server.source.postgresql.PostgresDriver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

/** Node n0 is the gateway of sources a and b, and the assertions read the catalog of node n1. */
@Tag("slow")
class CatalogServiceTest {
  private static final TableName ORDERS = new TableName("public", "orders");
  private static final String TABLES =
      "tables: [{name: orders, partition_column: region, partitions: [{source: a, values: [eu]}, {source: b, values: [us, \"o'k\"]}]}]\n";
  private static TestPostgres server;

  @TempDir Path directory;
  private final List<AutoCloseable> resources = new ArrayList<>();

  @BeforeAll
  static void startServer(@TempDir Path serverDirectory) {
    server = new TestPostgres(serverDirectory);
    server.executeScript("postgres", "CREATE DATABASE a");
    server.executeScript("postgres", "CREATE DATABASE b");
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @BeforeEach
  void createTables() {
    String reset = "DROP SCHEMA IF EXISTS public, \"Other\" CASCADE; CREATE SCHEMA public;";
    server.executeScript(
        "a",
        reset
            + """
            CREATE TABLE orders (id int PRIMARY KEY, region text NOT NULL, note varchar(10), extra int);
            CREATE INDEX ON orders (region, note) INCLUDE (extra); CREATE INDEX ON orders (lower(note));
            INSERT INTO orders SELECT n, 'eu', n % 3 FROM generate_series(1, 1000) AS n; ANALYZE orders\
            """);
    server.executeScript(
        "b",
        reset
            + """
            CREATE TABLE orders (note varchar(20), region text, id int) PARTITION BY LIST (region);
            CREATE TABLE orders_rest PARTITION OF orders DEFAULT;
            INSERT INTO orders SELECT 'x', 'us', n FROM generate_series(1, 50) AS n; ANALYZE orders_rest\
            """);
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
    resources.clear();
  }

  @Test
  void marksIndexesThatCannotSearchARange() throws IOException {
    server.executeScript(
        "a",
        """
        CREATE INDEX a ON orders USING hash (id); CREATE INDEX b ON orders (note varchar_pattern_ops);
        CREATE INDEX c ON orders (note COLLATE "POSIX"); CREATE INDEX d ON orders (note DESC)\
        """);

    LogicalTable orders = startNodes(createConfig("b", TABLES)).getCatalog().tables().get(ORDERS);

    assertThat(orders.partitions().getFirst().table().indexes())
        .extracting(SourceTable.Index::isEqualityOnly)
        .containsExactly(true, true, true, false, false, false);
  }

  @Test
  void mergesPartitionsByColumnNameWithStatistics() throws IOException {
    LogicalTable orders = startNodes(createConfig("b", TABLES)).getCatalog().tables().get(ORDERS);
    assertThat(orders.columns())
        .containsExactly(
            new Column("id", ValueType.of("integer"), false),
            new Column("region", ValueType.of("text"), false),
            new Column("note", ValueType.of("character varying"), false));
    assertThat(orders.primaryKey()).isEmpty();
    SourceTable plain = orders.partitions().getFirst().table();
    assertThat(plain.primaryKey()).containsExactly("id");
    assertThat(plain.indexes())
        .containsExactly(
            new SourceTable.Index(List.of("id"), true),
            new SourceTable.Index(List.of("region", "note"), false));
    assertThat(plain.rowCount()).isEqualTo(1000);
    assertThat(plain.isHeap()).isTrue();
    assertThat(plain.columnStatistics().get("id").distinctCount()).isEqualTo(1000);
    assertThat(plain.columnStatistics().get("id").histogramBounds())
        .hasSize(101)
        .startsWith("1")
        .endsWith("1000");
    assertThat(plain.columnStatistics().get("note").mostCommonValues())
        .containsExactly("1", "0", "2");
    SourceTable partitioned = orders.partitions().getLast().table();
    assertThat(partitioned.isHeap()).isFalse();
    assertThat(partitioned.rowCount()).isEqualTo(50);
    assertThat(partitioned.columnStatistics().get("region").mostCommonValues())
        .containsExactly("us");
  }

  @Test
  void restoresAnEditedEntryForAQueryThatSkipsAPartition() throws IOException {
    CatalogService service = startNodes(createConfig("b", TABLES));
    Catalog catalog = service.getCatalog();
    LogicalTable orders = catalog.tables().get(ORDERS);
    var reachableOrders =
        new LogicalTable(
            ORDERS,
            orders.columns(),
            orders.primaryKey(),
            "region",
            orders.partitions().subList(0, 1));
    List<PinnedTable> pinnedTables =
        service.pinTables(
            new AnalyzedQuery(
                "TABLE orders",
                null,
                0,
                List.of(),
                List.of(),
                List.of(),
                Set.of(ORDERS),
                List.of(),
                List.of(),
                catalog.withTables(Map.of(ORDERS, reachableOrders)),
                List.of()));

    service.updateConfig(
        createConfig(
            "b", TABLES.replace("name: orders,", "name: orders, columns: {total: id * 2},")));

    assertThat(service.restoreCatalog(pinnedTables).restoredTables()).containsExactly(ORDERS);

    service.updateConfig(createConfig("b", "tables: [{name: orders, source: b}]\n"));

    assertThatThrownBy(() -> service.restoreCatalog(pinnedTables))
        .hasMessageContaining("its rows may have moved between its partitions");
  }

  @Test
  void restoresDifferentEditedEntriesOfOneSourceConcurrently() throws IOException {
    String entry = "tables: [{name: orders, source: a, columns: {total: id * %d}}]\n";
    CatalogService service = startNodes(createConfig("b", entry.formatted(0)));
    waitUntil(() -> service.getCatalog().tables().containsKey(ORDERS));
    long definitionsHash = PinnedTable.hashDefinitions(service.getCatalog().tables().get(ORDERS));
    List<PinnedTable> pinnedTables = new ArrayList<>();
    for (int factor = 1; factor <= 8; factor++) {
      ClusterConfig earlierConfig = createConfig("b", entry.formatted(factor));
      TableConfig table = earlierConfig.tables().getFirst();
      pinnedTables.add(
          new PinnedTable(table, PinnedTable.hashSources(table, earlierConfig), definitionsHash));
    }

    List<CompletableFuture<RestoredCatalog>> restorations =
        pinnedTables.stream()
            .map(pinned ->
                CompletableFuture.supplyAsync(
                    () -> service.restoreCatalog(List.of(pinned)), Thread::startVirtualThread))
            .toList();

    assertThat(restorations)
        .allSatisfy(each -> assertThat(each.join().restoredTables()).containsExactly(ORDERS));
  }

  @Test
  void privatePostgresAcceptsEveryKindOfTypeAndCollation() throws IOException {
    server.executeScript(
        "a",
        """
        CREATE SCHEMA "Other"; CREATE EXTENSION citext; CREATE TYPE mood AS ENUM ('sad', 'it''s');
        CREATE COLLATION "Other".folded (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        CREATE DOMAIN "Other"."Code" AS varchar(5) COLLATE "C" NOT NULL CHECK (VALUE <> '');
        CREATE TYPE pair AS (m mood[], "C" "Other"."Code"); CREATE TYPE span AS RANGE (subtype = text, collation = "C");
        CREATE TABLE "Other"."Mixed Case" (m mood, p pair[], s span, ms span_multirange, c citext, f text COLLATE "Other".folded, o orders);
        CREATE VIEW "Other".orders AS SELECT id FROM public.orders\
        """);
    server.executeScript("b", "CREATE TYPE mood AS ENUM ('glad'); CREATE TABLE moods (m mood[])");
    Catalog catalog = startNodes(createConfig("b", TABLES)).getCatalog();
    assertThat(catalog.tables().get(new TableName("b", "moods")).columns().getFirst().type().name())
        .isEqualTo("public.\"mood#2\"[]");
    assertThat(catalog.listTableVersions("a", List.of(new TableName("Other", "orders"), ORDERS)))
        .extracting(TableVersion::definitionHash)
        .doesNotContain(0L)
        .doesNotHaveDuplicates();
    try (LocalDatabase database =
        LocalDatabase.start(
            new LocalOptions(directory.resolve("local"), null, 1, 1 << 20, "UTC"))) {
      database.installCatalog(catalog, Map.of());
      for (LogicalTable table : catalog.tables().values()) {
        var query =
            database.analyzeQuery(
                "SELECT * FROM " + SqlText.quoteTableName(table.name()),
                List.of(),
                SessionSettings.createDefault("UTC"),
                "user");
        assertThat(query.columns())
            .extracting(column -> column.type().name())
            .isEqualTo(table.columns().stream().map(column -> column.type().name()).toList());
      }
    }
  }

  @Test
  void refreshSeesChangesAndNamesTheSourceOfAMismatch() throws IOException {
    CatalogService service = startNodes(createConfig("b", TABLES));
    long version = service.getCatalog().schemaVersion();
    server.executeScript("b", "ALTER TABLE orders ADD extra int");
    service.refreshSource("b");
    assertThat(service.getCatalog().tables().get(ORDERS).columns()).hasSize(4);
    assertThat(service.getCatalog().schemaVersion()).isNotEqualTo(version);
    server.executeScript("b", "ALTER TABLE orders ALTER id TYPE text");
    service.refreshSource("b");
    assertThat(service.getCatalog().unavailableTables().get(ORDERS).message())
        .isEqualTo(
            "column \"id\" of table \"orders\" is text at source \"b\" but integer at source \"a\"; convert it with the key columns");
  }

  @Test
  void onlyAReaderLearnsWhyATableIsUnavailable() throws IOException {
    server.executeScript("b", "ALTER TABLE orders ALTER id TYPE text");
    Catalog catalog = startNodes(createConfig("b", TABLES)).getCatalog();
    try (LocalDatabase database =
        LocalDatabase.start(
            new LocalOptions(directory.resolve("local"), null, 1, 1 << 20, "UTC"))) {
      database.installCatalog(catalog, Map.of());
      database.setGrants(user -> _ -> user.equals("ana"));
      SessionSettings settings = SessionSettings.createDefault("UTC");
      assertThatThrownBy(() -> database.analyzeQuery("TABLE orders", List.of(), settings, "ana"))
          .hasMessageContaining("is text at source");
      assertThatThrownBy(() -> database.analyzeQuery("TABLE orders", List.of(), settings, "nog"))
          .hasMessage("permission denied for table public.orders");
    }
  }

  @Test
  void queryThatNamesANewTableRefreshesItsSource() throws IOException {
    CatalogService service = startNodes(createConfig("b", TABLES));
    server.executeScript("b", "CREATE TABLE added (id int)");
    service.refreshMentionedSources("SELECT * FROM B.added");
    waitUntil(() -> service.getCatalog().tables().containsKey(new TableName("b", "added")));
  }

  @Test
  void queryWaitsForTheFirstImportOfItsSources() throws IOException {
    ClusterConfig config = createConfig("b", TABLES);
    CatalogService service = startNode(config, "n1");
    var refresh =
        CompletableFuture.runAsync(
            () -> service.refreshMentionedSources("TABLE orders"), Thread::startVirtualThread);
    assertThat(service.isLoaded()).isFalse();
    startNode(config, "n0");
    refresh.join();
    assertThat(service.getCatalog().tables().get(ORDERS).partitions())
        .allMatch(partition -> partition.table().definitionHash() != 0);
  }

  @Test
  void declaredValuesCountOnlyWhileAConstraintProvesThem() throws IOException {
    server.executeScript("b", "INSERT INTO orders (region) VALUES ('eu')");
    ClusterConfig config = createConfig("b", TABLES);
    CatalogService service = startNodes(config);
    Supplier<List<String>> values =
        () -> {
          service.refreshSource("b");
          return service.getCatalog().tables().get(ORDERS).partitions().getLast().values();
        };
    assertThat(values.get()).isEmpty();
    assertThat(checkSources(config, false))
        .startsWith("error: source \"b\": table \"orders\" has a row with \"region\" = 'eu'");
    server.executeScript("b", "DELETE FROM orders WHERE region = 'eu'");
    String report = checkSources(config, true);
    assertThat(report).contains("ok: table \"orders\"", "omits the columns [extra]");
    String constraint =
        report.lines().filter(line -> line.contains("'us'")).findFirst().orElseThrow();
    server.executeScript("b", constraint.replace(";", " NOT VALID"));
    assertThat(values.get()).isEmpty();
    server.executeScript("b", constraint);
    assertThat(values.get()).containsExactly("us", "o'k");
    server.executeScript("b", "ALTER TABLE orders DROP CONSTRAINT orders_region_check1");
    assertThat(values.get()).isEmpty();
  }

  @Test
  void warnsOfATableThatAPartitionedEntryDoesNotList() throws Exception {
    String entry = "{name: orders, partition_column: region, partitions: [{source: a}]}";
    String warning = "table \"orders\" lacks the rows of table public.orders at source \"b\"";
    ClusterConfig config = createConfig("b", "tables: [%s]\n".formatted(entry));
    var appender = new ListAppender<ILoggingEvent>();
    appender.list = new CopyOnWriteArrayList<>();
    appender.start();
    var logger = (Logger) LoggerFactory.getLogger(CatalogService.class);
    logger.addAppender(appender);
    resources.add(() -> logger.detachAppender(appender));

    startNodes(config);

    waitUntil(() ->
        appender.list.stream().anyMatch(event -> event.getFormattedMessage().contains(warning)));
    assertThat(checkSources(config, true)).contains("warning: " + warning);
    for (String tables :
        List.of(
            TABLES,
            "tables: [{name: orders, source: a}]\n",
            "tables: [%s, {name: other, source: b, table: orders}]\n".formatted(entry))) {
      assertThat(checkSources(createConfig("b", tables), true)).doesNotContain("lacks the rows");
    }
  }

  @Test
  void tableStaysBoundToItsSchemaWhenTheGatewayLosesItsDisk() throws Exception {
    server.executeScript("a", "CREATE SCHEMA \"Other\"; ALTER TABLE orders SET SCHEMA \"Other\"");
    startNodes(createConfig("b", TABLES));
    closeResources();
    server.executeScript("a", "CREATE TABLE public.orders (LIKE \"Other\".orders)");
    MoreFiles.deleteRecursively(directory.resolve("n0-bindings", "schemas"));
    ClusterConfig config = createConfig("b", TABLES);
    CatalogService peer = startNode(config, "n1");
    for (CatalogService service : List.of(startNode(config, "n0"), peer)) {
      waitUntil(
          () -> service.getCatalog().tables().containsKey(new TableName("a", "public.orders")));
      assertThat(service.getCatalog().tables().get(ORDERS).partitions().getFirst().table().name())
          .isEqualTo(new TableName("Other", "orders"));
    }
    server.executeScript("a", "DROP TABLE \"Other\".orders");
    peer.refreshSource("a");
    assertThat(peer.getCatalog().tables().get(ORDERS).partitions().getFirst().table())
        .extracting(SourceTable::name, SourceTable::definitionHash)
        .containsExactly(new TableName("Other", "orders"), 0L);
  }

  @Test
  void tableStaysBoundWhenEveryNodeLosesItsCachedSchemas() throws Exception {
    server.executeScript("a", "CREATE SCHEMA \"Other\"; ALTER TABLE orders SET SCHEMA \"Other\"");
    startNodes(createConfig("b", TABLES));
    closeResources();
    server.executeScript("a", "CREATE TABLE public.orders (LIKE \"Other\".orders)");
    MoreFiles.deleteRecursively(directory.resolve("n0-bindings", "schemas"));
    MoreFiles.deleteRecursively(directory.resolve("n1-bindings", "schemas"));
    LogicalTable orders = startNodes(createConfig("b", TABLES)).getCatalog().tables().get(ORDERS);
    assertThat(orders.partitions().getFirst().table().name().schema()).isEqualTo("Other");
  }

  @Test
  void sourceIsUnreachableOnlyIfItsGatewaySaysSo() throws Exception {
    ClusterConfig config = createConfig("missing", TABLES);
    SourceProbe probe = startNode(config, "n1").getSourceProbe();
    var isReachable =
        CompletableFuture.supplyAsync(() -> probe.isReachable("a"), Thread::startVirtualThread);
    startNode(config, "n0");
    assertThat(isReachable.get()).isTrue();
    assertThat(probe.isReachable("b")).isFalse();
  }

  @Test
  void replicaOfUnknownLagDoesNotMakeItsSourceReachable() throws Exception {
    String url = "'postgresql://reader@127.0.0.1:%d/a'";
    ClusterConfig config =
        TestConfigs.createConfig(
            directory,
            1,
            "sources: [{name: a, region: r0, url: %s, replicas: [{name: r, region: r0, url: %s}]}]\n"
                .formatted(
                    url.formatted(TestConfigs.findFreePort()), url.formatted(server.getPort())));
    assertThat(startNode(config, "n0").getSourceProbe().isReachable("a")).isFalse();
  }

  @Test
  void probeOfASilentServerEndsBeforeItsConnectionAttempt() throws Exception {
    try (var silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      ClusterConfig config =
          TestConfigs.createConfig(
              directory,
              1,
              "sources: [{name: a, region: r0, url: 'postgresql://reader@127.0.0.1:%d/a'}]\n"
                  .formatted(silent.getLocalPort()));
      SourceProbe probe = startNode(config, "n0").getSourceProbe();
      long startNanos = System.nanoTime();
      assertThat(probe.isReachable("a")).isFalse();
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isLessThan(Duration.ofSeconds(8));
    }
  }

  @Test
  void sourceThatIsKnownDownKeepsItsProofWithoutAGateway() throws Exception {
    ClusterConfig config = createConfig("b", TABLES);
    CatalogService service =
        startNode(config, "n1", markDown(createMembership(config, () -> false), () -> true));
    assertThat(checkStaleProof(service, config).get(1, TimeUnit.SECONDS))
        .containsExactly(SnapshotReport.ofProof("a", null));
  }

  @Test
  void sourceThatAnswersPingsKeepsNoProofWhileItHasNoGateway() throws Exception {
    ClusterConfig config = createConfig("b", TABLES);
    var hasGateway = new AtomicBoolean();
    startNode(config, "n0");
    CompletableFuture<List<SnapshotReport>> lastProofs =
        checkStaleProof(startNode(config, "n1", createMembership(config, hasGateway::get)), config);
    Thread.sleep(2_000);
    hasGateway.set(true);
    assertThatThrownBy(lastProofs::join).hasMessageContaining("was altered or dropped");
  }

  /** Returns the last proofs that a query keeps whose proof of source a has the wrong hash. */
  private static CompletableFuture<List<SnapshotReport>> checkStaleProof(
      CatalogService service, ClusterConfig config) {
    return checkStaleProof(service, config, /* allowsLastProof= */ true);
  }

  private static CompletableFuture<List<SnapshotReport>> checkStaleProof(
      CatalogService service, ClusterConfig config, boolean allowsLastProof) {
    PendingProofs pending =
        service
            .getProofChecker()
            .startCheck(
                new ProofReader.SourceProofs(
                    "a",
                    requireNonNull(SourceIdentity.mapIdentities(config).get("a")),
                    List.of(new PartitionProof(new TableVersion(ORDERS, 1), List.of(), 0))));
    return CompletableFuture.supplyAsync(
        () -> pending.awaitResponses((_, _) -> allowsLastProof, new CancellationToken()),
        Thread::startVirtualThread);
  }

  private static void assertChangeIsFound(CompletableFuture<List<SnapshotReport>> lastProofs) {
    assertThatThrownBy(lastProofs::join).hasMessageContaining("was altered or dropped");
  }

  /** Returns {@code membership} with every server known to be down while {@code isDown} is true. */
  private static Membership markDown(Membership membership, BooleanSupplier isDown) {
    return Reflection.newProxy(
        Membership.class,
        (_, method, arguments) ->
            method.getName().equals("isServerUnreachable")
                ? isDown.getAsBoolean()
                : invokeMethod(method, membership, arguments));
  }

  @Test
  void proofOfAReachableSourceIsAwaitedUntilItHasAGateway() throws Exception {
    ClusterConfig config = createConfig("b", TABLES);
    var hasGateway = new AtomicBoolean();
    startNode(config, "n0");
    var lastProofs =
        checkStaleProof(startNode(config, "n1", createMembership(config, hasGateway::get)), config);
    Thread.sleep(7_500);
    hasGateway.set(true);
    assertChangeIsFound(lastProofs);
  }

  @Test
  void proofOfAReachableSourceIsAwaitedWhileNoLeaderCanReplaceItsGateway() throws Exception {
    ClusterConfig config = createConfig("b", TABLES);
    var hasLeader = new AtomicBoolean();
    Membership membership = createMembership(config, hasLeader::get);
    Membership leaderlessMembership =
        Reflection.newProxy(
            Membership.class,
            (_, method, arguments) ->
                method.getName().equals("findLeader") && !hasLeader.get()
                    ? Optional.empty()
                    : method.invoke(membership, arguments));
    startNode(config, "n0");
    var lastProofs = checkStaleProof(startNode(config, "n1", leaderlessMembership), config);
    Thread.sleep(23_000);
    hasLeader.set(true);
    assertChangeIsFound(lastProofs);
  }

  @Test
  void proofIsAwaitedWhileOnlyItsGatewayCannotReachTheSource() throws Exception {
    ClusterConfig config = createConfig("b", TABLES);
    var driver = new PostgresDriver(_ -> null);
    var isLinkCut = new AtomicBoolean(true);
    SourceDriver isolatedDriver =
        Reflection.newProxy(
            SourceDriver.class,
            (_, method, arguments) -> {
              if (isLinkCut.get() && method.getReturnType() == ServerSession.class) {
                throw new QueryException(SqlState.CONNECTION_FAILURE, "no route to host");
              }
              return isLinkCut.get() && method.getName().equals("pingServer")
                  ? false
                  : invokeMethod(method, driver, arguments);
            });
    startNode(config, "n0", new FakeMembership(config, "n0", "n0", 1), isolatedDriver);
    var lastProofs = checkStaleProof(startNode(config, "n1"), config);
    Thread.sleep(4_000);
    isLinkCut.set(false);
    assertChangeIsFound(lastProofs);
  }

  @Test
  void proofIsAwaitedWhileTheSourceRejectsOnlyItsGatewayLogin() throws Exception {
    var isRejected = new AtomicBoolean(true);
    var lastProofs =
        requestProof(
            createRejectedDriver("28000", isRejected::get),
            () -> false,
            /* allowsLastProof= */ true);
    Thread.sleep(4_000);
    isRejected.set(false);
    assertChangeIsFound(lastProofs);
  }

  @Test
  void proofFailsIfTheRejectedGatewayIsNotReplaced() throws Exception {
    var lastProofs =
        requestProof(
            createRejectedDriver("28000", () -> true), () -> false, /* allowsLastProof= */ true);
    assertThatThrownBy(lastProofs::join)
        .hasMessageContaining("source \"a\": the login is rejected");
  }

  @ParameterizedTest
  @ValueSource(strings = {"28000", SqlState.TOO_MANY_CONNECTIONS})
  void sourceThatRejectsEveryNodeKeepsItsLastProof(String sqlState) throws Exception {
    var lastProofs =
        requestProof(
            createRejectedDriver(sqlState, () -> true), () -> true, /* allowsLastProof= */ true);
    assertThat(lastProofs.join()).containsExactly(SnapshotReport.ofProof("a", null));
  }

  @Test
  void sourceThatRejectsEveryNodeFailsTheQuery() throws Exception {
    var lastProofs =
        requestProof(
            createRejectedDriver("28000", () -> true), () -> true, /* allowsLastProof= */ false);
    assertThatThrownBy(lastProofs::join).hasMessageContainingAll("source \"a\"", "keep_last_proof");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hangingLoginsKeepAProofOnlyOnceEveryNodeHasFailed(boolean hasEveryNodeFailed)
      throws Exception {
    var isRejected = new CompletableFuture<Boolean>();
    var isDown = new AtomicBoolean();
    try {
      var lastProofs =
          requestProof(
              createRejectedDriver("08001", isRejected::join),
              isDown::get,
              /* allowsLastProof= */ true);
      // No time makes a query go on without the confirmation.
      Thread.sleep(5_000);
      assertThat(lastProofs).isNotDone();
      if (hasEveryNodeFailed) {
        isDown.set(true);
        assertThat(lastProofs.get(5, TimeUnit.SECONDS))
            .containsExactly(SnapshotReport.ofProof("a", null));
      } else {
        isRejected.complete(false);
        assertChangeIsFound(lastProofs);
      }
    } finally {
      isRejected.complete(true);
    }
  }

  private CompletableFuture<List<SnapshotReport>> requestProof(
      SourceDriver gatewayDriver, BooleanSupplier isDown, boolean allowsLastProof)
      throws IOException {
    ClusterConfig config = createConfig("b", TABLES);
    startNode(config, "n0", new FakeMembership(config, "n0", "n0", 1), gatewayDriver);
    return checkStaleProof(
        startNode(config, "n1", markDown(new FakeMembership(config, "n1", "n0", 1), isDown)),
        config,
        allowsLastProof);
  }

  private static SourceDriver createRejectedDriver(String sqlState, BooleanSupplier isRejected) {
    var driver = new PostgresDriver(_ -> null);
    return Reflection.newProxy(
        SourceDriver.class,
        (_, method, arguments) -> {
          if (!method.getName().equals("pingServer") && isRejected.getAsBoolean()) {
            throw new QueryException(sqlState, "the login is rejected");
          }
          return invokeMethod(method, driver, arguments);
        });
  }

  /** A {@code measuredMillis} of 0 is the gateway's stale estimate after a sudden slowdown. */
  @ParameterizedTest
  @CsvSource({"400, 400", "700, 0", "5000, 0"})
  void slowSourceKeepsNoProof(int roundTripMillis, int measuredMillis) throws Exception {
    server.executeScript("a", "ALTER TABLE orders ADD CHECK (region = 'eu')");
    ClusterConfig config = createConfig("b", TABLES);
    CatalogService service =
        startNode(
            config,
            "n0",
            new FakeMembership(config, "n0", "n0", 1),
            createSlowDriver(roundTripMillis, measuredMillis));
    ProofChecker checker = service.getProofChecker();
    waitUntil(
        () -> checker.mapProofs(service.getCatalog(), Set.of(ORDERS), config).containsKey("a"));
    Catalog catalog = service.getCatalog();
    Supplier<List<SnapshotReport>> check =
        () ->
            checker
                .startCheck(catalog, Set.of(ORDERS), config, Duration.ZERO)
                .awaitResponses((_, _) -> true, new CancellationToken());

    server.executeScript("a", "ALTER TABLE orders DROP CONSTRAINT orders_region_check");
    assertThatThrownBy(check::get).hasMessageContaining("was altered or dropped");
  }

  /** Returns a driver whose reads of hashes take {@code roundTripMillis}, and pings twice that. */
  private static SourceDriver createSlowDriver(int roundTripMillis, int measuredMillis) {
    var driver = new PostgresDriver(_ -> null);
    return Reflection.newProxy(
        SourceDriver.class,
        (_, method, arguments) -> {
          if (method.getName().equals("pingServer")) {
            Thread.sleep(2L * roundTripMillis);
          }
          Object result = invokeMethod(method, driver, arguments);
          return !(result instanceof ServerSession session)
              ? result
              : Reflection.newProxy(
                  ServerSession.class,
                  (_, sessionMethod, sessionArguments) -> {
                    if (sessionMethod.getName().equals("readDefinitionHashes")) {
                      Thread.sleep(roundTripMillis);
                    }
                    return sessionMethod.getName().equals("getRoundTripSeconds")
                        ? measuredMillis / 1e3
                        : invokeMethod(sessionMethod, session, sessionArguments);
                  });
        });
  }

  @Test
  void readsOfASourceDoNotGrowWithTheRateOfChecks() throws Exception {
    server.executeScript("a", "ALTER TABLE orders ADD CHECK (region = 'eu')");
    ClusterConfig config = createConfig("b", TABLES);
    var driver = new PostgresDriver(_ -> null);
    var readCount = new AtomicInteger();
    SourceDriver countingDriver =
        Reflection.newProxy(
            SourceDriver.class,
            (_, method, arguments) -> {
              Object result = invokeMethod(method, driver, arguments);
              return !(result instanceof ServerSession session)
                  ? result
                  : Reflection.newProxy(
                      ServerSession.class,
                      (_, sessionMethod, sessionArguments) -> {
                        if (sessionMethod.getName().equals("readDefinitionHashes")) {
                          readCount.incrementAndGet();
                        }
                        return invokeMethod(sessionMethod, session, sessionArguments);
                      });
            });
    CatalogService service =
        startNode(config, "n0", new FakeMembership(config, "n0", "n0", 1), countingDriver);
    ProofChecker checker = service.getProofChecker();
    waitUntil(
        () -> checker.mapProofs(service.getCatalog(), Set.of(ORDERS), config).containsKey("a"));
    Catalog catalog = service.getCatalog();
    Supplier<PendingProofs> check =
        () -> checker.startCheck(catalog, Set.of(ORDERS), config, Duration.ZERO);

    long startNanos = System.nanoTime();
    List<PendingProofs> checks = new ArrayList<>();
    for (int index = 0; index < 2_000; index++) {
      checks.add(check.get());
      Thread.sleep(1);
    }
    checks.forEach(pending ->
        assertThat(pending.awaitResponses((_, _) -> true, new CancellationToken())).isEmpty());
    // 50 reads a second, and a few that the limiter has saved.
    assertThat(readCount.get()).isBetween(1, 52 + (int) ((System.nanoTime() - startNanos) / 2e7));

    // The catalog is not refreshed, so only the gateway's reads distinguish these changes.
    server.executeScript("a", "ALTER TABLE orders ADD weight int");
    assertThat(check.get().awaitResponses((_, _) -> true, new CancellationToken())).isEmpty();
    server.executeScript("a", "ALTER TABLE orders DROP CONSTRAINT orders_region_check");
    PendingProofs staleCheck =
        checker.startCheck(catalog, Set.of(ORDERS), config, Duration.ofHours(1));
    assertThat(staleCheck.awaitResponses((_, _) -> true, new CancellationToken())).isEmpty();
    assertThat(staleCheck.getAgeNanos()).isPositive();
    assertThatThrownBy(() -> check.get().awaitResponses((_, _) -> true, new CancellationToken()))
        .hasMessageContaining("was altered or dropped");
  }

  @Test
  void proofOfAReachableSourceFailsWithoutAGateway() throws Exception {
    ClusterConfig config = createConfig("b", TABLES);
    assertThatThrownBy(
            checkStaleProof(startNode(config, "n1", createMembership(config, () -> false)), config)
                ::join)
        .hasMessageContaining("source \"a\" has had no gateway");
  }

  @Test
  void proofIsReadAgainAfterConnectionFailures() throws Exception {
    ClusterConfig config = createConfig("b", TABLES);
    var driver = new PostgresDriver(_ -> null);
    var readCount = new AtomicInteger();
    var hasLoginFailed = new AtomicBoolean();
    SourceDriver failingDriver =
        Reflection.newProxy(
            SourceDriver.class,
            (_, method, arguments) -> {
              if (method.getReturnType() != ServerSession.class) {
                return invokeMethod(method, driver, arguments);
              }
              if (readCount.get() == 1 && !hasLoginFailed.getAndSet(true)) {
                throw new QueryException(SqlState.CONNECTION_FAILURE, "connection reset");
              }
              var session = (ServerSession) invokeMethod(method, driver, arguments);
              return Reflection.newProxy(
                  ServerSession.class,
                  (_, sessionMethod, sessionArguments) -> {
                    if (sessionMethod.getName().equals("readDefinitionHashes")
                        && readCount.incrementAndGet() <= 2) {
                      session.close();
                    }
                    return invokeMethod(sessionMethod, session, sessionArguments);
                  });
            });
    CatalogService service =
        startNode(config, "n0", new FakeMembership(config, "n0", "n0", 1), failingDriver);
    waitUntil(service::isLoaded);
    assertChangeIsFound(checkStaleProof(service, config));
  }

  /** Returns the membership of n1, in which n0 is the gateway while {@code hasGateway} is true. */
  private static Membership createMembership(ClusterConfig config, BooleanSupplier hasGateway) {
    var membership = new FakeMembership(config, "n1", "n0", 1);
    return Reflection.newProxy(
        Membership.class,
        (_, method, arguments) ->
            method.getName().equals("findGateway") && !hasGateway.getAsBoolean()
                ? Optional.empty()
                : method.invoke(membership, arguments));
  }

  @Test
  void sourceThatReturnsToTheConfigurationKeepsItsBindings() throws Exception {
    server.executeScript("a", "CREATE SCHEMA \"Other\"; ALTER TABLE orders SET SCHEMA \"Other\"");
    ClusterConfig config = createConfig("b", "");
    startNodes(config);
    closeResources();
    // Without a gateway, the node has only its file.
    CatalogService service = startNode(config, "n1", createMembership(config, () -> false));
    String other =
        "{name: b, region: r0, url: 'postgresql://reader@127.0.0.1:%d/b'}"
            .formatted(server.getPort());
    service.updateConfig(
        TestConfigs.createConfig(directory, 2, "sources: [%s]\n".formatted(other)));
    service.updateConfig(config);
    LogicalTable orders = service.getCatalog().tables().get(new TableName("a", "orders"));
    assertThat(orders.partitions().getFirst().table().name().schema()).isEqualTo("Other");
  }

  @Test
  void keepsTheBindingsOfAVersion1File() throws IOException {
    server.executeScript(
        "a", "CREATE SCHEMA \"Other\"; CREATE TABLE \"Other\".orders (LIKE orders)");
    Files.writeString(
        Files.createDirectories(directory.resolve("n0")).resolve("a.v1.json"),
        "{\"schema\": {\"tables\": [{\"name\": {\"schema\": \"Other\", \"name\": \"orders\"}}]}}");
    LogicalTable orders = startNodes(createConfig("b", TABLES)).getCatalog().tables().get(ORDERS);
    assertThat(orders.partitions().getFirst().table().name().schema()).isEqualTo("Other");
  }

  @Test
  void unreachableSourceAffectsOnlyItsOwnTables() throws IOException {
    ClusterConfig config =
        createConfig("missing", TABLES.replace("]}]\n", "]}, {name: only_b, source: b}]\n"));
    CatalogService service = startNodes(config);
    String message = "source \"b\": database \"missing\" does not exist";
    assertThat(
            service
                .getCatalog()
                .tables()
                .get(ORDERS)
                .partitions()
                .getLast()
                .table()
                .definitionHash())
        .isZero();
    assertThat(
            service
                .getCatalog()
                .unavailableTables()
                .get(new TableName("public", "only_b"))
                .message())
        .isEqualTo(message);
    assertThat(service.findSourceError("a")).isEmpty();
    assertThatThrownBy(() -> service.refreshMentionedSources("TABLE b.orders")).hasMessage(message);
    assertThat(service.addSourceCause(UnreachableSource.createError("b")).message())
        .isEqualTo("source \"b\" has no reachable server: database \"missing\" does not exist");
    assertThat(service.addSourceCause(QueryError.of("08006", "down").withSource("b")).message())
        .isEqualTo("down: database \"missing\" does not exist");
    assertThat(checkSources(config, false)).contains("error: " + message, "ok: source \"a\"");
  }

  @Test
  void mappingThatAnUnreachableSourceCannotDescribeAffectsOnlyItsPartition() throws Exception {
    startNodes(createConfig("b", TABLES));
    closeResources();
    Catalog catalog =
        startNodes(
                createConfig(
                    "missing", TABLES.replace("{source: b,", "{source: b, columns: {id: id + 1},")))
            .getCatalog();
    SourceTable placeholder = catalog.tables().get(ORDERS).partitions().getLast().table();
    assertThat(catalog.listTableVersions("b", List.of(placeholder.name())))
        .extracting(TableVersion::definitionHash)
        .containsExactly(0L);
  }

  @Test
  void mergesAMultirangeWithTheOldCacheOfASourceThatIsDown() throws Exception {
    for (String source : List.of("a", "b")) {
      server.executeScript(
          source,
          "CREATE TYPE timerange AS RANGE (subtype = time); ALTER TABLE orders ADD hours timemultirange");
    }
    startNodes(createConfig("b", TABLES));
    closeResources();
    for (String node : List.of("n0", "n1")) {
      try (var cacheFiles =
          Files.newDirectoryStream(directory.resolve(node + "-bindings", "schemas"), "b.v*.json")) {
        for (Path file : cacheFiles) {
          JsonNode cache = new ObjectMapper().readTree(file.toFile());
          var types = (ArrayNode) cache.at("/schema/types");
          types.removeIf(type -> type.path("kind").asText().equals("RANGE"));
          for (JsonNode type : types) {
            if (type.path("kind").asText().equals("MULTIRANGE")) {
              ((ObjectNode) type).put("kind", "OPAQUE").putArray("members");
            }
          }
          Files.writeString(file, cache.toString());
        }
      }
    }

    assertThat(startNodes(createConfig("missing", TABLES)).getCatalog().unavailableTables())
        .isEmpty();
  }

  @Test
  void restartedNodeKnowsSourcesThatAreDown() throws Exception {
    startNodes(createConfig("b", TABLES));
    closeResources();
    CatalogService service = startNodes(createConfig("missing", TABLES));
    waitUntil(() -> service.findSourceError("b").isPresent());
    assertThat(service.getCatalog().tables()).containsKey(new TableName("b", "orders"));
  }

  private ClusterConfig createConfig(String databaseOfB, String tables) throws IOException {
    String source = "{name: %s, region: r0, url: 'postgresql://reader@127.0.0.1:%d/%s'}";
    return TestConfigs.createConfig(
        directory,
        2,
        "sources: [%s, %s]\n%s"
            .formatted(
                source.formatted("a", server.getPort(), "a"),
                source.formatted("b", server.getPort(), databaseOfB),
                tables));
  }

  private CatalogService startNodes(ClusterConfig config) {
    startNode(config, "n0");
    CatalogService service = startNode(config, "n1");
    waitUntil(() ->
        service.getCatalog().tables().containsKey(new TableName("a", "orders"))
            && (service.getCatalog().tables().containsKey(new TableName("b", "orders"))
                || service.findSourceError("b").isPresent())
            && service.isLoaded());
    return service;
  }

  private CatalogService startNode(ClusterConfig config, String node) {
    return startNode(config, node, new FakeMembership(config, node, "n0", 1));
  }

  private CatalogService startNode(ClusterConfig config, String node, Membership membership) {
    return startNode(config, node, membership, new PostgresDriver(_ -> null));
  }

  private CatalogService startNode(
      ClusterConfig config, String node, Membership membership, SourceDriver driver) {
    var exchange = new TcpExchange(config, node);

    var gateway =
        new SourceGateway(
            config,
            membership,
            exchange,
            driver,
            new SpoolFactory(directory.resolve(node + "-spill"), 1 << 20, 1 << 20),
            directory.resolve(node + "-lag-proofs.json"));
    var service =
        new CatalogService(config, membership, exchange, gateway, directory.resolve(node));
    resources.addAll(List.of(exchange, gateway, service));
    exchange.start();
    service.start();
    return service;
  }

  private static String checkSources(ClusterConfig config, boolean isExpectedValid) {
    var report = new CheckReport();
    new SourceChecker(new PostgresDriver(_ -> null), config, report).checkSources();
    assertThat(report.isValid()).as(report.formatReport()).isEqualTo(isExpectedValid);
    return report.formatReport();
  }
}
