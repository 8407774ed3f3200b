package io.crosswind.server.execution.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.concurrent.CancellationToken;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StageInputsTest {
  /** A transient error would repeat the plan, whereas this cause plans without the parameter. */
  @Test
  void parameterAboveTheLimitIsOversizedAndNotTransient(@TempDir Path directory) {
    Batch batch = BatchBuilder.createBatches(1, List.of(List.of("x".repeat(1 << 20)))).getFirst();
    try (Spool spool = new SpoolFactory(directory, 1L << 30, 1L << 30).createSpool()) {
      for (int index = 0; index < 129; index++) {
        spool.append(batch);
      }
      spool.finish();

      assertThatExceptionOfType(QueryException.class)
          .isThrownBy(() -> StageInputs.collectParameter(List.of(spool), new CancellationToken()))
          .satisfies(failure -> {
            assertThat(failure.getError().cause()).isEqualTo(QueryError.Cause.OVERSIZED_PARAMETERS);
            assertThat(failure.getError().kind()).isEqualTo(QueryError.Kind.PERMANENT);
          });
    }
  }
}
