package io.crosswind.testbed.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.security.auth.module.UnixSystem;
import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs short commands to completion. */
public final class Commands {
  private Commands() {}

  public static boolean isRoot() {
    return new UnixSystem().getUid() == 0;
  }

  public static String runCommand(String... command) {
    return runCommand(List.of(command), "");
  }

  /** Returns the command's output, or throws with that output if its exit status is not 0. */
  public static String runCommand(List<String> command, String input) {
    try {
      Process process =
          new ProcessBuilder(command).directory(new File("/")).redirectErrorStream(true).start();
      try (var standardInput = process.getOutputStream()) {
        standardInput.write(input.getBytes(UTF_8));
      }
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      int exitStatus = process.onExit().join().exitValue();
      if (exitStatus != 0) {
        throw new TestbedException(
            "'%s' exited with status %d: %s"
                .formatted(String.join(" ", command), exitStatus, output.strip()));
      }
      return output;
    } catch (IOException e) {
      throw new TestbedException("cannot run " + command.getFirst(), e);
    }
  }

  /** Sends a signal to those of {@code processes} that still run, in order. */
  public static void signalProcesses(String signalName, Stream<ProcessHandle> processes) {
    String processIds =
        processes.map(process -> Long.toString(process.pid())).collect(Collectors.joining(" "));
    runCommand("bash", "-c", "kill -%s %s || true".formatted(signalName, processIds));
  }

  /** Sends a signal such as {@code STOP} to a process. */
  public static void sendSignal(String signalName, long processId) {
    runCommand("bash", "-c", "kill -%s %d".formatted(signalName, processId));
  }
}
