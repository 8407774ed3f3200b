package io.crosswind.server.node;

import static io.crosswind.server.node.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SourceFunctionTest {
  private static final String TEXT_TABLES =
      """
      CREATE EXTENSION pg_trgm; CREATE EXTENSION unaccent; CREATE EXTENSION tablefunc; CREATE EXTENSION intarray;
      CREATE TABLE firms AS SELECT id, 'Société ' || md5(id::text) AS name FROM generate_series(1, 20000) id;
      CREATE INDEX firms_name ON firms USING gin (name gin_trgm_ops);
      GRANT SELECT ON firms TO reader; ANALYZE;
      """;
  private static final String SPATIAL_TABLES =
      """
      CREATE EXTENSION postgis;
      CREATE TABLE stops AS SELECT id, ST_SetSRID(ST_MakePoint(id % 173 / 10.0, id / 173 / 10.0), 4326)::geometry(Point, 4326) AS location
        FROM generate_series(1, 20000) id;
      CREATE INDEX stops_location ON stops USING gist (location);
      CREATE TABLE zones AS SELECT id, ST_MakeEnvelope(id, 0, id + 0.55, 0.55, 4326) AS area FROM generate_series(1, 3) id;
      CREATE TABLE tours AS SELECT id, ARRAY[ST_MakePoint(id, 1), ST_MakePoint(id, 2)] AS points,
        format('POINT(%s 1)', id) AS wkt, ST_MakePoint(id, 1)::geography AS start FROM generate_series(1, 3) id;
      GRANT SELECT ON stops, zones, tours TO reader; ANALYZE;
      """;

  private static TestCluster cluster;
  private static boolean hasPostgis;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.startSecuredWithConfig(UnaryOperator.identity());
    hasPostgis =
        cluster
                .getSource()
                .queryLong("SELECT count(*) FROM pg_available_extensions WHERE name = 'postgis'")
            > 0;
    for (String database : List.of("sales", "postgres")) {
      cluster.getSource().executeScript(database, TEXT_TABLES + (hasPostgis ? SPATIAL_TABLES : ""));
    }
    TestPostgres.waitUntil(
        () -> cluster.runQuery(0, "SELECT count(*) FROM sales.firms").equals("20000"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM sales.firms WHERE name % 'c4ca4238a0b923820dcc509a6f758' ORDER BY id",
        "SELECT count(*) FROM sales.firms WHERE id < 900 AND unaccent(name) LIKE unaccent('Sociéte a%')",
        "SELECT id, similarity(name, 'c81e728d') FROM sales.firms ORDER BY name <-> 'c81e728d', id LIMIT 3",
        "SELECT c.name, unaccent(f.name) FROM customers c JOIN sales.firms f USING (id) ORDER BY id",
        "SELECT c.id, unaccent(f.name) FROM customers c LEFT JOIN sales.firms f ON f.id = c.id - 10 ORDER BY 1",
        "SELECT c.id, unaccent(coalesce(f.name, 'é')) FROM sales.firms f LEFT JOIN customers c USING (id) WHERE f.id < 30 ORDER BY f.id",
        "SELECT left(unaccent(name), 9), count(*) FROM sales.firms GROUP BY 1 ORDER BY 1",
        "SELECT id, CASE WHEN id < 3 THEN unaccent(name) END FROM sales.firms WHERE id < 5 ORDER BY id",
        "SELECT id FROM customers c WHERE EXISTS (SELECT FROM sales.firms f WHERE f.id = c.id AND unaccent(f.name) LIKE '%e c%') ORDER BY id",
        "SELECT id FROM sales.firms WHERE name % ANY (ARRAY['c4ca4238a0b923820dcc509a6f758', 'c81e728d9d4c2f636f067f89cc1']) ORDER BY id",
        "SELECT id FROM customers WHERE ARRAY[id] <@ ARRAY[2, 3] ORDER BY id",
        "SELECT 7 % 4, point(0, 0) <-> '(3,4)', 'a' || 'b'"
      })
  void callsTextFunctionsAtTheSource(String sql) throws SQLException {
    assertSameRows(sql);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, ST_AsText(location), location::text, location FROM sales.stops WHERE id < 5 ORDER BY id",
        "SELECT count(*) FROM sales.stops WHERE location && ST_MakeEnvelope(0, 0, 2, 2, 4326)",
        "SELECT id FROM sales.stops WHERE ST_DWithin(location::geography, 'SRID=4326;POINT(3 3)', 12000) ORDER BY id",
        "SELECT id FROM sales.stops ORDER BY location <-> ST_SetSRID(ST_MakePoint(5.01, 5.02), 4326) LIMIT 3",
        "SELECT c.name, ST_X(location), ST_AsGeoJSON(location, 2) FROM customers c JOIN sales.stops USING (id) ORDER BY id",
        "SELECT sum(ST_Distance(location, 'SRID=4326;POINT(1 1)')::numeric(9, 3)) FROM sales.stops",
        "SELECT wkt::geography, wkt::varchar::geometry, ARRAY[wkt]::geometry[] FROM sales.tours ORDER BY id",
        "SELECT c.name, t.wkt::geography FROM customers c JOIN sales.tours t USING (id) ORDER BY id",
        "SELECT cardinality(points), points[2] FROM customers c LEFT JOIN sales.tours USING (id) ORDER BY id",
        "SELECT id, ARRAY[start, start] FROM customers c JOIN sales.tours USING (id) WHERE random() >= 0 ORDER BY id",
        "SELECT id FROM sales.stops WHERE location IN ('SRID=4326;POINT(0.1 0)', 'SRID=4326;POINT(0.2 0)') ORDER BY id",
        "SELECT name, location IN ('SRID=4326;POINT(0.1 0)', NULL) FROM customers JOIN sales.stops USING (id) ORDER BY id",
        "SELECT name, ST_MakePoint(2, 1) = ANY (points) FROM customers JOIN sales.tours USING (id) ORDER BY id",
        "SELECT round(ST_X(ST_Transform(location, '+proj=merc +datum=WGS84'))) FROM sales.stops WHERE id = 50",
        "SELECT z.id, count(*) FROM sales.zones z JOIN sales.stops s ON ST_Intersects(z.area, s.location) GROUP BY 1 ORDER BY 1"
      })
  void callsPostgisAtTheSource(String sql) throws SQLException {
    assumeTrue(hasPostgis, "PostGIS is not installed");
    assertSameRows(sql);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT ST_Extent(location), ST_AsText(ST_Centroid(ST_Collect(location))) FROM sales.stops",
        "SELECT ST_Union(location), ST_Extent(location) FROM sales.stops WHERE id < 0",
        "SELECT ST_AsText(ST_Union(area)), count(*), ST_Extent(area), ST_3DExtent(area), ST_Collect(area), ST_MemCollect(area), ST_MemUnion(area),"
            + " ST_MakeLine(area), ST_Polygonize(area), ST_ClusterIntersecting(area), ST_ClusterWithin(area, 1), ST_Union(area, 1) FROM sales.zones WHERE false",
        "SELECT id, ST_Extent(area) FROM sales.zones WHERE 1 = 0 GROUP BY ROLLUP (id)",
        "SELECT ST_Extent(area) FROM sales.zones WHERE 1 = 0",
        "SELECT ST_AsText(ST_Union(area)), ST_AsText(ST_Union(area, 0.5)) FROM sales.zones",
        "SELECT id % 3, ST_AsText(ST_MakeLine(location ORDER BY id DESC) FILTER (WHERE id <> 7)) FROM sales.stops WHERE id < 20 GROUP BY 1 ORDER BY 1",
        "SELECT ST_MakeLine(location) FROM (SELECT location FROM sales.stops WHERE id < 20 ORDER BY id DESC) sorted",
        "SELECT id % 3, ST_MakeLine(location) FROM (SELECT * FROM sales.stops WHERE id < 20 ORDER BY id % 3, id DESC) sorted GROUP BY 1 ORDER BY 1",
        "SELECT id, ST_Extent(area) OVER (ORDER BY id) FROM sales.zones ORDER BY id",
        "SELECT c.name, extent FROM customers c JOIN (SELECT id % 5 AS id, ST_Extent(location) AS extent FROM sales.stops GROUP BY 1) e USING (id) ORDER BY id"
      })
  void callsPostgisAggregatesAtTheSource(String sql) throws SQLException {
    assumeTrue(hasPostgis, "PostGIS is not installed");
    assertSameRows(sql);
  }

  @Test
  void explainsGeometryCallsThatNoSourceCanEvaluate() {
    assumeTrue(hasPostgis, "PostGIS is not installed");

    // No source evaluates a volatile function.
    assertThat(cluster.runQuery(0, "SELECT ST_Union(area) FROM sales.zones WHERE random() < 0"))
        .startsWith("0A000")
        .contains("cannot evaluate st_union of extension postgis outside a source");
    assertThat(cluster.runQuery(0, "SELECT to_jsonb(z) FROM sales.zones z"))
        .startsWith("42883")
        .contains("cannot convert type geometry to JSON outside its source");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT ST_DWithin(start, start, length(name)) FROM customers JOIN sales.tours USING (id)",
        "SELECT 'POINT(1 1)'::geometry",
        "SELECT geometry(name) FROM customers",
        "SELECT * FROM jsonb_to_record('{\"p\": \"POINT(1 1)\"}') r (p geometry)",
        "SELECT jsonb_populate_record(z, '{\"area\": \"POINT(1 1)\"}') FROM sales.zones z",
        "SELECT * FROM xmltable('/a' PASSING '<a>POINT(1 1)</a>' COLUMNS p geometry PATH '.')",
        "SELECT '(1,\"POINT(1 1)\")'::sales.zones",
        "SELECT (wkt || left(name, 0))::geography FROM customers JOIN sales.tours USING (id)",
        "SELECT CASE WHEN name = '' THEN start ELSE 'POINT(0 0)' END FROM customers JOIN sales.tours USING (id)"
      })
  void nodeNeverComputesWithAStub(String sql) {
    assumeTrue(hasPostgis, "PostGIS is not installed");
    assertThat(cluster.runQuery(0, sql)).startsWith("0A000").contains("outside a source");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ST_Extent(area)",
        "ST_Extent(area) OVER ()",
        "(SELECT ST_Extent(area) FROM sales.zones)",
        "(WITH e AS MATERIALIZED (SELECT ST_Extent(area) FROM sales.zones) TABLE e)"
      })
  void needsAGrantForAnAggregate(String call) throws SQLException {
    assumeTrue(hasPostgis, "PostGIS is not installed");
    try (Connection analyst = cluster.connect(0, "analyst")) {
      assertThatThrownBy(() -> queryRows(analyst, "SELECT " + call + " FROM sales.zones"))
          .hasMessageContaining("the grant extensions.postgis");
    }
  }

  @Test
  void checkDoesNotWarnOfTypesWhoseFunctionsAreImported() {
    assumeTrue(hasPostgis, "PostGIS is not installed");

    assertThat(cluster.runCommand("", "check")).contains("ok: source").doesNotContain("geometry");
  }

  @Test
  void loadsGeometriesOnANode() throws SQLException {
    assumeTrue(hasPostgis, "PostGIS is not installed");
    assertSameRows(
        "SELECT (array_agg(location ORDER BY c.name))[2] FROM customers c JOIN sales.stops USING (id)");
    String sql = "SELECT id, location FROM sales.stops WHERE id = 1";
    // This user has no grant on the extension.
    try (Connection connection = cluster.connect(0, "analyst");
        var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE first_stop AS " + sql);

      assertThat(queryRows(connection, "TABLE first_stop")).isEqualTo(queryRows(connection, sql));
    }
  }

  @Test
  void temporaryTableReturnsNoUnparsedGeometry() throws SQLException {
    assumeTrue(hasPostgis, "PostGIS is not installed");
    try (Connection connection = cluster.connect(0, "root");
        var statement = connection.createStatement()) {
      statement.execute(
          "CREATE TEMP TABLE copied AS SELECT points, start FROM sales.tours ORDER BY id");
      assertThat(queryRows(connection, "TABLE copied"))
          .isEqualTo(queryRows(connection, "SELECT points, start FROM sales.tours ORDER BY id"));
      statement.execute("CREATE TEMP TABLE typed (point geometry)");
      statement.execute("INSERT INTO typed VALUES ('SRID=4326;POINT(0.1 0)')");
      assertThatThrownBy(() -> queryRows(connection, "TABLE typed"))
          .hasMessageContaining("outside a source");
      assertThat(
              queryRows(
                  connection,
                  "SELECT id FROM sales.stops JOIN typed ON ST_Equals(location, point)"))
          .containsExactly("1");
    }
  }

  @Test
  void temporaryTableKeepsOnlyOpaqueValuesThatASourceHasPrinted() throws SQLException {
    assumeTrue(hasPostgis, "PostGIS is not installed");
    String sql = "SELECT id, Box2D(location) AS box FROM sales.stops ORDER BY id";
    try (Connection connection = cluster.connect(0, "root");
        var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE boxes AS " + sql);
      statement.execute("INSERT INTO boxes VALUES (-1, NULL)");
      statement.execute("INSERT INTO boxes SELECT -2, box FROM boxes");
      statement.execute("DELETE FROM boxes WHERE id < 0");
      statement.execute("ALTER TABLE boxes RENAME TO kept_boxes");
      for (String write :
          List.of(
              "UPDATE kept_boxes SET box = 'BOX(1 1,0 0)'",
              "ALTER TABLE kept_boxes ADD other box2d[] DEFAULT '{x}'",
              "ALTER TABLE kept_boxes ALTER id TYPE box2d USING id::text::box2d")) {
        assertThatThrownBy(() -> statement.execute(write), write)
            .hasMessageContaining("outside a source");
      }
      assertThat(queryRows(connection, "TABLE kept_boxes")).isEqualTo(queryRows(connection, sql));
    }
  }

  @Test
  void temporaryTableReturnsNoUnparsedOpaqueValue() throws SQLException {
    assumeTrue(hasPostgis, "PostGIS is not installed");
    try (Connection connection = cluster.connect(0, "root");
        var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE extents (box box2d)");
      assertThatThrownBy(
              () -> {
                statement.execute("INSERT INTO extents VALUES ('not a box')");
                queryRows(connection, "TABLE extents");
              })
          .isInstanceOf(SQLException.class);
    }
  }

  @Test
  void usesTheIndexWithAParameter() throws SQLException {
    String sql = "SELECT id FROM sales.firms WHERE name % ?";
    try (Connection connection = cluster.connect(0, "root");
        var query = connection.prepareStatement(sql);
        var explain = connection.prepareStatement("EXPLAIN ANALYZE " + sql)) {
      query.setString(1, "it's c4ca4238a0b923820dcc509a6f758");
      explain.setString(1, "c4ca4238a0b923820dcc509a6f758");

      assertThat(TestCluster.readRows(query.executeQuery())).containsExactly("1");
      assertThat(String.join("\n", TestCluster.readRows(explain.executeQuery())))
          .contains("Index Scan on firms_name");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT unaccent('é')",
        "SELECT unaccent(name) FROM customers",
        "SELECT similarity(c.name, f.name) FROM customers c JOIN sales.firms f USING (id)"
      })
  void explainsCallThatNoSourceCanEvaluate(String sql) {
    assertThat(cluster.runQuery(0, sql))
        .startsWith("0A000")
        .containsPattern("cannot evaluate \\w+ of extension \\w+ outside a source");
  }

  @Test
  void keepsRowsOfAPolicyAwayFromCalls() throws Exception {
    try (TestCluster restricted =
        TestCluster.startSecuredWithConfig(config ->
            config
                + "policies:\n  - {table: customers, group: sellers, row_filter: 'id = 2', masks: {name: \"'é'\"}}\n")) {
      restricted.getSource().executeScript("crm", "CREATE EXTENSION fuzzystrmatch");
      restricted.runCommand("", "add-group", "sellers", "--grant", "customers,extensions.*");
      restricted.runCommand(TestCluster.PASSWORD, "add-user", "seller", "--group", "sellers");
      // The function fails for a text of over 255 characters, which only the hidden rows have.
      String sql =
          "SELECT id, levenshtein(name, 'é') FROM customers WHERE levenshtein(repeat('x', abs(id - 2) * 300), 'x') = 1";

      Awaitility.await()
          .ignoreExceptions()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() -> {
            try (Connection seller = restricted.connect(0, "seller")) {
              assertThat(queryRows(seller, sql)).containsExactly("2|0");
            }
          });
    }
  }

  @Test
  void aggregatesOnlyTheRowsAndValuesOfAPolicy() throws Exception {
    assumeTrue(hasPostgis, "PostGIS is not installed");
    try (TestCluster restricted =
        TestCluster.startSecuredWithConfig(config ->
            config
                + "policies:\n  - {table: customers, group: sellers, row_filter: 'id IN (2, 3)', masks: {name: \"'é'\"}}\n")) {
      restricted.getSource().executeScript("crm", "CREATE EXTENSION postgis");
      restricted.runCommand("", "add-group", "sellers", "--grant", "customers,extensions.*");
      restricted.runCommand(TestCluster.PASSWORD, "add-user", "seller", "--group", "sellers");
      String sql = "SELECT ST_Extent(ST_MakePoint(id, length(name))) FROM customers";

      Awaitility.await()
          .ignoreExceptions()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() -> {
            try (Connection seller = restricted.connect(0, "seller")) {
              assertThat(queryRows(seller, sql)).containsExactly("BOX(2 1,3 1)");
            }
          });
    }
  }

  @Test
  void returnsAConstantGeometryMaskFromAJoinOfTwoSources() throws Exception {
    assumeTrue(hasPostgis, "PostGIS is not installed");
    String policy = "  - {table: pins, group: %s, %smasks: {point: \"'POINT(0 0)'\"}}\n";
    try (TestCluster restricted =
        TestCluster.startSecuredWithConfig(config ->
            config.replace("views:\n", "  - {name: pins, source: sales}\nviews:\n")
                + "policies:\n"
                + policy.formatted("masked", "")
                + policy.formatted("filtered", "row_filter: 'id > 1', "))) {
      restricted
          .getSource()
          .executeScript(
              "sales",
              "CREATE EXTENSION postgis; CREATE TABLE pins AS SELECT id, ST_MakePoint(id, 1) AS point FROM generate_series(1, 2) id; GRANT SELECT ON pins TO reader");
      TestPostgres.waitUntil(() -> restricted.runQuery(0, "SELECT count(*) FROM pins").equals("2"));
      for (String name : List.of("masked", "filtered")) {
        restricted.runCommand("", "add-group", name, "--grant", "customers,pins");
        restricted.runCommand(TestCluster.PASSWORD, "add-user", name, "--group", name);
        try (Connection connection = restricted.connect(0, name)) {
          assertThat(
                  queryRows(
                      connection,
                      "SELECT id, point FROM customers LEFT JOIN pins USING (id) WHERE id IN (2, 3) ORDER BY id"))
              .containsExactly("2|0101" + "0".repeat(38), "3|null");
          assertThat(
                  queryRows(
                      connection,
                      "SELECT point, name FROM customers JOIN pins USING (id) WHERE id = 2"))
              .singleElement()
              .asString()
              .startsWith("0101" + "0".repeat(38) + "|");
        }
      }
    }
  }

  @Test
  void callsFunctionInASavedView() throws SQLException {
    try (Connection connection = cluster.connect(0, "root");
        var statement = connection.createStatement()) {
      statement.execute(
          "CREATE VIEW plain_firms AS SELECT id, unaccent(name) AS name FROM sales.firms");

      assertThat(
              queryRows(
                  connection,
                  "SELECT left(f.name, 7) FROM plain_firms f JOIN customers USING (id) WHERE id = 1"))
          .containsExactly("Societe");
    }
  }

  @Test
  void comparesWithAnArrayByAnOperatorInAnotherSchema() throws Exception {
    try (TestCluster other = TestCluster.startUnshared(1)) {
      other
          .getSource()
          .executeScript(
              "crm",
              "CREATE SCHEMA addons; GRANT USAGE ON SCHEMA addons TO reader; CREATE EXTENSION pg_trgm SCHEMA addons");
      String sql = "SELECT count(*) FROM customers WHERE name % ANY (ARRAY['x', 'customer'])";

      TestPostgres.waitUntil(() -> other.runQuery(0, sql).equals("20"));
    }
  }

  @Test
  void omitsFunctionsThatRunSql() {
    assertThat(cluster.runQuery(0, "SELECT * FROM crosstab2('SELECT name, name, name FROM firms')"))
        .startsWith("42883");
  }

  @Test
  void needsAGrantOnTheExtension() throws SQLException {
    cluster.runCommand(
        TestCluster.PASSWORD, "add-user", "searcher", "--grant", "sales.*,extensions.unaccent");
    String sql = "SELECT left(unaccent(name), 7) FROM sales.firms WHERE id = 1";
    try (Connection analyst = cluster.connect(0, "analyst")) {
      assertThatThrownBy(() -> queryRows(analyst, sql))
          .hasMessageContaining("the grant extensions.unaccent");
    }
    Awaitility.await()
        .ignoreExceptions()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> {
          try (Connection searcher = cluster.connect(0, "searcher")) {
            assertThat(queryRows(searcher, sql)).containsExactly("Societe");
          }
        });
  }

  @Test
  void followsTheRemovalOfAnExtension() {
    String sql = "SELECT soundex(name) FROM customers WHERE id = 1";
    cluster.getSource().executeScript("crm", "CREATE EXTENSION fuzzystrmatch");
    TestPostgres.waitUntil(() -> cluster.runQuery(0, sql).equals("C235"));

    cluster.getSource().executeScript("crm", "DROP EXTENSION fuzzystrmatch");

    TestPostgres.waitUntil(() ->
        cluster.runQuery(0, "SELECT count(*) FROM pg_proc WHERE proname = 'soundex'").equals("0"));
    assertThat(cluster.runQuery(0, sql)).startsWith("42883");
  }

  private static void assertSameRows(String sql) throws SQLException {
    try (Connection connection = cluster.connect(0, "root");
        Connection reference =
            DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/postgres?user=reader"
                    .formatted(cluster.getSource().getPort()))) {
      assertThat(queryRows(connection, sql))
          .isNotEmpty()
          .isEqualTo(queryRows(reference, sql.replace("sales.", "")));
    }
  }
}
