package io.crosswind.testbed.cli;

import io.crosswind.testbed.demo.Demo;
import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.fleet.Layout;
import java.io.Console;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code demo} command. */
@Command(
    name = "demo",
    description = "Runs sample queries while conditions shift. On a terminal it then stays up.")
final class DemoCommand implements Callable<Integer> {
  @Mixin private ControlSocket controlSocket = new ControlSocket();

  @Override
  public Integer call() throws InterruptedException, IOException, SQLException {
    System.out.println("Starting and loading PostgreSQL sources in five regions");
    try (Deployment deployment = Demo.startDeployment();
        var demo = new Demo(deployment)) {
      if (!demo.runPhases()) {
        System.err.println("error: an answer differs from the reference's");
        return 1;
      }
      if (Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent()) {
        controlSocket.serveCommands(
            new FleetCommands(deployment, deployment.createClusterSpec(Layout.REGIONAL)));
      }
      return 0;
    }
  }
}
