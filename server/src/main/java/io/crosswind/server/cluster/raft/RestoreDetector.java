package io.crosswind.server.cluster.raft;

import io.crosswind.server.storage.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that a voter's files were restored from a backup. A marker file contains its own creation
 * time, which no copy preserves. A snapshot of the device or a rename does, and is not detected.
 * See journal/bugs/bug-restored-voters.md. Not thread-safe.
 */
final class RestoreDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(RestoreDetector.class);

  /**
   * A restore in place keeps the creation time, so it is detected only if the marker was since
   * replaced.
   */
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(10);

  private final Path markerFile;
  private final String header;
  private long nextRenewalNanos;

  RestoreDetector(Path directory, String nodeId) {
    markerFile = directory.resolve("file-identity");
    header = "version 1, node " + nodeId + "\n";
  }

  /**
   * Returns whether the marker is a copy of one that this node wrote. Returns false without a
   * marker, as after an upgrade, and for another node's, which the operator copies deliberately to
   * recover a quorum.
   */
  boolean isRestored() throws IOException {
    try {
      String text = new String(Files.readAllBytes(markerFile), StandardCharsets.UTF_8);
      return text.startsWith(header) && !text.equals(formatMarker(markerFile));
    } catch (NoSuchFileException missing) {
      return false;
    }
  }

  /** Replaces the marker with a new file, after which {@link #isRestored} returns false. */
  void writeMarker() throws IOException {
    nextRenewalNanos = System.nanoTime() + RENEWAL_INTERVAL.toNanos();
    Path temporaryFile = markerFile.resolveSibling("file-identity.tmp");
    Files.deleteIfExists(temporaryFile);
    FileTime creationTime = readCreationTime(Files.createFile(temporaryFile));
    Files.writeString(temporaryFile, formatMarker(temporaryFile));
    // On a file system without creation times, Java returns the modification time instead.
    Files.setLastModifiedTime(temporaryFile, creationTime);
    DurableFiles.replaceFile(temporaryFile, markerFile);
  }

  /** Replaces the marker every {@link #RENEWAL_INTERVAL}, unless it shows a restore. */
  void renewMarker() {
    try {
      if (System.nanoTime() - nextRenewalNanos >= 0 && Files.exists(markerFile) && !isRestored()) {
        writeMarker();
      }
    } catch (IOException failure) {
      LOGGER.warn("cannot replace {}: {}", markerFile, failure.toString());
    }
  }

  /** Omits the device and inode numbers, which can change at a remount. */
  private String formatMarker(Path file) throws IOException {
    return header + readCreationTime(file) + "\n";
  }

  private static FileTime readCreationTime(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).creationTime();
  }
}
