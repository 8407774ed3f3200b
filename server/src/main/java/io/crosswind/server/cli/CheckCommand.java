package io.crosswind.server.cli;

import io.crosswind.server.catalog.SourceChecker;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.source.postgresql.PostgresDriver;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
    name = "check",
    description = "Validates the configuration file, connects to each source and reports problems.")
final class CheckCommand implements Callable<Integer> {
  @Mixin private ConfigOption configOption = new ConfigOption();

  @Override
  public Integer call() {
    ClusterConfig config = configOption.loadConfig();
    PrintWriter output = new PrintWriter(System.out, true, Charset.defaultCharset());
    output.printf(
        "%s: valid; nodes: %d, sources: %d, tables: %d, views: %d%n",
        configOption.file,
        config.nodes().size(),
        config.sources().size(),
        config.tables().size(),
        config.views().size());
    boolean isValid =
        new SourceChecker(new PostgresDriver(System::getenv)).checkSources(config, output);
    output.flush();
    return isValid ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
