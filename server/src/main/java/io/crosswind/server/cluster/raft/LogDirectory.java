package io.crosswind.server.cluster.raft;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of one voter: Ratis's storage, the log's ID and the mark of an incomplete copy. The
 * ID's file has one line up to 0.4.0, and since then more for the {@link LogOrigin}.
 */
final class LogDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogDirectory.class);
  private static final Pattern FILE_NAME =
      Pattern.compile(
          "log_inprogress_(?<open>\\d+)|(?:log_(?<start>\\d+)-|snapshot\\.\\d+_)(?<end>\\d+)");

  private final Path root;
  private final Path groupDirectory;
  private final Path logIdFile;
  private final Path incompleteFile;
  private final RestoreDetector restoreDetector;
  private volatile long logId;
  private volatile @Nullable LogOrigin origin;
  private volatile boolean isIncomplete;
  private volatile boolean hasEntries;
  private volatile boolean hasSeenFirstElection;
  private volatile boolean isReplacementDue;
  private @Nullable StoredLog inspectedLog;

  LogDirectory(Path root, UUID groupId, String nodeId) {
    this.root = root;
    restoreDetector = new RestoreDetector(root, nodeId);
    groupDirectory = root.resolve(groupId.toString());
    logIdFile = root.resolve("log-id");
    incompleteFile = root.resolve("incomplete");
    hasEntries = hasStoredEntries();
    isIncomplete = Files.exists(incompleteFile);
  }

  Path getRoot() {
    return root;
  }

  boolean hasStorage() {
    return (hasEntries && Files.exists(groupDirectory))
        || Files.exists(groupDirectory.resolve("current", "raft-meta"));
  }

  boolean hasEntries() {
    return hasEntries;
  }

  void recordEntries() {
    hasEntries = true;
  }

  /** See {@link LogPosition#logId}. */
  long getLogId() {
    return logId;
  }

  @Nullable LogOrigin getOrigin() {
    return origin;
  }

  LogPosition createPosition(@Nullable TermIndex entry, VoterHistory history) {
    return LogPosition.of(logId, origin, entry, history);
  }

  /** Returns whether this copy may lack entries that the node has acknowledged. */
  boolean isIncomplete() {
    return isIncomplete;
  }

  /** Verifies the files of a stopped voter. Throws if they are damaged. */
  synchronized StoredLog inspectLog() throws IOException {
    if (inspectedLog == null) {
      List<Long> numbers = Files.exists(logIdFile) ? readNumbers(logIdFile) : List.of();
      logId = numbers.isEmpty() ? 0 : numbers.getFirst();
      StoredLog log = StoredLog.readDirectory(groupDirectory);
      origin =
          numbers.size() == 1
              ? new LogOrigin(
                  logId, log.lastEntry() == null ? 0 : log.lastEntry().getTerm(), log.writers())
              : parseOrigin(numbers);
      if (log.hasUnreadableTail()) {
        LOGGER.warn(
            "the query log is unreadable after entry {}; this node abstains from elections until it has caught up",
            log.lastEntry());
        // Ratis truncates the segment when it starts, which removes the evidence.
        setIncomplete(true);
      }
      inspectedLog = log;
    }
    return inspectedLog;
  }

  /** Returns whether a crash has left a received snapshot without the voters that follow it. */
  boolean hasInterruptedCopy() throws IOException {
    return isIncomplete
        && Files.notExists(groupDirectory.resolve("current", "raft-meta.conf"))
        && Files.exists(groupDirectory.resolve("sm"))
        && MoreFiles.listFiles(groupDirectory.resolve("sm")).stream()
            .anyMatch(file -> file.getFileName().toString().startsWith("snapshot."));
  }

  /** Must be called before Ratis changes the files. */
  synchronized void discardInspection() {
    inspectedLog = null;
  }

  /**
   * Marks this copy as incomplete if it was restored from a backup. Precedes the server's start.
   */
  synchronized void checkForRestore() throws IOException {
    if (restoreDetector.isRestored()) {
      LOGGER.warn(
          "{} was restored or copied; this node abstains from elections until it has caught up, or every voter is up",
          root);
      setIncomplete(true);
    }
    Files.createDirectories(root);
    restoreDetector.writeMarker();
  }

  synchronized void renewRestoreMarker() {
    restoreDetector.renewMarker();
  }

  synchronized void setIncomplete(boolean shouldMark) throws IOException {
    if (shouldMark) {
      writeFile(incompleteFile, "This copy of the query log may lack acknowledged entries.\n");
    } else if (Files.deleteIfExists(incompleteFile)) {
      SnapshotFiles.syncPath(root);
    }
    isIncomplete = shouldMark;
  }

  /** Returns whether this copy can belong to the log with {@code otherLogId}. */
  boolean canBelongTo(long otherLogId, @Nullable LogOrigin otherOrigin) {
    LogOrigin ownOrigin = origin;
    return otherLogId == logId
        || (logId == 0 && (otherLogId < 0 || !hasEntries))
        || (isUpgradeDue()
            && ownOrigin != null
            && otherOrigin != null
            && otherOrigin.containsCopy(ownOrigin));
  }

  /** Records that this copy was compared with a candidate's before their log had an ID. */
  void recordFirstElection() {
    hasSeenFirstElection = true;
  }

  /** Returns whether a leader exists whose log this copy cannot be shown to belong to. */
  boolean isReplacementDue() {
    return isReplacementDue && logId == 0;
  }

  /** Stores {@code newLogId} if this copy needs an ID. Throws if it may belong to another log. */
  void joinLog(long newLogId, @Nullable LogOrigin newOrigin) throws IOException {
    if (newLogId == 0
        || !canBelongTo(newLogId, newOrigin)
        || (isUpgradeDue() && newLogId == logId)) {
      throw new IOException("this node has the log %d, not %d".formatted(logId, newLogId));
    }
    if (needsLogId()) {
      if (logId == 0 && hasEntries && !hasSeenFirstElection) {
        // Raft would keep the entries of a backup from before a reset if their terms match.
        isReplacementDue = true;
        throw new IOException("this node's entries may not belong to the log " + newLogId);
      }
      storeLogId(newLogId, newOrigin);
      joinLog(newLogId, newOrigin);
    }
  }

  /** Called on the log's leader. Has no effect if this release has given the log an ID. */
  void assignLogId(long newLogId) throws IOException {
    if (needsLogId()) {
      storeLogId(newLogId, origin);
    }
  }

  /** Returns a value that changes if the files of a running voter are deleted or replaced. */
  Optional<Object> findStorageKey() {
    try {
      return Files.exists(groupDirectory.resolve("current", "raft-meta"))
              && (logId == 0 || Files.exists(logIdFile))
          ? Optional.of(
              Files.readAttributes(groupDirectory.resolve("in_use.lock"), BasicFileAttributes.class)
                  .fileKey())
          : Optional.empty();
    } catch (IOException missing) {
      return Optional.empty();
    }
  }

  /**
   * Returns whether the files' names show a snapshot or segment for each entry up to {@code index}.
   */
  boolean hasFilesUpTo(long index) throws IOException {
    RangeSet<Long> indexes = TreeRangeSet.create();
    // A purge follows its snapshot, so the segments are listed first.
    for (String directory : List.of("current", "sm")) {
      for (Path file : MoreFiles.listFiles(groupDirectory.resolve(directory))) {
        Matcher name = FILE_NAME.matcher(file.getFileName().toString());
        if (name.matches()) {
          String start = name.group("open") != null ? name.group("open") : name.group("start");
          indexes.add(
              Range.closedOpen(
                  start == null ? 0 : Long.parseLong(start),
                  name.group("end") == null
                      ? Long.MAX_VALUE
                      : Long.parseLong(name.group("end")) + 1));
        }
      }
    }
    return index < 0 || indexes.encloses(Range.closed(0L, index));
  }

  private boolean needsLogId() {
    return logId == 0 || isUpgradeDue();
  }

  private boolean isUpgradeDue() {
    LogOrigin ownOrigin = origin;
    return ownOrigin != null && ownOrigin.logId() == logId;
  }

  private static @Nullable LogOrigin parseOrigin(List<Long> numbers) {
    if (numbers.isEmpty() || numbers.get(1) == 0) {
      return null;
    }
    return new LogOrigin(
        numbers.get(1),
        numbers.get(2),
        Lists.partition(numbers.subList(3, numbers.size()), 2).stream()
            .map(pair -> new LogOrigin.Writer(pair.getFirst(), pair.getLast()))
            .toList());
  }

  private synchronized void storeLogId(long newLogId, @Nullable LogOrigin newOrigin)
      throws IOException {
    if (needsLogId()) {
      LogOrigin stored = Objects.requireNonNullElse(newOrigin, new LogOrigin(0, 0, List.of()));
      List<Long> numbers = new ArrayList<>(List.of(newLogId, stored.logId(), stored.term()));
      stored.writers().forEach(writer -> numbers.addAll(List.of(writer.term(), writer.id())));
      writeFile(logIdFile, formatNumbers(numbers));
      origin = newOrigin;
      logId = newLogId;
    }
  }

  private void forgetLog() {
    logId = 0;
    origin = null;
    hasEntries = false;
  }

  void deleteUnformattedStorage() throws IOException {
    deleteTree(groupDirectory);
    Files.deleteIfExists(logIdFile);
    forgetLog();
  }

  void deleteReceivedSnapshots() throws IOException {
    deleteTree(groupDirectory.resolve("tmp"));
  }

  /** Ratis syncs no part of a received snapshot, but deletes the log that it replaces. */
  void syncReceivedSnapshots() throws IOException {
    try (Stream<Path> paths = Files.walk(groupDirectory.resolve("tmp"))) {
      for (Path path : paths.toList()) {
        SnapshotFiles.syncPath(path);
      }
    }
  }

  void syncSnapshotRename() throws IOException {
    SnapshotFiles.syncPath(groupDirectory);
  }

  synchronized void deleteFiles() throws IOException {
    deleteTree(root);
    forgetLog();
    isIncomplete = false;
    isReplacementDue = false;
    inspectedLog = null;
  }

  /** Returns the directory that now has the files. */
  Path moveFilesAside() throws IOException {
    Path target = root.resolveSibling(root.getFileName() + ".damaged");
    deleteTree(target);
    Files.move(root, target);
    return target;
  }

  private boolean hasStoredEntries() {
    if (!Files.exists(groupDirectory)) {
      return false;
    }
    try (Stream<Path> files = Files.walk(groupDirectory, 2)) {
      return files
          .map(file -> file.getFileName().toString())
          .anyMatch(name -> name.startsWith("log_") || name.startsWith("snapshot."));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static List<Long> readNumbers(Path file) throws IOException {
    String text = Files.readString(file, StandardCharsets.ISO_8859_1);
    List<Long> numbers =
        text.lines()
            .flatMap(line -> Stream.ofNullable(Longs.tryParse(line.split(" ", 2)[0])))
            .toList();
    if (numbers.size() % 2 == 0 || !formatNumbers(numbers).equals(text)) {
      throw new IOException("checksum mismatch in " + file);
    }
    return numbers;
  }

  private static String formatNumbers(List<Long> numbers) {
    return numbers.stream()
        .map(number -> number + " " + Hashing.crc32c().hashLong(number) + "\n")
        .collect(Collectors.joining());
  }

  private void writeFile(Path file, String text) throws IOException {
    Path pendingFile = Files.createDirectories(root).resolve("pending.tmp");
    SnapshotFiles.syncPath(Files.writeString(pendingFile, text));
    Files.move(pendingFile, file, StandardCopyOption.ATOMIC_MOVE);
    SnapshotFiles.syncPath(root);
  }

  private static void deleteTree(Path directory) throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
