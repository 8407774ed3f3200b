package io.crosswind.server.telemetry;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.cost.Quantity;
import io.crosswind.planner.cost.WorkModel;
import io.crosswind.server.exchange.RecordCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkModelFileTest {
  /** The records that the first release stored. */
  record FirstContents(int formatVersion, List<FirstEstimate> estimates) {}

  record FirstEstimate(
      long shape,
      int sampleCount,
      FirstRegression rows,
      FirstRegression width,
      FirstRegression time) {}

  record FirstRegression(
      float weight, float meanX, float meanY, float varianceX, float covariance, float varianceY) {}

  @TempDir private Path directory;

  @Test
  void restoresSavedModelAndIgnoresTruncatedFile() throws IOException {
    Path path = directory.resolve("work-model.gz");
    var saved = new WorkModel();
    var _ = saved.recordSample(new WorkModel.Sample(Quantity.Kind.FILTERED_ROWS.of(1), 2, 3, 1));
    new WorkModelFile(path, saved).saveModel();
    assertThat(loadModel(path).listCorrections()).isEqualTo(saved.listCorrections());

    Files.write(path, Arrays.copyOf(Files.readAllBytes(path), (int) Files.size(path) - 3));
    assertThat(loadModel(path).listCorrections()).isEmpty();
  }

  @Test
  void discardsFileWhoseTimesIncludeStorageWait() throws IOException {
    Path path = directory.resolve("work-model.gz");
    var stored = new FirstRegression(3, 1, 2, 0, 0, 0);

    var contents = new FirstContents(1, List.of(new FirstEstimate(7, 3, stored, stored, stored)));
    try (var output = new GZIPOutputStream(Files.newOutputStream(path))) {
      output.write(RecordCodec.encodeValue(FirstContents.class, contents));
    }
    assertThat(loadModel(path).listCorrections()).isEmpty();
  }

  private static WorkModel loadModel(Path path) {
    var model = new WorkModel();
    new WorkModelFile(path, model).loadModel();
    return model;
  }
}
