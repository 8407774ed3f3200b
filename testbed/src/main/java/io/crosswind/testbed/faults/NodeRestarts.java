package io.crosswind.testbed.faults;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.process.TestbedException;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Restarts a node that a fault has terminated, once the last fault on that node ends. A node that
 * has crashed stays down. Thread-safe.
 */
final class NodeRestarts {
  private final Multiset<CrosswindNode> faultTargets = HashMultiset.create();
  private final Set<CrosswindNode> terminatedNodes = new HashSet<>();

  synchronized void beginFault(CrosswindNode node) {
    faultTargets.add(node);
  }

  synchronized void endFault(CrosswindNode node) {
    faultTargets.remove(node);
    if (!faultTargets.contains(node) && terminatedNodes.remove(node)) {
      node.start();
    }
  }

  void terminateNode(CrosswindNode node, Consumer<CrosswindNode> termination) {
    synchronized (this) {
      terminatedNodes.add(node);
    }
    termination.accept(node);
  }

  /** Runs an {@code action} that needs the process of {@code node}. */
  synchronized void runUnlessTerminated(CrosswindNode node, Runnable action) {
    if (!isTerminated(node)) {
      action.run();
    }
  }

  void waitUntilHealthyOrTerminated(CrosswindNode node) {
    try {
      node.waitUntilHealthy();
    } catch (TestbedException failure) {
      if (!isTerminated(node)) {
        throw failure;
      }
    }
  }

  private synchronized boolean isTerminated(CrosswindNode node) {
    return terminatedNodes.contains(node);
  }
}
