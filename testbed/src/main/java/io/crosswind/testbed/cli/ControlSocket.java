package io.crosswind.testbed.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.crosswind.testbed.process.ProcessScope;
import io.crosswind.testbed.process.TestbedException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The Unix socket in a running fleet's directory, over which it executes {@link FleetCommands}. */
final class ControlSocket {
  /** The outcome of one command. */
  record Reply(int exitStatus, String output) {}

  private static final ObjectMapper JSON = new ObjectMapper();

  @Option(
      names = "--name",
      description = "Tells running fleets apart (default: the checkout directory's name).")
  private String fleetName =
      Path.of(System.getProperty("crosswind.home", "default")).toFile().getName();

  void checkNameIsFree() throws IOException {
    if (findSocketFile().isPresent()) {
      throw new TestbedException("a fleet named " + fleetName + " is running; use another --name");
    }
  }

  /** Executes commands one at a time, and returns after {@code down}. */
  void serveCommands(FleetCommands commands) throws IOException {
    Path socketFile = resolveSocketFile(commands.getFleet().getDirectory());
    try (var listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      listener.bind(UnixDomainSocketAddress.of(socketFile));
      Files.setPosixFilePermissions(socketFile, PosixFilePermissions.fromString("rw-------"));
      System.out.printf("%n%s%n", executeCommand(commands, "status").output());
      System.out.printf(
          "The fleet is up. Change it with 'bin/crosswind-testbed control --name %s help'."
              + " Ctrl-C stops it.%n",
          fleetName);
      while (!commands.isStopRequested()) {
        SocketChannel client = listener.accept();
        try (client) {
          String[] arguments = JSON.readValue(readMessage(client), String[].class);
          writeMessage(client, executeCommand(commands, arguments));
        } catch (IOException e) {
          System.err.println("A control connection failed: " + e.getMessage());
        }
      }
    }
  }

  Reply sendCommand(List<String> arguments) throws IOException {
    Path socketFile =
        findSocketFile()
            .orElseThrow(
                () -> new TestbedException("no fleet named " + fleetName + " is up; run 'up'"));
    try (var server = SocketChannel.open(UnixDomainSocketAddress.of(socketFile))) {
      writeMessage(server, arguments);
      return JSON.readValue(readMessage(server), Reply.class);
    }
  }

  private static Reply executeCommand(FleetCommands commands, String... arguments) {
    var output = new StringWriter();
    var writer = new PrintWriter(output);
    int exitStatus =
        Main.createCommandLine(commands).setOut(writer).setErr(writer).execute(arguments);
    return new Reply(exitStatus, output.toString());
  }

  private Optional<Path> findSocketFile() throws IOException {
    return ProcessScope.listDirectoriesOfCurrentUser().stream()
        .map(this::resolveSocketFile)
        .filter(Files::exists)
        .findFirst();
  }

  private Path resolveSocketFile(Path fleetDirectory) {
    return fleetDirectory.resolve(fleetName.replace('/', '_') + ".socket");
  }

  private static String readMessage(SocketChannel channel) throws IOException {
    return new String(Channels.newInputStream(channel).readAllBytes(), UTF_8);
  }

  private static void writeMessage(SocketChannel channel, Object message) throws IOException {
    Channels.newOutputStream(channel).write(JSON.writeValueAsBytes(message));
    channel.shutdownOutput();
  }
}
