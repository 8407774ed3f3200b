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
record NodeFaults(Fleet fleet, Map<String, NodeDisk> disks) {
  private static final Duration OLD_DISK_AGE = Duration.ofSeconds(4);

  /** Returns once the fault is undone. Only a node that it ended is started again. */
  void injectFault(Fault fault, CrosswindNode node, Duration hold, RandomGenerator random) {
    Runnable undo = node::start;
    switch (fault) {
      case KILL_NODE -> node.kill();
      case STOP_NODE -> node.stop();
      case KILL_ALL_NODES -> {
        Parallel.runForEach(fleet.getNodes(), CrosswindNode::kill);
        undo = () -> fleet.getNodes().forEach(CrosswindNode::start);
      }
      case PAUSE_NODE -> {
        node.pause();
        undo = node::resume;
      }
      case EMPTY_DISK -> node.destroy();
      case OLD_DISK -> {
        node.destroy();
        Commands.runCommand(
            "cp", "-aT", getOldDisk().toString(), node.getDataDirectory().toString());
        Commands.runCommand("rm", "-rf", getOldDisk().toString());
      }
      case CORRUPT_LOG -> {
        node.killWithDescendants();
        corruptLog(node, random);
      }
      case KILL_PRIVATE_POSTGRES -> {
        listDescendants(node).forEach(ProcessHandle::destroyForcibly);
        undo = () -> {};
      }
      case PAUSE_PRIVATE_POSTGRES -> {
        List<ProcessHandle> processes = listDescendants(node);
        Commands.signalProcesses("STOP", processes.stream());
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
        node.setFileWritesAllowed(false);
        undo = () -> node.setFileWritesAllowed(true);
      }
      case CLOCK_SKEW -> {
        restartWithSkew(node, random);
        undo =
            () -> {
              node.kill();
              node.start();
            };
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
    return ProcessHandle.of(node.getProcessId()).orElseThrow().descendants().toList();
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
    node.waitUntilHealthy();
  }

  static Optional<Path> findFaketimeLibrary() {
    return Stream.of("x86_64-linux-gnu", "aarch64-linux-gnu", "")
        .map(architecture -> Path.of("/usr/lib", architecture, "faketime", "libfaketime.so.1"))
        .filter(Files::exists)
        .findFirst();
  }
}
