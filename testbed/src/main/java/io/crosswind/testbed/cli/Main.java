package io.crosswind.testbed.cli;

import io.crosswind.testbed.benchmark.BenchmarkCommand;
import io.crosswind.testbed.benchmark.CompareCommand;
import io.crosswind.testbed.benchmark.ExportCommand;
import io.crosswind.testbed.benchmark.PlotCommand;
import io.crosswind.testbed.benchmark.WorkCheckCommand;
import io.crosswind.testbed.differential.DifferentialCommand;
import io.crosswind.testbed.disk.DiskCommand;
import io.crosswind.testbed.experiment.ExperimentCommand;
import io.crosswind.testbed.experiment.OverloadCommand;
import io.crosswind.testbed.faults.FaultsCommand;
import io.crosswind.testbed.faults.RecoveryCommand;
import io.crosswind.testbed.multihost.ArchiveCommand;
import io.crosswind.testbed.multihost.DurabilityCommand;
import io.crosswind.testbed.multihost.ServeSourcesCommand;
import io.crosswind.testbed.multihost.ThroughputCommand;
import io.crosswind.testbed.multihost.WriteConfigCommand;
import io.crosswind.testbed.process.TestbedException;
import io.crosswind.testbed.soak.SoakCommand;
import io.crosswind.testbed.switching.StatisticsCommand;
import io.crosswind.testbed.switching.SwitchCommand;
import io.crosswind.testbed.verification.VerifyCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/crosswind-testbed}. */
@Command(
    name = "crosswind-testbed",
    description = "Runs Crosswind against real PostgreSQL servers on a simulated WAN.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      CommandLine.HelpCommand.class,
      DemoCommand.class,
      UpCommand.class,
      ControlCommand.class,
      FaultsCommand.class,
      RecoveryCommand.class,
      VerifyCommand.class,
      DifferentialCommand.class,
      ExportCommand.class,
      BenchmarkCommand.class,
      WorkCheckCommand.class,
      CompareCommand.class,
      PlotCommand.class,
      ServeSourcesCommand.class,
      WriteConfigCommand.class,
      DurabilityCommand.class,
      ArchiveCommand.class,
      DiskCommand.class,
      ThroughputCommand.class,
      ExperimentCommand.class,
      OverloadCommand.class,
      SwitchCommand.class,
      StatisticsCommand.class,
      SoakCommand.class,
    })
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine(new Main()).execute(arguments));
  }

  /** Returns a command line that prints expected failures as one message, without a stack trace. */
  static CommandLine createCommandLine(Object command) {
    return new CommandLine(command)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler((exception, commandLine, _) -> {
          if (exception instanceof TestbedException
              || exception instanceof IllegalArgumentException) {
            commandLine.getErr().println("error: " + exception.getMessage());
            return 1;
          }
          throw exception;
        });
  }
}
