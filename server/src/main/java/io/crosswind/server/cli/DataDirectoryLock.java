package io.crosswind.server.cli;

import io.crosswind.server.config.ConfigException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Keeps a second process, and any other node, from using a node's data directory. */
final class DataDirectoryLock implements AutoCloseable {
  private static final int MAX_NODE_ID_BYTE_COUNT = 256;

  /**
   * Follows the ID. Releases up to 0.4.0 take it for a part of the ID, so they refuse the directory
   * and print it, instead of running with a query log that they cannot read.
   */
  private static final String VERSION_SUFFIX = "/Crosswind-0.5.0-or-later";

  private final FileChannel file;
  private final String nodeId;
  private final boolean wasMarked;

  private DataDirectoryLock(FileChannel file, String nodeId, boolean wasMarked) {
    this.file = file;
    this.nodeId = nodeId;
    this.wasMarked = wasMarked;
  }

  /** The lock is held until it is closed or the process ends. */
  static DataDirectoryLock acquireLock(Path directory, String nodeId) throws IOException {
    // The directory holds users' SQL and results, which other local accounts must not read.
    var ownerOnly =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));
    Path path = Files.createDirectories(directory, ownerOnly).resolve("node-id");
    FileChannel file =
        FileChannel.open(
            path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    try {
      if (file.tryLock() == null) {
        throw new ConfigException(
            "--data-dir %s is in use by another process".formatted(directory));
      }
      // Closing any other descriptor of the file would release the lock.
      String content =
          new String(
              Channels.newInputStream(file).readNBytes(MAX_NODE_ID_BYTE_COUNT),
              StandardCharsets.UTF_8);
      String owner = content.strip().split("[ /]", 2)[0];
      if (!owner.isEmpty() && !owner.equals(nodeId)) {
        throw new ConfigException(
            "--data-dir %s belongs to node %s, not to node %s".formatted(directory, owner, nodeId));
      }
      return new DataDirectoryLock(file, nodeId, content.contains(VERSION_SUFFIX));
    } catch (IOException | RuntimeException failure) {
      file.close();
      throw failure;
    }
  }

  /** Records the owner, and makes releases up to 0.4.0 refuse the directory. */
  void markDirectory() {
    if (wasMarked) {
      return;
    }
    try {
      file.truncate(file.write(StandardCharsets.UTF_8.encode(nodeId + VERSION_SUFFIX + "\n"), 0));
      file.force(true);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
