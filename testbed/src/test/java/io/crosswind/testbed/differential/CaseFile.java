package io.crosswind.testbed.differential;

import static java.util.stream.Collectors.partitioningBy;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * The paragraphs of {@code cases/TOPIC.sql}, without the first, which describes the file.
 *
 * @param schemaBlocks the paragraphs that start with {@link #SITES}
 * @param scripts the other paragraphs, each of which is a psql script
 */
record CaseFile(String topic, List<String> schemaBlocks, List<String> scripts) {
  static final Pattern SITES = Pattern.compile("-- (only )?at (.*)");

  private static final String SHARED_SCHEMA = "schema";
  private static final Path DIRECTORY =
      Path.of(URI.create(CaseFile.class.getResource("cases").toString()));

  /** Reads the shared schema, then each file whose topic passes {@code isSelected}. */
  static List<CaseFile> readFiles(Predicate<String> isSelected) {
    try {
      List<CaseFile> files = new ArrayList<>(List.of(readFile(SHARED_SCHEMA)));
      for (Path path : MoreFiles.listFiles(DIRECTORY).stream().sorted().toList()) {
        String topic = MoreFiles.getNameWithoutExtension(path);
        if (!topic.equals(SHARED_SCHEMA) && isSelected.test(topic)) {
          files.add(readFile(topic));
        }
      }
      return files;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static CaseFile readFile(String topic) throws IOException {
    Map<Boolean, List<String>> blocks =
        Splitter.on("\n\n")
            .splitToStream(Files.readString(DIRECTORY.resolve(topic + ".sql")))
            .skip(1)
            .collect(partitioningBy(block -> SITES.matcher(block).lookingAt()));
    return new CaseFile(
        topic, blocks.getOrDefault(true, List.of()), blocks.getOrDefault(false, List.of()));
  }
}
