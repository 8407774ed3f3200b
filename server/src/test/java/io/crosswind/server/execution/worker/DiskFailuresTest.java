package io.crosswind.server.execution.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.crosswind.planner.error.QueryError;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.TestConfigs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskFailuresTest {
  @ParameterizedTest
  @CsvSource({
    "53100, true, 2, TRANSIENT",
    "53100, false, 2, PERMANENT",
    "53100, true, 1, PERMANENT",
    "22012, true, 2, PERMANENT"
  })
  void retriesOnlyIfTheDiskHasFailedAndAnotherNodeIsAvailable(
      String sqlState,
      boolean isDiskFull,
      int nodeCount,
      QueryError.Kind expectedKind,
      @TempDir Path directory)
      throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, nodeCount, "sources: []");
    var hasDiskProblem = new AtomicBoolean();
    Membership membership =
        Reflection.newProxy(
            Membership.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "checkDisk" -> hasDiskProblem.getAndSet(isDiskFull);
                  case "hasDiskProblem" -> hasDiskProblem.get();
                  case "isDraining" -> hasDiskProblem.get() && arguments[0].equals("n0");
                  case "isAlive" -> true;
                  case "listNodes" -> config.nodes();
                  default -> throw new UnsupportedOperationException(method.getName());
                });

    QueryError error = DiskFailures.classifyError(QueryError.of(sqlState, "failed"), membership);

    assertThat(error.kind()).isEqualTo(expectedKind);
  }
}
