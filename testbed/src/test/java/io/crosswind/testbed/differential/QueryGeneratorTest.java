package io.crosswind.testbed.differential;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.testbed.client.Answer;
import io.crosswind.testbed.client.AnswerComparator;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.FleetSpec;
import io.crosswind.testbed.fleet.PostgresServer;
import io.crosswind.testbed.fleet.SourceSpec;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class QueryGeneratorTest {
  private static final int QUERY_COUNT = Integer.getInteger("queryCount", 1500);

  /** A difference that the generator itself causes would hide the real ones. */
  @Test
  void answersDoNotDependOnRowOrderOrPostgresPlan() throws SQLException {
    List<TestTable> tables = new SchemaGenerator(Long.getLong("schemaSeed", 1)).generateTables();
    var spec =
        FleetSpec.builder(List.of(new SourceSpec("shuffled", "us-east")))
            .setPostgresSettings(TestCluster.POSTGRES_SETTINGS)
            .build();
    try (Fleet fleet = Fleet.start(spec);
        var ordered = createSession(fleet.getReference());
        var shuffled = createSession(fleet.getServer("shuffled"))) {
      String script =
          ColumnType.DEFINITIONS
              + tables.stream().map(TestTable::formatReferenceScript).collect(joining());
      fleet.getReference().executeSql(script);
      fleet.getServer("shuffled").executeSql(script);
      for (TestTable table : tables) {
        fleet
            .getServer("shuffled")
            .executeSql(
                """
                CREATE TEMP TABLE copy AS SELECT * FROM %1$s t ORDER BY md5(t::text);
                TRUNCATE %1$s;
                INSERT INTO %1$s TABLE copy\
                """
                    .formatted(TestTable.quoteName(table.name())));
      }
      List<String> differences = new ArrayList<>();
      List<String> errors = new ArrayList<>();
      int nonEmptyCount = 0;
      for (int seed = 0; seed < QUERY_COUNT; seed++) {
        String sql = QueryGenerator.generateQuery(tables, seed).toString();
        QueryOutcome expected = ordered.executeQuery(sql, Map.of());
        QueryOutcome actual =
            shuffled.executeQuery(sql, Map.of("enable_hashjoin", "off", "enable_hashagg", "off"));
        if (expected instanceof QueryOutcome.Succeeded(Answer answer, _)
            && actual instanceof QueryOutcome.Succeeded) {
          nonEmptyCount += answer.rows().isEmpty() ? 0 : 1;
          AnswerComparator.EXACT
              .findDifference(sql, expected, actual)
              .ifPresent(description -> differences.add(description + "\n" + sql + "\n"));
        } else if (expected instanceof QueryOutcome.Failed(String state, _)
            && !state.equals("57014")) {
          errors.add(expected + "\n");
        }
      }
      assertThat(differences).isEmpty();
      assertThat(errors).hasSizeLessThan(QUERY_COUNT / 50);
      assertThat(nonEmptyCount).isGreaterThan(QUERY_COUNT / 2);
    }
  }

  @Test
  void shrinksToThePartThatFails() {
    List<TestTable> tables = new SchemaGenerator(1).generateTables();
    Predicate<String> isFailing = sql -> sql.contains("NOT IN (SELECT");
    Fragment query =
        LongStream.range(0, 1000)
            .mapToObj(seed -> QueryGenerator.generateQuery(tables, seed))
            .filter(candidate -> isFailing.test(candidate.toString()))
            .max(Comparator.comparingInt(candidate -> candidate.toString().length()))
            .orElseThrow();
    String shrunk = query.shrinkWhile(isFailing, 300).toString();
    assertThat(shrunk).matches(isFailing).hasSizeLessThan(query.toString().length() / 4);
  }

  private static SettingsSession createSession(PostgresServer server) {
    return new SettingsSession(server::openAdminConnection, Duration.ofMillis(250));
  }
}
