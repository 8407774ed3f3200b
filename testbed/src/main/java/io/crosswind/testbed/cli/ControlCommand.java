package io.crosswind.testbed.cli;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;

/** The {@code control} command. */
@Command(
    name = "control",
    description = "Sends a command to a fleet that 'up' or 'demo' runs. 'control help' lists them.",
    modelTransformer = ControlCommand.StopAtPositional.class)
final class ControlCommand implements Callable<Integer> {
  @Mixin private ControlSocket controlSocket = new ControlSocket();

  @Parameters(paramLabel = "COMMAND")
  private List<String> arguments = List.of("status");

  @Override
  public Integer call() throws IOException {
    ControlSocket.Reply reply = controlSocket.sendCommand(arguments);
    System.out.print(reply.output());
    return reply.exitStatus();
  }

  /** Leaves the options after the command's name to the fleet. */
  static final class StopAtPositional implements IModelTransformer {
    @Override
    public CommandSpec transform(CommandSpec spec) {
      spec.parser().stopAtPositional(true);
      return spec;
    }
  }
}
