package io.crosswind.server.analysis;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.dialect.PostgresDialect;
import io.crosswind.planner.request.PlanningRequest;
import io.crosswind.planner.rules.QueryBinder;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.PendingImports;
import io.crosswind.planner.schema.SourceProfile;
import io.crosswind.planner.schema.UserType;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Decides for each expression which of five sources may evaluate it. */
class PortabilityTest {
  private static final List<SourceProfile> PROFILES =
      List.of(
          new SourceProfile("same", 15, true, "UTF8"),
          new SourceProfile("locale", 15, false, "UTF8"),
          new SourceProfile("latin1", 15, false, "LATIN1"),
          new SourceProfile("version", 14, true, "UTF8"),
          new SourceProfile("zone", 15, true, "UTF8"));
  private static AlgebraFixture fixture;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws IOException {
    fixture = new AlgebraFixture(directory, AlgebraFixture.readResource("schema.sql"));
  }

  @AfterAll
  static void stopServers() {
    fixture.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          id + 1 > k AND t = 'x' AND v IN ('a', 'b'); same locale latin1 version zone
          t = 'é'; same locale version zone
          t LIKE 'x%'; same locale version zone
          t < 'x'; same version zone
          ROW(makeaclitem(id::oid, 10, 'SELECT', false))::text; ``
          lower(t); same version zone
          t COLLATE "C" < 'x'; same locale version zone
          t COLLATE caseless = 'x'; ``
          n ^ 2; same locale latin1 zone
          t::integer; same locale latin1 zone
          to_timestamp(id) > timestamptz '2020-01-01'; same locale latin1 zone
          (date '2020-01-01' + id)::timestamptz; same locale latin1 version
          date '2020-01-01' + id < now(); same locale latin1 version
          t::timestamptz; ``
          timestamp '2020-01-01' AT TIME ZONE t; ``
          to_char(date '2020-01-01' + id, 'TMMonth YYYY'); ``
          m = 'ok'; same
          random() < n; ``
          current_setting(t); ``
          id::money; ``
          xmlelement(NAME p, id); ``
          """)
  void expressionRunsOnlyWhereItMeansTheSame(String expression, String expectedSources) {
    PlanningRequest request = fixture.createRequest("SELECT " + expression + " FROM a", Set.of());
    Relation relation =
        QueryBinder.bindQuery(request, new VariableAllocator(request.nextVariableId()));
    var catalog =
        new Catalog(
            1,
            request.catalog().locale(),
            request.catalog().tables(),
            Maps.uniqueIndex(PROFILES, SourceProfile::name),
            List.of(new UserType("public.mood", "", Map.of("same", "other.mood"))),
            List.of(),
            Map.of(),
            PROFILES.getFirst(),
            PendingImports.NONE);
    var dialect =
        new PostgresDialect(catalog, request.settings(), (sources, _) -> !sources.contains("zone"));
    assertThat(
            PROFILES.stream()
                .map(SourceProfile::name)
                .filter(source -> dialect.canEvaluateOperator(relation, source))
                .collect(joining(" ")))
        .isEqualTo(expectedSources);
  }
}
