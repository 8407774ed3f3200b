package io.crosswind.testbed.faults;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static java.util.Objects.requireNonNull;

import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.NodeDisk;
import io.crosswind.testbed.process.Commands;
import io.crosswind.testbed.process.Parallel;
import io.crosswind.testbed.process.TestbedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The faults of a node's processes, disk and clock. */
record NodeFaults(Fleet fleet, Map<String, NodeDisk> disks, NodeRestarts restarts) {
  private static final Duration OLD_DISK_AGE = Duration.ofSeconds(4);

  /** Returns once the fault is undone, except for a restart that another fault delays. */
  void injectFault(Fault fault, CrosswindNode node, Duration hold, RandomGenerator random) {
    List<CrosswindNode> targets = fault == Fault.KILL_ALL_NODES ? fleet.getNodes() : List.of(node);
    targets.forEach(restarts::beginFault);
    applyAndUndoFault(fault, node, hold, random);
    targets.forEach(restarts::endFault);
  }

  private void applyAndUndoFault(
      Fault fault, CrosswindNode node, Duration hold, RandomGenerator random) {
    Runnable undo = () -> {};
    switch (fault) {
      case KILL_NODE -> restarts.terminateNode(node, CrosswindNode::kill);
      case STOP_NODE -> restarts.terminateNode(node, CrosswindNode::stop);
      case KILL_ALL_NODES ->
          Parallel.runForEach(
              fleet.getNodes(), each -> restarts.terminateNode(each, CrosswindNode::kill));
      case PAUSE_NODE -> {
        restarts.runUnlessTerminated(node, node::pause);
        undo = () -> restarts.runUnlessTerminated(node, node::resume);
      }
      case EMPTY_DISK -> restarts.terminateNode(node, CrosswindNode::destroy);
      case OLD_DISK -> {
        restarts.terminateNode(node, CrosswindNode::destroy);
        Commands.runCommand(
            "cp", "-aT", getOldDisk().toString(), node.getDataDirectory().toString());
        Commands.runCommand("rm", "-rf", getOldDisk().toString());
      }
      case CORRUPT_LOG -> {
        restarts.terminateNode(node, CrosswindNode::killWithDescendants);
        corruptLog(node, random);
      }
      case KILL_PRIVATE_POSTGRES -> listDescendants(node).forEach(ProcessHandle::destroyForcibly);
      case PAUSE_PRIVATE_POSTGRES -> {
        List<ProcessHandle> processes = listDescendants(node);
        restarts.runUnlessTerminated(
            node, () -> Commands.signalProcesses("STOP", processes.stream()));
        undo =
            () ->
                Commands.signalProcesses("CONT", processes.stream().filter(ProcessHandle::isAlive));
      }
      case FULL_DISK -> {
        getDisk(node).keepFull(hold);
        return;
      }
      case HUNG_DISK -> {
        getDisk(node).setFrozen(true);
        undo = () -> getDisk(node).setFrozen(false);
      }
      case FAILED_WRITES -> {
        restarts.runUnlessTerminated(node, () -> node.setFileWritesAllowed(false));
        undo = () -> restarts.runUnlessTerminated(node, () -> node.setFileWritesAllowed(true));
      }
      case CLOCK_SKEW -> {
        restarts.runUnlessTerminated(node, () -> restartWithSkew(node, random));
        restarts.waitUntilHealthyOrTerminated(node);
        undo = () -> restarts.terminateNode(node, CrosswindNode::kill);
      }
      default -> throw new IllegalArgumentException(fault + " is not a fault of a node");
    }
    sleepUninterruptibly(hold);
    undo.run();
  }

  /** Restarts the node around a copy of its disk, for {@link Fault#OLD_DISK}. */
  void copyDisk(CrosswindNode node) {
    node.killWithDescendants();
    Commands.runCommand("cp", "-a", node.getDataDirectory().toString(), getOldDisk().toString());
    node.start();
    node.waitUntilHealthy();
    sleepUninterruptibly(OLD_DISK_AGE);
  }

  private Path getOldDisk() {
    return fleet.getDirectory().resolve("old-disk");
  }

  private NodeDisk getDisk(CrosswindNode node) {
    return requireNonNull(disks.get(node.getId()));
  }

  private static List<ProcessHandle> listDescendants(CrosswindNode node) {
    return ProcessHandle.of(node.getProcessId()).stream()
        .flatMap(ProcessHandle::descendants)
        .toList();
  }

  /** An open segment is padded with zeros, so the changed byte is one of those before them. */
  private static void corruptLog(CrosswindNode node, RandomGenerator random) {
    try (Stream<Path> files = Files.walk(node.getDataDirectory().resolve("query-log"))) {
      for (Path file :
          files
              .filter(each -> each.getFileName().toString().startsWith("log_inprogress"))
              .toList()) {
        byte[] bytes = Files.readAllBytes(file);
        int end = bytes.length;
        while (end > 0 && bytes[end - 1] == 0) {
          end--;
        }
        if (end > 0) {
          bytes[random.nextInt(end)] ^= 0x55;
          Files.write(file, bytes);
        }
      }
    } catch (IOException e) {
      throw new TestbedException("cannot change the log of " + node.getId(), e);
    }
  }

  private static void restartWithSkew(CrosswindNode node, RandomGenerator random) {
    node.kill();
    node.start(
        Map.of(
            "LD_PRELOAD", findFaketimeLibrary().orElseThrow().toString(),
            "FAKETIME", random.nextBoolean() ? "+120" : "-120",
            "FAKETIME_DONT_FAKE_MONOTONIC", "1",
            "FAKETIME_FORCE_MONOTONIC_FIX", "0",
            "FAKETIME_DISABLE_SHM", "1",
            "NO_FAKE_STAT", "1"));
  }

  static Optional<Path> findFaketimeLibrary() {
    return Stream.of("x86_64-linux-gnu", "aarch64-linux-gnu", "")
        .map(architecture -> Path.of("/usr/lib", architecture, "faketime", "libfaketime.so.1"))
        .filter(Files::exists)
        .findFirst();
  }
}
