package io.crosswind.testbed.fleet;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Converts between core numbers and the kernel's list format, such as {@code 0-3,8}. */
public final class CoreList {
  private static final String ALLOWED_CORES_KEY = "Cpus_allowed_list:";

  private CoreList() {}

  public static List<Integer> parse(String text) {
    var cores = new ArrayList<Integer>();
    for (String range : Splitter.on(',').trimResults().omitEmptyStrings().split(text)) {
      checkArgument(range.matches("\\d{1,4}(-\\d{1,4})?"), "expected cores as 0-3,8, got %s", text);
      List<Integer> bounds = Splitter.on('-').splitToStream(range).map(Integer::valueOf).toList();
      checkArgument(bounds.getFirst() <= bounds.getLast(), "core range %s is descending", range);
      IntStream.rangeClosed(bounds.getFirst(), bounds.getLast()).forEach(cores::add);
    }
    return cores;
  }

  public static String format(List<Integer> cores) {
    return Joiner.on(',').join(cores);
  }

  /** Returns the cores on which this process may run. */
  public static List<Integer> readAllowedCores() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith(ALLOWED_CORES_KEY))
        .flatMap(line -> CoreList.parse(line.substring(ALLOWED_CORES_KEY.length())).stream())
        .toList();
  }
}
