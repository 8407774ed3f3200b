package io.crosswind.server.cluster.raft;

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
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of one voter: Ratis's storage, the log's ID and the mark of an incomplete copy. */
final class LogDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogDirectory.class);

  private final Path root;
  private final Path groupDirectory;
  private final Path logIdFile;
  private final Path incompleteFile;
  private volatile long logId;
  private volatile boolean isIncomplete;
  private volatile boolean hasEntries;
  private volatile boolean hasSeenFirstElection;
  private volatile boolean isReplacementDue;
  private @Nullable StoredLog inspectedLog;

  LogDirectory(Path root, UUID groupId) {
    this.root = root;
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

  /** Returns whether this copy may lack entries that the node has acknowledged. */
  boolean isIncomplete() {
    return isIncomplete;
  }

  /** Verifies the files of a stopped voter. Throws if they are damaged. */
  synchronized StoredLog inspectLog() throws IOException {
    if (inspectedLog == null) {
      logId = Files.exists(logIdFile) ? readNumber(logIdFile) : 0;
      StoredLog log = StoredLog.readDirectory(groupDirectory);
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

  /** Must be called before Ratis changes the files. */
  synchronized void discardInspection() {
    inspectedLog = null;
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
  boolean canBelongTo(long otherLogId) {
    return otherLogId == logId || (logId == 0 && (otherLogId < 0 || !hasEntries));
  }

  /** Records that this copy was compared with a candidate's before their log had an ID. */
  void recordFirstElection() {
    hasSeenFirstElection = true;
  }

  /** Returns whether a leader exists whose log this copy cannot be shown to belong to. */
  boolean isReplacementDue() {
    return isReplacementDue && logId == 0;
  }

  /** Stores {@code newLogId} if this copy has no ID. Throws if it may belong to another log. */
  void joinLog(long newLogId) throws IOException {
    if (newLogId == 0 || !canBelongTo(newLogId)) {
      throw new IOException("this node has the log %d, not %d".formatted(logId, newLogId));
    }
    if (logId == 0) {
      if (hasEntries && !hasSeenFirstElection) {
        // Raft would keep the entries of a backup from before a reset if their terms match.
        isReplacementDue = true;
        throw new IOException("this node's entries may not belong to the log " + newLogId);
      }
      storeLogId(newLogId);
      joinLog(newLogId);
    }
  }

  /** Has no effect if this copy has an ID. */
  synchronized void storeLogId(long newLogId) throws IOException {
    if (logId == 0) {
      writeFile(logIdFile, formatNumber(newLogId));
      logId = newLogId;
    }
  }

  void deleteUnformattedStorage() throws IOException {
    deleteTree(groupDirectory);
    Files.deleteIfExists(logIdFile);
    logId = 0;
    hasEntries = false;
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
    hasEntries = false;
    isIncomplete = false;
    isReplacementDue = false;
    logId = 0;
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

  private static long readNumber(Path file) throws IOException {
    String text = Files.readString(file, StandardCharsets.ISO_8859_1);
    Long number = Longs.tryParse(text.substring(0, Math.max(0, text.indexOf(' '))));
    if (number == null || !formatNumber(number).equals(text)) {
      throw new IOException("checksum mismatch in " + file);
    }
    return number;
  }

  private static String formatNumber(long number) {
    return number + " " + Hashing.crc32c().hashLong(number) + "\n";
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
