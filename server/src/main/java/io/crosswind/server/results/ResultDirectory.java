package io.crosswind.server.results;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The result files on this node's disk, and their ages on the monotonic clock. */
final class ResultDirectory {
  private static final Pattern NAME_PATTERN = Pattern.compile("[\\w-]+\\.\\d+");
  private static final String TEMPORARY_SUFFIX = ".tmp";

  /** Results leave this much of the disk to the query log. */
  private static final long RESERVED_BYTE_COUNT = 64 << 20;

  private final Path directory;
  private final Map<String, Long> commitNanos = new ConcurrentHashMap<>();

  ResultDirectory(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        String name = file.getFileName().toString();
        if (name.endsWith(TEMPORARY_SUFFIX)) {
          Files.delete(file);
        } else if (NAME_PATTERN.matcher(name).matches()) {
          Duration age =
              Duration.between(Files.getLastModifiedTime(file).toInstant(), Instant.now());
          commitNanos.put(name, System.nanoTime() - Math.max(0, age.toNanos()));
        }
      }
    }
  }

  static String formatName(String queryId, int attempt) {
    return queryId + "." + attempt;
  }

  static QueryException createStorageError(IOException failure) {
    return new QueryException(
        QueryError.of(SqlState.DISK_FULL, "cannot store the result: " + failure.getMessage()),
        failure);
  }

  Path getPath(String name) {
    if (!NAME_PATTERN.matcher(name).matches()) {
      throw new IllegalArgumentException("invalid result name " + name);
    }
    return directory.resolve(name);
  }

  /** {@code writerId} keeps concurrent writers of one result apart. */
  Path getTemporaryPath(String name, long writerId) {
    return directory.resolve(
        getPath(name).getFileName() + "." + Long.toHexString(writerId) + TEMPORARY_SUFFIX);
  }

  void checkWritable() {
    // The trailing element requires a directory.
    if (!Files.isWritable(directory.resolve("."))) {
      throw createStorageError(new IOException(directory + " is not a writable directory"));
    }
  }

  List<String> listNames() {
    return List.copyOf(commitNanos.keySet());
  }

  /** Returns the time since the result was committed; empty if this node does not hold it. */
  Optional<Duration> findAge(String name) {
    return Optional.ofNullable(commitNanos.get(name))
        .map(nanos -> Duration.ofNanos(System.nanoTime() - nanos));
  }

  /**
   * A result of {@code fileByteCount} bytes must leave as many free, so that large results fail
   * while smaller ones still fit.
   */
  void checkFreeSpace(long fileByteCount) throws IOException {
    long minFreeByteCount = RESERVED_BYTE_COUNT + fileByteCount;
    if (directory.toFile().getUsableSpace() < minFreeByteCount) {
      throw new IOException(
          "the data directory has less than %d MiB free".formatted(minFreeByteCount >> 20));
    }
  }

  /** Syncs a temporary file and gives it its final name, durably. */
  void publishFile(FileChannel file, Path temporaryPath, String name, Duration age)
      throws IOException {
    file.force(false);
    Files.move(temporaryPath, getPath(name), StandardCopyOption.ATOMIC_MOVE);
    commitNanos.put(name, System.nanoTime() - age.toNanos());
    try (FileChannel parent = FileChannel.open(directory)) {
      parent.force(true);
    }
  }

  void deleteResult(String name) throws IOException {
    commitNanos.remove(name);
    Files.deleteIfExists(getPath(name));
  }
}
