package io.crosswind.server.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  /** Holds the format version. No release wrote versions 3 to 6. */
  private static final String FILE_SUFFIX = ".v9.json";

  /** Version 8 lacks the delimiters of types, and the candidate columns of declarations. */
  private static final String VERSION_8_SUFFIX = ".v8.json";

  /** Version 7 lacks the log's ID. A file of version 7 or 8 is deleted once it has a successor. */
  private static final String VERSION_7_SUFFIX = ".v7.json";

  /** Version 2 lacks some components, which read as empty. */
  private static final String VERSION_2_SUFFIX = ".v2.json";

  /** Version 2 of the bindings lacks the removals, and version 1 also the known columns. */
  private static final String BINDINGS_SUFFIX = ".v3.json";

  private static final String VERSION_1_SUFFIX = ".v1.json";

  private static final String LOCALE_FILE = "default-locale-v1.json";

  /** Has the states that earlier releases cached. */
  private final Path directory;

  /** Has what cannot be imported again. */
  private final Path bindingsDirectory;

  /** Is in {@link #bindingsDirectory}, because a schema has the record of renames. */
  private final Path statesDirectory;

  private final Map<String, TableBindings> savedBindings = new HashMap<>();
  private boolean isClosed;

  StateStore(Path directory) {
    this.directory = directory;
    bindingsDirectory = directory.resolveSibling(directory.getFileName() + "-bindings");
    statesDirectory = bindingsDirectory.resolve("schemas");
  }

  Optional<SourceState> loadState(String source) {
    return readFile(statesDirectory.resolve(source + FILE_SUFFIX), SourceState.class)
        .or(() -> readEarlierState(source + VERSION_8_SUFFIX))
        .or(() -> readEarlierState(source + VERSION_7_SUFFIX))
        .or(() ->
            readFile(bindingsDirectory.resolve(source + BINDINGS_SUFFIX), TableBindings.class)
                .or(() ->
                    readFile(
                        bindingsDirectory.resolve(source + VERSION_2_SUFFIX), TableBindings.class))
                .or(() ->
                    readFile(
                        bindingsDirectory.resolve(source + VERSION_1_SUFFIX), TableBindings.class))
                .map(bindings -> SourceState.create(null, bindings, List.of(), null, List.of())))
        .or(() -> readEarlierState(source + VERSION_2_SUFFIX))
        .or(() -> loadVersion1State(source));
  }

  private Optional<SourceState> readEarlierState(String fileName) {
    return readFile(directory.resolve(fileName), SourceState.class)
        .map(SourceState::markChecksUnverified);
  }

  /** Returns the last default locale that no missing source could change. */
  Optional<DatabaseLocale> loadDecidedLocale() {
    return readFile(bindingsDirectory.resolve(LOCALE_FILE), DatabaseLocale.class);
  }

  synchronized void saveDecidedLocale(DatabaseLocale locale) {
    if (isClosed) {
      return;
    }
    try {
      writeFile(bindingsDirectory, LOCALE_FILE, locale);
    } catch (IOException failure) {
      LOGGER.warn("cannot store the default locale: {}", failure.toString());
    }
  }

  private static <T> Optional<T> readFile(Path file, Class<T> type) {
    try {
      return Optional.ofNullable(MAPPER.readValue(Files.readAllBytes(file), type));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException failure) {
      LOGGER.warn("ignoring {}: {}", file, failure.getClass().getSimpleName());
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
              TableBindings.EMPTY.bindTables(tables, Set.of(), 0, null, Map.of()),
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
      if (!state.bindings().equals(savedBindings.get(source))) {
        writeFile(bindingsDirectory, source + BINDINGS_SUFFIX, state.bindings());
        savedBindings.put(source, state.bindings());
      }
      writeFile(statesDirectory, source + FILE_SUFFIX, state);
      Files.deleteIfExists(directory.resolve(source + VERSION_8_SUFFIX));
      Files.deleteIfExists(directory.resolve(source + VERSION_7_SUFFIX));
    } catch (IOException failure) {
      LOGGER.warn("cannot cache the schema of source {}: {}", source, failure.toString());
    }
  }

  private static void writeFile(Path parent, String name, Object value) throws IOException {
    DurableFiles.writeFile(
        Files.createDirectories(parent).resolve(name), MAPPER.writeValueAsBytes(value));
  }
}
