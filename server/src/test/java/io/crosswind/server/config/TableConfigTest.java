package io.crosswind.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableConfigTest {
  @Test
  void onlyARemovedCopyMayLoseItsRows(@TempDir Path directory) throws IOException {
    TableConfig table = createConfig(directory, "a", "b").tables().getFirst();

    assertThat(table.listMovedSources(createConfig(directory, "c", "b"))).containsExactly("a");
    assertThat(table.listMovedSources(createConfig(directory, "b", "a"))).isEmpty();
  }

  private static ClusterConfig createConfig(Path directory, String firstCopy, String secondCopy)
      throws IOException {
    return TestConfigs.createConfig(
        Files.createTempDirectory(directory, "config"),
        1,
        """
        sources:
          - {name: a, region: r0, url: 'postgresql://reader@127.0.0.1/a'}
          - {name: b, region: r0, url: 'postgresql://reader@127.0.0.1/b'}
          - {name: c, region: r0, url: 'postgresql://reader@127.0.0.1/c'}
        tables:
          - {name: fees, copies: [{source: %s}, {source: %s}]}
        """
            .formatted(firstCopy, secondCopy));
  }
}
