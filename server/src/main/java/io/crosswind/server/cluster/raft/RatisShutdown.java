package io.crosswind.server.cluster.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.lang.reflect.Method;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;

/**
 * Closes a Ratis server even after its log has failed.
 *
 * <p>Ratis waits until every committed entry has been applied. If applying one throws during that
 * wait, as reading a failed log does, its updater thread spins forever and the storage stays
 * locked. No public method ends that thread, so this class calls a private one.
 */
final class RatisShutdown {
  private static final long APPLY_TIMEOUT_MILLIS = 1_000;

  private RatisShutdown() {}

  static void closeServer(RaftServer server, RaftServer.Division division) throws IOException {
    var close =
        new FutureTask<@Nullable Void>(() -> {
          server.close();
          return null;
        });
    Thread thread = Thread.ofPlatform().daemon().name("raft-close").start(close);
    Uninterruptibles.joinUninterruptibly(thread, APPLY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    try {
      if (!close.isDone()) {
        callMethod(callMethod(callMethod(division, "getState"), "getStateMachineUpdater"), "stop");
      }
      Uninterruptibles.getUninterruptibly(close);
    } catch (ExecutionException | ReflectiveOperationException failure) {
      throw new IOException("cannot close the Raft server", failure);
    }
  }

  private static Object callMethod(Object target, String name) throws ReflectiveOperationException {
    Method method = target.getClass().getDeclaredMethod(name);
    method.setAccessible(true);
    return method.invoke(target);
  }
}
