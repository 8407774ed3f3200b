package io.crosswind.server.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.source.SourceSchema;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads the cached schemas that earlier builds wrote. */
class StateStoreTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"0.2.0, 2", "0.3.0, 7"})
  void readsTheSchemaOfAnEarlierRelease(String archiveSuffix, int version) throws IOException {
    assertThat(loadSchema(readCache(archiveSuffix, version), version).tables())
        .extracting(table -> table.name().name())
        .contains("customers");
  }

  @Test
  void readsASchemaWithoutWriteConstraints() throws IOException {
    JsonNode cache = readCache("log_v4", 5);
    cache
        .findParents("writeConstraints")
        .forEach(type -> ((ObjectNode) type).remove("writeConstraints"));

    SourceSchema.Type domain = loadSchema(cache, 2).types().getFirst();
    assertThat(domain.defaultSql()).isEqualTo("1");
    assertThat(domain.writeConstraints()).isEmpty();
  }

  @Test
  void mergesAMultirangeOfAnOldCacheWithThatOfANewImport() throws IOException {
    var merger =
        new TypeMerger(
            Map.of(
                "cached",
                loadSchema(readCache("log_v3", 3), 2),
                "imported",
                loadSchema(readCache("log_v4", 5), 7)),
            Set.of());
    ValueType type = ValueType.of("public.timemultirange");

    for (String source : List.of("cached", "imported")) {
      assertThat(merger.getSourceTypes(source).createField("hours", type, false, "hours").type())
          .isEqualTo(type);
    }
    assertThat(merger.findSourceName(type.name(), "cached")).contains(type.name());
  }

  private static JsonNode readCache(String archiveSuffix, int version) throws IOException {
    try (var archive =
        FileSystems.newFileSystem(
            Path.of("src/test/resources/data_directory_%s.zip".formatted(archiveSuffix)))) {
      return new ObjectMapper()
          .readTree(
              Files.readString(archive.getPath("n0/catalog/crm.v%d.json".formatted(version))));
    }
  }

  private SourceSchema loadSchema(JsonNode cache, int version) throws IOException {
    Path cacheDirectory = Files.createDirectory(directory.resolve("catalog" + version));
    Files.writeString(cacheDirectory.resolve("crm.v%d.json".formatted(version)), cache.toString());
    return requireNonNull(new StateStore(cacheDirectory).loadState("crm").orElseThrow().schema());
  }
}
