package io.crosswind.server.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crosswind.planner.schema.TableName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps source states on disk, so that a restart loses neither bindings nor sources that are down.
 */
final class StateStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateStore.class);
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** Holds the format version. */
  private static final String FILE_SUFFIX = ".v2.json";

  private static final String VERSION_1_SUFFIX = ".v1.json";

  private final Path directory;
  private boolean isClosed;

  StateStore(Path directory) {
    this.directory = directory;
  }

  Optional<SourceState> loadState(String source) {
    Path file = directory.resolve(source + FILE_SUFFIX);
    try {
      return Optional.ofNullable(MAPPER.readValue(Files.readAllBytes(file), SourceState.class));
    } catch (NoSuchFileException _) {
      return loadVersion1State(source);
    } catch (IOException failure) {
      LOGGER.warn("ignoring the cached schema {}: {}", file, failure.getClass().getSimpleName());
      return Optional.empty();
    }
  }

  /** Keeps the tables that names stood for. The schema is imported again. */
  private Optional<SourceState> loadVersion1State(String source) {
    try {
      JsonNode state =
          MAPPER.readTree(Files.readAllBytes(directory.resolve(source + VERSION_1_SUFFIX)));
      List<TableName> tables = new ArrayList<>();
      for (JsonNode table : state.path("schema").path("tables")) {
        tables.add(MAPPER.treeToValue(table.path("name"), TableName.class));
      }
      return Optional.of(
          SourceState.create(
              null,
              TableBindings.EMPTY.bindTables(tables, Set.of(), 0),
              List.of(),
              null,
              List.of()));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Waits for a running save, and ignores later ones. */
  synchronized void close() {
    isClosed = true;
  }

  synchronized void saveState(String source, SourceState state) {
    if (isClosed) {
      return;
    }
    try {
      Path temporaryFile = Files.createDirectories(directory).resolve(source + ".tmp");
      Files.write(
          temporaryFile,
          MAPPER.writeValueAsBytes(state),
          StandardOpenOption.CREATE,
          StandardOpenOption.TRUNCATE_EXISTING,
          StandardOpenOption.WRITE,
          StandardOpenOption.DSYNC);
      Files.move(
          temporaryFile, directory.resolve(source + FILE_SUFFIX), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException failure) {
      LOGGER.warn("cannot cache the schema of source {}: {}", source, failure.toString());
    }
  }
}
