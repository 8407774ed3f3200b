package io.crosswind.server.cluster.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** The operations for which Ratis has no public method. Tests cover each against upgrades. */
final class RatisInternals {
  private static final long APPLY_TIMEOUT_MILLIS = 1_000;

  private RatisInternals() {}

  /** The public request for a leadership transfer is refused after one election has failed. */
  static void startElection(RaftServer.Division division, long term) throws IOException {
    try {
      Method method = division.getClass().getDeclaredMethod("changeToCandidate", boolean.class);
      method.setAccessible(true);
      synchronized (division) {
        if (division.getInfo().isFollower() && division.getInfo().getCurrentTerm() == term) {
          method.invoke(division, /* skipPreVote */ true);
        }
      }
    } catch (ReflectiveOperationException failure) {
      throw new IOException("cannot start an election", failure);
    }
  }

  /**
   * Ratis does not start a voter that is only in the new half of a joint configuration until a
   * leader sends it entries, although the election of that leader may need its vote.
   */
  static void startNewVoter(RaftServer.Division division) throws IOException {
    if (division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING
        && division.getRaftConf().getCurrentPeers().stream()
            .anyMatch(peer -> peer.getId().equals(division.getId()))) {
      try {
        Method method = division.getClass().getDeclaredMethod("startAsPeer", RaftPeerRole.class);
        method.setAccessible(true);
        method.invoke(division, RaftPeerRole.FOLLOWER);
      } catch (ReflectiveOperationException failure) {
        throw new IOException("cannot start a new voter", failure);
      }
    }
  }

  /**
   * Stores {@code term}, and a vote for {@code candidate} in it. Ratis answers no vote request on a
   * server that its own configuration does not list. The caller holds the monitor of {@code
   * division}.
   */
  static void storeVote(RaftServer.Division division, long term, RaftPeerId candidate)
      throws IOException {
    try {
      Object state = callMethod(division, "getState");
      getMethod(state, "updateCurrentTerm", long.class).invoke(state, term);
      getMethod(state, "grantVote", RaftPeerId.class).invoke(state, candidate);
      getMethod(state, "persistMetadata").invoke(state);
    } catch (ReflectiveOperationException failure) {
      throw new IOException("cannot store the vote of term " + term, failure);
    }
  }

  /** A transfer that fails at once stays pending, and the leader refuses writes (RATIS-2834). */
  static void clearPendingTransfer(RaftServer.Division division) throws IOException {
    try {
      Object transfer = callMethod(division, "getTransferLeadership");
      Field field = transfer.getClass().getDeclaredField("pending");
      field.setAccessible(true);
      ((AtomicReference<?>) field.get(transfer)).set(null);
    } catch (ReflectiveOperationException failure) {
      throw new IOException("cannot end the failed leadership transfer", failure);
    }
  }

  /**
   * Closes a server even after its log has failed. Ratis waits until every committed entry has been
   * applied. If applying one throws during that wait, as reading a failed log does, its updater
   * thread spins forever and the storage stays locked.
   */
  static void closeServer(RaftServer server, RaftServer.Division division) throws IOException {
    var close =
        new FutureTask<@Nullable Void>(() -> {
          server.close();
          return null;
        });
    Thread thread = Thread.ofPlatform().daemon().name("raft-close").start(close);
    Uninterruptibles.joinUninterruptibly(thread, APPLY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    try {
      // A failure that races with the stop overwrites the updater's state, so one stop may be lost.
      while (!close.isDone()) {
        callMethod(callMethod(callMethod(division, "getState"), "getStateMachineUpdater"), "stop");
        Uninterruptibles.joinUninterruptibly(thread, APPLY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      }
      Uninterruptibles.getUninterruptibly(close);
    } catch (ExecutionException | ReflectiveOperationException failure) {
      throw new IOException("cannot close the Raft server", failure);
    }
  }

  private static Object callMethod(Object target, String name) throws ReflectiveOperationException {
    return getMethod(target, name).invoke(target);
  }

  private static Method getMethod(Object target, String name, Class<?>... parameterTypes)
      throws NoSuchMethodException {
    Method method = target.getClass().getDeclaredMethod(name, parameterTypes);
    method.setAccessible(true);
    return method;
  }
}
