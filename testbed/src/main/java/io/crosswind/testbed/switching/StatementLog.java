package io.crosswind.testbed.switching;

import static java.nio.charset.StandardCharsets.UTF_8;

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
      Map.of("log_min_duration_statement", "2ms", "log_parameter_max_length", "32");

  /** A completed statement, and the entry after it that ends with the two addresses of a chunk. */
  private static final Pattern COMPLETED_CHUNK =
      Pattern.compile(
          "LOG: +duration: \\S+ ms +execute (?:.|\\n\\t)*+\\n.*DETAIL: .*\\$\\d+ = '(\\(\\d+,0\\))', \\$\\d+ = '\\(\\d+,\\d+\\)'");

  private final Path file;
  private final long startOffset;

  StatementLog(Path file) throws IOException {
    this.file = file;
    startOffset = Files.size(file);
  }

  /** Returns the first address of each completed chunk, once for each time that it completed. */
  Multiset<String> readCompletedChunks() throws IOException {
    return findCompletedChunks(
        MoreFiles.asByteSource(file).slice(startOffset, Long.MAX_VALUE).asCharSource(UTF_8).read());
  }

  static Multiset<String> findCompletedChunks(String log) {
    return HashMultiset.create(
        COMPLETED_CHUNK.matcher(log).results().map(match -> match.group(1)).toList());
  }
}
