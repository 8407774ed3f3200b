package io.crosswind.server.cluster.raft;

import com.google.common.base.Strings;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;

/**
 * The changes of voters that one copy of the log contains, as a random ID for each change. Every
 * Raft leader has all committed entries, so one that lacks a committed change leads a log that has
 * diverged from a backup. See journal/cluster-voter-history.md.
 *
 * <p>The history is each peer's otherwise unused admin address. Ratis thus stores, replicates and
 * truncates it together with the voters. Changes that 0.3.0 or an earlier version made have no ID.
 *
 * @param committed the changes that this copy shows to be committed
 * @param latest {@code committed}, followed by the change in progress if there is one
 */
record VoterHistory(String committed, String latest) {
  static final VoterHistory EMPTY = new VoterHistory("", "");

  private static final int CHANGE_ID_LENGTH = 4;

  /** A leader appends the new voters alone only after it has committed the joint configuration. */
  static VoterHistory readConfiguration(RaftConfiguration configuration) {
    String latest = readPeers(configuration.getCurrentPeers());
    Collection<RaftPeer> previousPeers = configuration.getPreviousPeers();
    return new VoterHistory(previousPeers.isEmpty() ? latest : readPeers(previousPeers), latest);
  }

  /** Returns the peers of a change to {@code voters}, whose history has one more ID. */
  List<RaftPeer> createPeers(Collection<String> voters) {
    String history = committed + "%04x".formatted(ThreadLocalRandom.current().nextInt(1 << 16));
    return voters.stream()
        .map(voter -> RaftPeer.newBuilder().setId(voter).setAdminAddress(history).build())
        .toList();
  }

  boolean containsCommittedChanges(VoterHistory other) {
    return latest.startsWith(other.committed);
  }

  int countCommittedChanges() {
    return committed.length() / CHANGE_ID_LENGTH;
  }

  int countChanges() {
    return latest.length() / CHANGE_ID_LENGTH;
  }

  /** {@code raft-meta.conf} has no checksum, so only what all peers agree on counts. */
  private static String readPeers(Collection<RaftPeer> peers) {
    return peers.stream()
        .map(peer -> Strings.nullToEmpty(peer.getAdminAddress()))
        .reduce(Strings::commonPrefix)
        .orElse("");
  }
}
