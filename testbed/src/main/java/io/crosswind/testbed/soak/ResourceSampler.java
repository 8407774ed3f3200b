package io.crosswind.testbed.soak;

import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.PostgresServer;
import io.crosswind.testbed.process.Commands;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Measures each {@link Resource} of a fleet's nodes. */
final class ResourceSampler {
  private static final double BYTES_PER_MB = 1e6;
  private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("(?m)^Total +\\d+ +(\\d+)");

  /** The files of databases and of shared catalogs, which include running stages' input tables. */
  private static final Pattern RELATION_FILE = Pattern.compile(".*/(base/\\d+|global)/[^/]+");

  private ResourceSampler() {}

  /** Forces a full collection in each node, and writes its class histogram to {@code directory}. */
  static Map<Resource, Double> takeSample(Fleet fleet, Path directory)
      throws IOException, SQLException {
    Files.createDirectories(directory);
    var sample = new EnumMap<Resource, Double>(Resource.class);
    for (CrosswindNode node : fleet.getNodes()) {
      measureNode(node, directory.resolve(node.getId() + ".txt"))
          .forEach((resource, value) -> sample.merge(resource, value, Double::sum));
    }
    for (PostgresServer server : fleet.getServers()) {
      sample.merge(Resource.SOURCE_CONNECTIONS, countReaderConnections(server), Double::sum);
    }
    return sample;
  }

  private static Map<Resource, Double> measureNode(CrosswindNode node, Path histogramFile)
      throws IOException {
    long processId = node.getProcessId();
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    String histogram = Commands.runCommand(jcmd, Long.toString(processId), "GC.class_histogram");
    Files.writeString(histogramFile, histogram);
    double postgresKilobytes =
        ProcessHandle.of(processId).stream()
            .flatMap(ProcessHandle::descendants)
            .mapToDouble(process -> readStatusField(process.pid(), "RssAnon"))
            .sum();
    File dataDirectory = node.getDataDirectory().toFile();
    return Map.of(
        Resource.HEAP_AFTER_GC_MB, findNumber(HISTOGRAM_TOTAL, histogram) / BYTES_PER_MB,
        Resource.JVM_RESIDENT_MB, readStatusField(processId, "RssAnon") * 1024 / BYTES_PER_MB,
        Resource.POSTGRES_RESIDENT_MB, postgresKilobytes * 1024 / BYTES_PER_MB,
        Resource.DISK_MB, sumFileBytes(dataDirectory, _ -> true) / BYTES_PER_MB,
        Resource.CATALOG_MB,
            sumFileBytes(dataDirectory, RELATION_FILE.asMatchPredicate()) / BYTES_PER_MB,
        Resource.FILE_DESCRIPTORS, (double) listFiles(new File("/proc/" + processId, "fd")).length,
        Resource.THREADS, readStatusField(processId, "Threads"));
  }

  private static double countReaderConnections(PostgresServer server) throws SQLException {
    try (var connection = server.openAdminConnection();
        var statement =
            connection.prepareStatement(
                "SELECT count(*) FROM pg_stat_activity WHERE usename = ?")) {
      statement.setString(1, PostgresServer.READER_USER);
      try (var resultSet = statement.executeQuery()) {
        resultSet.next();
        return resultSet.getDouble(1);
      }
    }
  }

  /** Returns 0 if the process has exited. */
  private static double readStatusField(long processId, String fieldName) {
    try {
      return findNumber(
          Pattern.compile(fieldName + ":\\s+(\\d+)"),
          Files.readString(Path.of("/proc/" + processId, "status")));
    } catch (IOException _) {
      return 0;
    }
  }

  private static double findNumber(Pattern pattern, String text) throws IOException {
    var matcher = pattern.matcher(text);
    if (!matcher.find()) {
      throw new IOException("no line matches " + pattern);
    }
    return Double.parseDouble(matcher.group(1));
  }

  /** Unlike {@link Files#walk}, tolerates files that are deleted during the traversal. */
  private static long sumFileBytes(File file, Predicate<String> pathFilter) {
    if (!file.isDirectory()) {
      return pathFilter.test(file.getPath()) ? file.length() : 0;
    }
    return Arrays.stream(listFiles(file)).mapToLong(child -> sumFileBytes(child, pathFilter)).sum();
  }

  private static File[] listFiles(File directory) {
    return Objects.requireNonNullElse(directory.listFiles(), new File[0]);
  }
}
