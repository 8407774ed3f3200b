package io.crosswind.server.cluster.raft;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where Crosswind departs from Ratis's defaults, which assume one data center. */
final class RatisSettings {
  private static final long MIN_ELECTION_TIMEOUT_MILLIS = 1_500;
  private static final long MAX_ELECTION_TIMEOUT_MILLIS = 2_500;
  private static final long FIRST_ELECTION_STAGGER_MILLIS = 500;
  private static final long SNAPSHOT_INTERVAL_ENTRY_COUNT = 10_000;

  /** The entries before a snapshot that stay for lagging followers. */
  private static final long PRESERVED_ENTRY_COUNT = 100;

  private RatisSettings() {}

  /** {@code voterIndex} staggers the first election, so that the first listed voter wins it. */
  static RaftProperties createProperties(Path directory, int voterIndex) {
    RaftProperties properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new ExchangeRpcType());
    RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));
    // A paused process must resume, not shut down.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3_650, TimeUnit.DAYS));

    long firstTimeoutMillis = 50 + voterIndex * FIRST_ELECTION_STAGGER_MILLIS;
    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, toDuration(MIN_ELECTION_TIMEOUT_MILLIS));
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, toDuration(MAX_ELECTION_TIMEOUT_MILLIS));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(
        properties, toDuration(firstTimeoutMillis + 400));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(
        properties, toDuration(firstTimeoutMillis + 600));
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
        properties, toDuration(MIN_ELECTION_TIMEOUT_MILLIS));
    RaftServerConfigKeys.LeaderElection.setMemberMajorityAdd(properties, true);

    // Metadata entries double the writes, and composing makes a follower sync each request in turn.
    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
    RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);
    // A power loss can tear the last write of every voter. StoredLog detects the truncation first.
    RaftServerConfigKeys.Log.setCorruptionPolicy(
        properties, RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN);
    // Ratis purges and evicts whole segments, so the peaks of disk and heap vary by one segment.
    RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("1MB"));
    RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 2);
    RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
    RaftServerConfigKeys.Log.setPurgePreservationLogNum(properties, PRESERVED_ENTRY_COUNT);
    RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
    RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(
        properties, SizeInBytes.valueOf("1MB"));
    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(
        properties, SNAPSHOT_INTERVAL_ENTRY_COUNT);
    // An older snapshot is unusable, because the entries after it are purged.
    RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 1);
    return properties;
  }

  private static TimeDuration toDuration(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
