package io.crosswind.testbed.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.crosswind.testbed.benchmark.TemplateProfiler;
import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.PostgresServer;
import io.crosswind.testbed.verification.Verifier;
import io.crosswind.testbed.wan.Link;
import io.crosswind.testbed.wan.LinkConditions;
import io.crosswind.testbed.wan.LinkCounters;
import io.crosswind.testbed.wan.Network;
import io.crosswind.testbed.wan.Site;
import io.crosswind.testbed.workload.Query;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The commands that {@code control} sends to a running fleet. */
@Command(name = "control", subcommands = HelpCommand.class)
final class FleetCommands {
  enum NodeAction {
    STOP,
    KILL,
    DESTROY,
    START,
    PAUSE,
    RESUME
  }

  enum ServerAction {
    STOP,
    CRASH,
    START
  }

  private static final Duration VERIFY_TIMEOUT = Duration.ofSeconds(30);

  private final Deployment deployment;
  private final Fleet fleet;
  private final Network network;
  private final TemplateProfiler profiler;
  private ClusterSpec cluster;
  private boolean isStopRequested;
  @Spec private @Nullable CommandSpec commandSpec;

  FleetCommands(Deployment deployment, ClusterSpec cluster) {
    this.deployment = deployment;
    this.cluster = cluster;
    profiler = new TemplateProfiler(deployment);
    fleet = deployment.fleet();
    network = fleet.getNetwork();
  }

  Fleet getFleet() {
    return fleet;
  }

  boolean isStopRequested() {
    return isStopRequested;
  }

  @Command(name = "status", description = "Prints each node's addresses and CPU time.")
  void printStatus() {
    for (CrosswindNode node : fleet.getNodes()) {
      String state =
          node.isRunning()
              ? "pid %d, %.2f s of CPU".formatted(node.getProcessId(), node.readCpuSeconds())
              : "stopped";
      getOutput()
          .printf(
              "%-10s psql %s  %s  %s%n", node.getId(), node.getSqlUrl(), node.getHttpUri(), state);
    }
    getOutput().println("Configuration: " + fleet.getConfigurationFile());
    getOutput().println("Logs: " + fleet.getLogDirectory());
  }

  @Command(name = "servers", description = "Prints each database's superuser URL and CPU time.")
  void printServers() {
    printServer(fleet.getReference());
    fleet.getServers().forEach(this::printServer);
  }

  private void printServer(PostgresServer server) {
    getOutput()
        .printf(
            "%-22s %-8s %8.2f s  %s%n",
            server.getName(),
            server.getSite().region(),
            server.readCpuSeconds(),
            server.getAdminUrl());
  }

  @Command(name = "links", description = "Prints each directed link's conditions and counters.")
  void printLinks() {
    getOutput().println("from     to        rtt_ms loss_%  mbit_s        bytes  dropped");
    for (LinkCounters counters : network.readCounters()) {
      LinkConditions conditions = network.getTopology().getConditions(counters.link());
      getOutput()
          .printf(
              "%-8s %-8s %7.1f %6.2f %7.1f %12d %8d%n",
              counters.link().fromRegion(),
              counters.link().toRegion(),
              conditions.rttMillis(),
              conditions.lossPercent(),
              conditions.megabitsPerSecond(),
              counters.deliveredBytes(),
              counters.droppedPackets());
    }
  }

  @Command(name = "restart", description = "Starts a new cluster from the current build.")
  void restartCluster(@Mixin ClusterOptions options) throws JsonProcessingException {
    cluster = options.applyTo(cluster);
    fleet.startCluster(cluster);
    printStatus();
  }

  @Command(name = "link", description = "Changes both directions between two regions.")
  void changeLink(
      @Parameters(paramLabel = "REGION") String firstRegion,
      @Parameters(paramLabel = "REGION") String secondRegion,
      @Option(names = "--rtt-ms") @Nullable Double rttMillis,
      @Option(names = "--jitter-ms") @Nullable Double jitterMillis,
      @Option(names = "--loss-percent") @Nullable Double lossPercent,
      @Option(names = "--mbit-s") @Nullable Double megabitsPerSecond) {
    LinkConditions current =
        network.getTopology().getConditions(new Link(firstRegion, secondRegion));
    network.setLink(
        firstRegion,
        secondRegion,
        new LinkConditions(
            requireNonNullElse(rttMillis, current.rttMillis()),
            requireNonNullElse(jitterMillis, current.jitterMillis()),
            requireNonNullElse(lossPercent, current.lossPercent()),
            requireNonNullElse(megabitsPerSecond, current.megabitsPerSecond())));
  }

  @Command(name = "partition", description = "Isolates regions or nodes from all other sites.")
  void isolateSites(
      @Parameters(paramLabel = "REGION_OR_NODE", arity = "1..*") List<String> names,
      @Option(names = "--one-way", description = "Drop only what they send.") boolean isOneWay) {
    List<Site> isolated = names.stream().flatMap(name -> findSites(name).stream()).toList();
    List<Site> others = network.getSites().stream().filter(s -> !isolated.contains(s)).toList();
    network.blockTraffic(isolated, others);
    if (!isOneWay) {
      network.blockTraffic(others, isolated);
    }
  }

  private List<Site> findSites(String name) {
    List<Site> regionSites = network.getSitesInRegion(name);
    return regionSites.isEmpty() ? List.of(fleet.getNode(name).getSite()) : regionSites;
  }

  @Command(name = "heal", description = "Ends all partitions.")
  void healPartitions() {
    network.healPartitions();
  }

  @Command(name = "slowdown", description = "Slows a server by a factor; 1 restores it.")
  void setSlowdown(
      @Parameters(paramLabel = "SERVER") String serverName,
      @Parameters(paramLabel = "FACTOR") double factor) {
    fleet.getServer(serverName).setSlowdown(factor);
  }

  @Command(name = "node", description = "stop, kill, destroy, start, pause or resume a node.")
  void changeNode(
      @Parameters(paramLabel = "ACTION") NodeAction action,
      @Parameters(paramLabel = "NODE") String nodeId) {
    CrosswindNode node = fleet.getNode(nodeId);
    switch (action) {
      case STOP -> node.stop();
      case KILL -> node.kill();
      case DESTROY -> node.destroy();
      case START -> node.start();
      case PAUSE -> node.pause();
      case RESUME -> node.resume();
    }
  }

  @Command(name = "server", description = "stop, crash or start a database server.")
  void changeServer(
      @Parameters(paramLabel = "ACTION") ServerAction action,
      @Parameters(paramLabel = "SERVER") String serverName) {
    PostgresServer server = fleet.getServer(serverName);
    switch (action) {
      case STOP -> server.stop();
      case CRASH -> server.crash();
      case START -> server.start();
    }
  }

  @Command(name = "sql", description = "Prints one query of each matching template.")
  void printQueries(
      @Parameters(paramLabel = "REGEX", defaultValue = ".*") Pattern templatePattern,
      @Option(names = "--seed") long seed) {
    for (Query query : createQueries(templatePattern, seed)) {
      getOutput().printf("%s; -- %s%n", query.sql(), query.templateName());
    }
  }

  @Command(name = "verify", description = "Compares matching templates with the reference.")
  int verifyQueries(
      @Parameters(paramLabel = "REGEX", defaultValue = ".*") Pattern templatePattern,
      @Option(names = "--seed") long seed)
      throws SQLException {
    List<Query> queries = createQueries(templatePattern, seed);
    List<Verifier.Difference> differences =
        Verifier.findDifferences(fleet, queries, List.of(Verifier.ClientKind.JDBC), VERIFY_TIMEOUT);
    for (Verifier.Difference difference : differences) {
      getOutput().println(difference.query().templateName() + ": " + difference.description());
    }
    getOutput().printf("%d of %d queries differ%n", differences.size(), queries.size());
    return differences.isEmpty() ? 0 : 1;
  }

  @Command(
      name = "profile",
      description = "Prints the time, work and correctness of each matching template.")
  int profileQueries(
      @Parameters(paramLabel = "REGEX", defaultValue = ".*") Pattern templatePattern,
      @Option(names = "--seed", split = ",", defaultValue = "0") List<Long> seeds,
      @Option(names = "--timeout-s", defaultValue = "20") int timeoutSeconds,
      @Option(
              names = "--explain",
              defaultValue = "Infinity",
              paramLabel = "SLOWDOWN",
              description =
                  "Print the SQL and EXPLAIN ANALYZE of queries with at least this slowdown.")
          double explainSlowdown)
      throws SQLException {
    List<Query> queries =
        seeds.stream().flatMap(seed -> createQueries(templatePattern, seed).stream()).toList();
    return profiler.profileQueries(
            queries, Duration.ofSeconds(timeoutSeconds), explainSlowdown, getOutput())
        ? 0
        : 1;
  }

  private List<Query> createQueries(Pattern templatePattern, long seed) {
    List<Query> queries =
        deployment.workload().createOneQueryPerTemplate(seed).stream()
            .filter(query -> templatePattern.matcher(query.templateName()).matches())
            .toList();
    checkArgument(!queries.isEmpty(), "no template matches %s", templatePattern);
    return queries;
  }

  @Command(name = "down", description = "Stops the fleet and deletes its data.")
  void requestStop() {
    isStopRequested = true;
  }

  private PrintWriter getOutput() {
    return requireNonNull(commandSpec).commandLine().getOut();
  }
}
