package io.crosswind.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.dialect.mysql.StatementTemplate;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.config.SourceUrl;
import org.junit.jupiter.api.Test;

class SourceErrorsTest {
  private static final ServerConfig SERVER =
      new ServerConfig(
          "my",
          "my",
          "eu",
          false,
          SourceUrl.parseUrl("mysql://reader@localhost/db"),
          null,
          null,
          null);

  @Test
  void keepsTheCausesThatChooseARetry() {
    QueryError sizeError = StatementTemplate.createSizeError("too many keys").getError();
    assertThat(SourceErrors.nameSource(SERVER, sizeError).cause())
        .isEqualTo(QueryError.Cause.OVERSIZED_PARAMETERS);
    QueryError guardError =
        QueryError.of(SqlState.CHECK_VIOLATION, "an undeclared value")
            .withCause(QueryError.Cause.PARTITION_GUARD);
    assertThat(SourceErrors.nameSource(SERVER, guardError).cause())
        .isEqualTo(QueryError.Cause.PARTITION_GUARD);
  }
}
