package io.crosswind.server.cluster.raft;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import com.google.common.io.ByteStreams;
import com.google.common.io.MoreFiles;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the files of snapshots. A file gets its name only once it is whole and synced.
 */
final class SnapshotFiles {
  private SnapshotFiles() {}

  static void readFile(Path path, ReplicatedState state) throws IOException {
    try (InputStream file = Files.newInputStream(path);
        var input = new DataInputStream(new BufferedInputStream(new ZstdInputStream(file)))) {
      state.readSnapshot(input);
    }
  }

  static FileInfo writeFile(Path path, ReplicatedState.SnapshotWriter writer) throws IOException {
    // Ratis's AtomicFileOutputStream publishes on close, even after a write has failed.
    Path pendingPath = path.resolveSibling("pending.tmp");
    try {
      try (OutputStream file = Files.newOutputStream(pendingPath);
          var output =
              new DataOutputStream(
                  new BufferedOutputStream(
                      new ZstdOutputStream(new BufferedOutputStream(file), 1).setChecksum(true)))) {
        writer.writeSnapshot(output);
      }
      syncPath(pendingPath);
      MD5Hash digest = MD5FileUtil.computeMd5ForFile(pendingPath.toFile());
      Files.move(pendingPath, path, StandardCopyOption.ATOMIC_MOVE);
      // Ratis may delete the previous snapshot and the log as soon as the digest exists.
      syncPath(path.getParent());
      // After the rename, because Ratis may at any time delete a digest that has no snapshot.
      MD5FileUtil.saveMD5File(path.toFile(), digest);
      return new FileInfo(path, digest);
    } finally {
      Files.deleteIfExists(pendingPath);
    }
  }

  /** Returns the last entry of the newest snapshot, or null. Throws if that snapshot is damaged. */
  static @Nullable TermIndex verifyDirectory(Path directory) throws IOException {
    NavigableMap<TermIndex, Path> snapshots = new TreeMap<>();
    for (Path path : MoreFiles.listFiles(Files.createDirectories(directory))) {
      if (SimpleStateMachineStorage.SNAPSHOT_REGEX
          .matcher(path.getFileName().toString())
          .matches()) {
        // Throws for a malformed digest, which would make Ratis ignore every snapshot.
        MD5FileUtil.readStoredMd5ForFile(path.toFile());
        snapshots.put(SimpleStateMachineStorage.getTermIndexFromSnapshotFile(path.toFile()), path);
      }
    }
    if (snapshots.isEmpty()) {
      return null;
    }
    Path newest = snapshots.lastEntry().getValue();
    if (!MD5FileUtil.getDigestFileForFile(newest.toFile()).exists()) {
      // writeFile was interrupted after its rename. Reading to the end verifies Zstandard's
      // checksum.
      try (InputStream file = Files.newInputStream(newest);
          var input = new ZstdInputStream(file)) {
        ByteStreams.exhaust(input);
      }
      MD5FileUtil.computeAndSaveMd5ForFile(newest.toFile());
    }
    verifyFile(newest);
    return snapshots.lastKey();
  }

  /** Throws unless the snapshot at {@code path} has its stored digest. */
  static void verifyFile(Path path) throws IOException {
    MD5FileUtil.verifySavedMD5(path.toFile(), MD5FileUtil.computeMd5ForFile(path.toFile()));
  }

  static void syncPath(@Nullable Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(Objects.requireNonNull(path))) {
      channel.force(true);
    }
  }
}
