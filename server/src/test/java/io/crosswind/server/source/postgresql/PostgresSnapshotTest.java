package io.crosswind.server.source.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PostgresSnapshotTest {
  @ParameterizedTest
  @CsvSource({"25P04, PERMANENT", "57P01, TRANSIENT", "40001, TRANSIENT"})
  void retriesAFatalErrorUnlessItIsTheTransactionTimeout(
      String sqlState, QueryError.Kind expectedKind) {
    var fatal = new QueryException(QueryError.of(sqlState, "").withKind(QueryError.Kind.TRANSIENT));
    assertThat(PostgresSnapshot.classifyFailure(fatal).getError().kind()).isEqualTo(expectedKind);
  }
}
