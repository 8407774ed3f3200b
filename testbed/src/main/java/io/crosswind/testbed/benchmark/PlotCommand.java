package io.crosswind.testbed.benchmark;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code plot} command. */
@Command(name = "plot", description = "Draws CSV files of 'benchmark' as one SVG chart.")
public final class PlotCommand implements Callable<Integer> {
  @Parameters(arity = "1..*", paramLabel = "CSV", description = "Lines of series,category,value.")
  private List<Path> inputFiles = List.of();

  @Option(names = "--title", description = "The quantity and its unit.")
  private String title = "";

  @Option(names = "--output", description = "The SVG file (default: ${DEFAULT-VALUE}).")
  private Path outputFile = Path.of("plot.svg");

  @Override
  public Integer call() throws IOException {
    var table = new ChartTable();
    for (Path file : inputFiles) {
      checkArgument(Files.isReadable(file), "cannot read %s", file);
      table.addFile(file);
    }
    checkArgument(!table.values().isEmpty(), "no values in %s", inputFiles);
    Files.writeString(outputFile, SvgChart.drawChart(title, table));
    return 0;
  }
}
