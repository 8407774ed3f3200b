package io.crosswind.server.telemetry;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.cost.WorkModel;
import io.crosswind.planner.plan.WorkEstimate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkModelFileTest {
  @TempDir private Path directory;

  @Test
  void restoresSavedModelAndIgnoresTruncatedFile() throws IOException {
    Path path = directory.resolve("work-model.gz");
    var saved = new WorkModel();
    saved.recordWork(
        7, new WorkEstimate.Work(10, 100, 0.1), new WorkEstimate.Work(40, 900, 0.3), 1);
    new WorkModelFile(path, saved).saveModel();
    assertThat(loadModel(path).listEstimates()).isEqualTo(saved.listEstimates());

    Files.write(path, Arrays.copyOf(Files.readAllBytes(path), (int) Files.size(path) - 3));
    assertThat(loadModel(path).listEstimates()).isEmpty();
  }

  private static WorkModel loadModel(Path path) {
    var model = new WorkModel();
    new WorkModelFile(path, model).loadModel();
    return model;
  }
}
