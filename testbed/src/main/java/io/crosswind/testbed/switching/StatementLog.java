package io.crosswind.testbed.switching;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;

/** The statements that one PostgreSQL server logs as completed after this object is created. */
final class StatementLog {
  /** Logs each completed chunk. A cancelled statement is logged as an error instead. */
  static final Map<String, String> SETTINGS =
      Map.of("log_min_duration_statement", "2ms", "log_parameter_max_length", "0");

  private static final Pattern ENTRY_START = Pattern.compile("\n(?!\t)");
  private static final Pattern COMPLETION = Pattern.compile("LOG: +duration: \\S+ ms +execute ");

  /** The bounds of one chunk, which the first and the last chunk have only one of. */
  private static final Pattern PAGE_RANGE =
      Pattern.compile(
          "ctid\"? >= '\\(\\d+,0\\)'(?:[^']{0,20}AND[^']{0,20}ctid\"? < '\\(\\d+,0\\)')?|ctid\"? < '\\(\\d+,0\\)'");

  private final Path file;
  private final long startOffset;

  StatementLog(Path file) throws IOException {
    this.file = file;
    startOffset = Files.size(file);
  }

  /** Returns the page range of each completed chunk, once for each time that it completed. */
  Multiset<String> readCompletedChunks() throws IOException {
    return findCompletedChunks(
        MoreFiles.asByteSource(file).slice(startOffset, Long.MAX_VALUE).asCharSource(UTF_8).read());
  }

  static Multiset<String> findCompletedChunks(String log) {
    Multiset<String> ranges = HashMultiset.create();
    for (String entry : Splitter.on(ENTRY_START).split(log)) {
      if (COMPLETION.matcher(entry).find()) {
        PAGE_RANGE.matcher(entry).results().forEach(match -> ranges.add(match.group()));
      }
    }
    return ranges;
  }
}
