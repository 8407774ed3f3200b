package io.crosswind.testbed.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.crosswind.testbed.client.QueryOutcome.Failed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Runs each query in a new psql process. Values must not contain the ASCII separators 29 to 31. */
public record PsqlClient(String url, Duration timeout) implements QueryClient {
  private static final String NULL_MARKER = "\u001d";
  private static final String RECORD_SEPARATOR = "\u001e";
  private static final String FIELD_SEPARATOR = "\u001f";
  private static final Pattern SQL_STATE = Pattern.compile("(?:ERROR|FATAL): +(\\w{5}):");

  @Override
  public QueryOutcome executeQuery(String sql) {
    try {
      Path errorFile = Files.createTempFile("psql", ".err");
      try {
        return runPsql(sql, errorFile);
      } finally {
        Files.delete(errorFile);
      }
    } catch (IOException e) {
      return new Failed(Failed.CONNECTION_FAILURE, "cannot run psql: " + e);
    }
  }

  private QueryOutcome runPsql(String sql, Path errorFile) throws IOException {
    var builder =
        new ProcessBuilder(
                "timeout",
                String.valueOf(timeout.toSeconds()),
                "psql",
                "--no-psqlrc",
                "--no-align",
                "--field-separator=" + FIELD_SEPARATOR,
                "--record-separator=" + RECORD_SEPARATOR,
                "--pset=null=" + NULL_MARKER,
                "--pset=footer=off",
                "--set=VERBOSITY=verbose",
                "--command=" + sql,
                url)
            .redirectError(errorFile.toFile());
    builder.environment().put("PGCLIENTENCODING", "UTF8");
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    int exitStatus = process.onExit().join().exitValue();
    String messages = Files.readString(errorFile);
    if (exitStatus != 0) {
      Matcher matcher = SQL_STATE.matcher(messages);
      return new Failed(
          matcher.find() ? matcher.group(1) : Failed.CONNECTION_FAILURE,
          "psql exited with status %d: %s".formatted(exitStatus, messages.strip()));
    }
    return new QueryOutcome.Succeeded(
        parseOutput(output), QueryOutcome.Timing.parseNotice(messages));
  }

  private static Answer parseOutput(String output) {
    // psql ends the last record with a newline instead of the record separator.
    List<String> records =
        Splitter.on(RECORD_SEPARATOR).splitToList(output.substring(0, output.length() - 1));
    Splitter fieldSplitter = Splitter.on(FIELD_SEPARATOR);
    var rows = new ArrayList<List<@Nullable String>>();
    for (String line : records.subList(1, records.size())) {
      var values = new ArrayList<@Nullable String>();
      for (String field : fieldSplitter.split(line)) {
        values.add(field.equals(NULL_MARKER) ? null : field);
      }
      rows.add(values);
    }
    return new Answer(fieldSplitter.splitToList(records.getFirst()), List.of(), rows);
  }
}
