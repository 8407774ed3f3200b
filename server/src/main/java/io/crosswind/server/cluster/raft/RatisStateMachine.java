package io.crosswind.server.cluster.raft;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** Adapts a {@link ReplicatedState} to Ratis, and stores its snapshots. */
final class RatisStateMachine extends BaseStateMachine {
  private final ReplicatedState state;
  private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
  private volatile boolean hasLogFailed;

  RatisStateMachine(ReplicatedState state) {
    this.state = state;
  }

  /** Returns whether a write to the log failed, after which Ratis must be restarted. */
  boolean hasLogFailed() {
    return hasLogFailed;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, groupId, raftStorage);
    storage.init(raftStorage);
    reinitialize();
  }

  @Override
  public void pause() {
    getLifeCycle().transition(LifeCycle.State.PAUSING);
    getLifeCycle().transition(LifeCycle.State.PAUSED);
  }

  @Override
  public void reinitialize() throws IOException {
    SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
    if (snapshot == null) {
      state.clear();
    } else {
      try (InputStream file = Files.newInputStream(snapshot.getFile().getPath());
          var input = new DataInputStream(new BufferedInputStream(new ZstdInputStream(file)))) {
        state.readSnapshot(input);
      }
      setLastAppliedTermIndex(snapshot.getTermIndex());
    }
    getLifeCycle().transition(LifeCycle.State.STARTING);
    getLifeCycle().transition(LifeCycle.State.RUNNING);
  }

  @Override
  public SimpleStateMachineStorage getStateMachineStorage() {
    return storage;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    byte[] result = state.applyCommand(entry.getStateMachineLogEntry().getLogData().toByteArray());
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(Message.valueOf(ByteString.copyFrom(result)));
  }

  @Override
  public long takeSnapshot() throws IOException {
    TermIndex applied = getLastAppliedTermIndex();
    Path path = storage.getSnapshotFile(applied.getTerm(), applied.getIndex()).toPath();
    // AtomicFileOutputStream publishes on close, which a stream above it calls even if a write
    // fails.
    Path pendingPath = path.resolveSibling("pending.tmp");
    try (var output =
        new DataOutputStream(
            new BufferedOutputStream(
                new ZstdOutputStream(
                        new BufferedOutputStream(Files.newOutputStream(pendingPath)), 1)
                    .setChecksum(true)))) {
      state.writeSnapshot(output);
    }
    syncPath(pendingPath);
    MD5FileUtil.saveMD5File(path.toFile(), MD5FileUtil.computeMd5ForFile(pendingPath.toFile()));
    Files.move(pendingPath, path, StandardCopyOption.ATOMIC_MOVE);
    // The rename must be durable before Ratis deletes the log that the snapshot replaces.
    syncPath(path.getParent());
    FileInfo info = new FileInfo(path, MD5FileUtil.readStoredMd5ForFile(path.toFile()));
    storage.updateLatestSnapshot(new SingleFileSnapshotInfo(info, applied));
    return applied.getIndex();
  }

  private static void syncPath(@Nullable Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(Objects.requireNonNull(path))) {
      channel.force(true);
    }
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
    hasLogFailed = true;
  }
}
