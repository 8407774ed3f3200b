package io.crosswind.server.catalog;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Caches source states on disk, so that a node that restarts knows the sources that are down. */
final class StateStore {
  private static final Logger logger = LoggerFactory.getLogger(StateStore.class);
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** Holds the format version. A file of another version is not read. */
  private static final String FILE_SUFFIX = ".v1.json";

  private final Path directory;

  StateStore(Path directory) {
    this.directory = directory;
  }

  Optional<SourceState> loadState(String source) {
    Path file = directory.resolve(source + FILE_SUFFIX);
    try {
      return Optional.ofNullable(MAPPER.readValue(Files.readAllBytes(file), SourceState.class));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException failure) {
      logger.warn("ignoring the cached schema {}: {}", file, failure.getClass().getSimpleName());
      return Optional.empty();
    }
  }

  synchronized void saveState(String source, SourceState state) {
    try {
      Path temporaryFile = Files.createDirectories(directory).resolve(source + ".tmp");
      Files.write(temporaryFile, MAPPER.writeValueAsBytes(state));
      Files.move(
          temporaryFile, directory.resolve(source + FILE_SUFFIX), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException failure) {
      logger.warn("cannot cache the schema of source {}: {}", source, failure.toString());
    }
  }
}
