package io.crosswind.server.local.schema;

import static io.crosswind.server.local.LocalFixtures.SETTINGS;
import static io.crosswind.server.local.LocalFixtures.createTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.common.collect.ImmutableMap;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.local.LocalFixtures;
import io.crosswind.server.local.process.LocalOptions;
import io.crosswind.server.query.BarrierSql;
import io.crosswind.server.query.QueryContext;
import io.crosswind.server.query.ViewDefinition;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Checks that a configured view fails instead of changing its meaning. */
@Tag("slow")
class ConfiguredViewTest {
  private static final String AVAILABLE = "available";
  private static final String FILTER_SQL =
      "SELECT note FROM orders WHERE customer IN (SELECT customer FROM %s)";
  private static final String SINGLE_COLUMN_SQL =
      "SELECT note FROM orders WHERE customer IN (TABLE consents)";
  private static final Catalog CATALOG =
      createCatalog("id integer", "customer integer", "day date", "c text", "to_json json");
  private static final Catalog MIGRATED_CATALOG = createCatalog("id integer", "renamed integer");

  /** PostgreSQL accepts each query under both catalogs, with different meanings. */
  private static final String REBOUND_QUERIES =
      """
      SELECT note FROM orders WHERE customer IN (SELECT customer FROM consents)
      SELECT 'äö€😀' AS "a b" FROM orders WHERE customer IN (SELECT "customer" FROM consents); -- end
      SELECT note FROM orders o WHERE EXISTS (SELECT FROM consents WHERE customer = o.customer)
      SELECT note FROM orders o WHERE customer IN (SELECT customer FROM consents o)
      SELECT note FROM orders WHERE customer IN (SELECT customer FROM (TABLE consents) s)
      SELECT note FROM orders WHERE customer IN (SELECT (SELECT customer) FROM consents)
      SELECT note FROM orders WHERE customer IN (SELECT n FROM consents, abs(customer) n)
      SELECT note FROM orders WHERE customer IN (SELECT customer FROM consents GROUP BY 1)
      WITH s AS (SELECT * FROM consents UNION ALL TABLE consents) SELECT note FROM orders WHERE customer IN (SELECT customer FROM s)
      SELECT note FROM orders o, LATERAL (SELECT FROM consents WHERE customer = o.customer) s
      SELECT customer FROM orders GROUP BY 1 HAVING customer IN (SELECT customer FROM consents)
      SELECT (SELECT max(customer) FROM consents) FROM orders
      SELECT id FROM consents c WHERE c IS NOT NULL
      SELECT note FROM orders c WHERE EXISTS (SELECT FROM consents WHERE c IS NOT NULL)
      SELECT id FROM consents, unnest(ARRAY['x']) c (label) WHERE c = 'x'
      SELECT s.to_json FROM consents s
      SELECT 1 AS customer, count(*) FROM consents GROUP BY customer
      SELECT id AS customer, count(*) FROM consents GROUP BY id, ROLLUP (customer)
      SELECT s.* FROM consents s, orders ORDER BY day LIMIT 1
      SELECT s.*, o.day AS ordered_on FROM consents s, orders o ORDER BY day DESC LIMIT 1
      SELECT DISTINCT ON (customer) s.* FROM consents s, orders
      """;

  /** An added or dropped column would change the meaning of each query. */
  private static final String REFUSED_QUERIES =
      """
      SELECT day FROM orders WHERE EXISTS (SELECT FROM consents s WHERE s.c = note)
      SELECT note FROM orders NATURAL JOIN consents
      SELECT note FROM (TABLE orders) o NATURAL LEFT JOIN (SELECT 1 AS customer) s
      SELECT to_json(o) FROM orders o
      SELECT (o).note FROM orders o
      SELECT b FROM consents s (a, b)
      SELECT b FROM (SELECT * FROM consents) s (a, b)
      SELECT b FROM (orders JOIN consents USING (id)) s (a, b)
      WITH s (a, b) AS (TABLE consents) SELECT b FROM s
      SELECT * FROM consents ORDER BY 2 LIMIT 1
      SELECT DISTINCT ON (2) * FROM consents
      (SELECT * FROM consents) ORDER BY abs(id), (2) DESC LIMIT 1
      SELECT id FROM (TABLE consents ORDER BY 2 NULLS FIRST LIMIT 1) s ORDER BY id
      SELECT *, rank() OVER (ORDER BY id) FROM (TABLE orders ORDER BY id) o ORDER BY 2
      (SELECT * FROM orders ORDER BY id) UNION ALL TABLE orders ORDER BY 2 LIMIT 1
      SELECT * FROM orders GROUP BY id, ROLLUP (2)
      SELECT (COALESCE(o.*)).* FROM orders o ORDER BY 2
      SELECT item ->> 'k' FROM consents, json_array_elements(to_json) item
      SELECT count(*) FROM (SELECT DISTINCT * FROM orders) o
      SELECT count(*) FROM (SELECT * FROM orders UNION SELECT * FROM orders) o
      SELECT day FROM (TABLE orders INTERSECT ALL TABLE orders) o
      SELECT id, customer, day, note FROM orders UNION ALL (TABLE orders EXCEPT TABLE orders)
      SELECT id FROM orders o WHERE ROW(o.*) IN (TABLE orders)
      SELECT id FROM orders o WHERE ROW(o.*) IN (SELECT customer, id, day, note FROM orders)
      """;

  private static final String STABLE_QUERIES =
      """
      TABLE orders
      SELECT * FROM orders ORDER BY day LIMIT 1
      SELECT note AS label, * FROM orders ORDER BY 1
      SELECT s.* FROM consents s, orders o ORDER BY o.note
      SELECT s.*, rank() OVER (ORDER BY note) FROM consents s, orders
      SELECT note, c FROM orders FULL JOIN consents USING (customer) WHERE customer > 0
      SELECT day FROM orders o WHERE EXISTS (SELECT FROM consents WHERE c = o.note)
      SELECT day FROM orders WHERE EXISTS (SELECT FROM consents WHERE c = public.orders.note)
      SELECT customer FROM orders o GROUP BY customer HAVING customer IN (SELECT id FROM consents WHERE customer = o.customer)
      SELECT twice FROM orders, LATERAL (SELECT customer * 2 AS twice) s
      SELECT (SELECT max(n) FROM generate_series(1, customer) n) FROM orders
      SELECT (SELECT max(n + customer) FROM (SELECT id FROM consents) s (n)) FROM orders
      SELECT word, n FROM orders, unnest(string_to_array(note, ' ')) WITH ORDINALITY w (word, n)
      SELECT k FROM consents, json_each(to_json) e (k, v)
      SELECT to_json(o.*), (o.*).note, COALESCE(o.*) AS o FROM orders o
      SELECT * FROM (SELECT json_agg(s) FROM (SELECT id, note FROM orders) s) barrier OFFSET 0
      SELECT extract(year FROM day) AS year, count(*) AS n FROM orders GROUP BY year ORDER BY n, 1
      SELECT lower(note) AS label, day FROM orders GROUP BY GROUPING SETS ((label), (label, day))
      SELECT count(*) FROM (SELECT lower(note) AS label FROM orders GROUP BY label, day) s GROUP BY label
      SELECT 'eu' AS region, count(*) FROM orders GROUP BY 1
      SELECT id FROM (SELECT id FROM orders) o NATURAL JOIN (SELECT id FROM consents) s
      SELECT id AS n FROM orders UNION SELECT customer FROM consents ORDER BY 1
      WITH RECURSIVE r (n) AS (SELECT id FROM orders UNION SELECT n + 1 FROM r WHERE n < 3) TABLE r
      SELECT * FROM (VALUES (1, 2)) v (a, b) ORDER BY 1
      VALUES (1), (2) ORDER BY 1
      WITH s AS (SELECT id, count(*) AS n FROM orders GROUP BY 1) SELECT c.*, s.n FROM consents c JOIN s USING (id) ORDER BY c.id
      SELECT DISTINCT ON (c.id) c.* FROM consents c JOIN (SELECT DISTINCT ON (1) id FROM orders ORDER BY 1) s USING (id) ORDER BY c.id
      SELECT c.* FROM consents c ORDER BY round(c.id, 2), ARRAY[1, 2, 3], id IN (2, 3), c.customer
      SELECT c.*, row_number() OVER (ORDER BY note) FROM consents c, orders o ORDER BY o.note
      SELECT c.* FROM consents c, orders o ORDER BY note IS NULL, lower(note), o.note
      SELECT day FROM (SELECT * FROM orders ORDER BY id LIMIT 1) o ORDER BY 1
      SELECT day FROM (TABLE orders ORDER BY id LIMIT 1) o GROUP BY 1 ORDER BY 1
      SELECT item.value ->> 'k' FROM consents, json_array_elements(to_json) item
      SELECT *, 'us' AS region FROM orders UNION ALL SELECT *, 'eu' FROM orders
      SELECT DISTINCT * FROM (SELECT customer, day FROM orders) o
      SELECT DISTINCT (json_each_text(to_json)).* FROM consents
      WITH s AS (SELECT id, day FROM orders) TABLE s UNION TABLE s
      SELECT id FROM orders o WHERE EXISTS (SELECT DISTINCT * FROM orders WHERE id = o.customer)
      SELECT id FROM orders WHERE (id, customer) IN (SELECT customer, id FROM consents)
      """;

  /** Each query matches the columns (id, customer) of consents by position. */
  private static final String POSITIONAL_QUERIES =
      """
      SELECT note FROM orders WHERE (id, customer) NOT IN (SELECT * FROM consents)
      SELECT note FROM orders WHERE (id, customer) < (TABLE consents)
      SELECT id FROM orders GROUP BY id, customer HAVING (id, customer) IN (TABLE consents)
      SELECT id FROM consents s WHERE ROW(s.*) IN (SELECT id, customer FROM orders)
      SELECT id, customer FROM orders EXCEPT SELECT * FROM consents
      TABLE consents UNION SELECT id, customer FROM orders
      SELECT id, customer FROM orders UNION ALL TABLE consents UNION ALL TABLE consents
      SELECT id, customer FROM orders UNION TABLE consents UNION TABLE consents
      SELECT id, customer FROM orders EXCEPT (TABLE consents UNION ALL TABLE consents LIMIT 1)
      """;

  /** A column that one table loses and another gains would change the meaning of each query. */
  private static final String UNGRANTED_QUERIES =
      """
      SELECT c FROM consents, orders
      SELECT o.id FROM orders o JOIN consents s ON s.id = o.id WHERE c = 'yes'
      SELECT count(*) FROM orders o, (TABLE consents) s GROUP BY c
      SELECT o.id FROM orders o WHERE EXISTS (SELECT FROM orders p, consents s WHERE c = o.note)
      SELECT j.c FROM (orders JOIN consents USING (id)) j
      SELECT o.id FROM orders o JOIN consents s ON s.id = o.id JOIN consents t USING (c)
      SELECT j.c FROM (SELECT * FROM orders JOIN consents USING (id, customer, day)) j
      SELECT lower(note) AS label, count(*) FROM orders GROUP BY label
      SELECT note FROM orders WHERE customer IN (TABLE members)
      SELECT (SELECT * FROM members) AS customer
      SELECT customer AS buyer FROM orders EXCEPT TABLE members
      """;

  private static final String GRANTABLE_QUERIES =
      """
      SELECT id, note FROM orders WHERE customer > 0 ORDER BY day
      SELECT * FROM orders JOIN consents USING (id, customer, day)
      SELECT o.note, s.c FROM orders o JOIN consents s ON s.id = o.id ORDER BY note
      SELECT id, o.note FROM orders o JOIN consents s USING (id) LEFT JOIN consents t USING (id)
      SELECT id FROM orders FULL JOIN consents USING (id)
      SELECT id FROM orders RIGHT JOIN consents USING (id)
      SELECT note, total FROM orders o JOIN (SELECT count(*) AS total FROM consents) s ON true
      SELECT word FROM orders o, consents s, unnest(string_to_array(o.note, ' ')) w (word)
      SELECT j.c FROM (SELECT o.*, s.c FROM orders o, consents s) j
      SELECT lower(o.note) AS label, s.c, count(*) FROM orders o, consents s GROUP BY 1, s.c
      SELECT note, count(*) AS total FROM orders GROUP BY note ORDER BY total
      SELECT id FROM orders o WHERE EXISTS (SELECT * FROM consents s, members a WHERE s.id = o.id)
      SELECT id FROM orders WHERE customer IN (SELECT customer FROM members)
      SELECT *, 'us' AS region FROM orders UNION ALL SELECT *, 'eu' FROM orders
      SELECT to_json(o.*) FROM orders o
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void columnChangeNeverRebindsAReference(boolean usesPostgres18) {
    Path binaryDirectory =
        usesPostgres18
            ? Path.of(System.getProperty("crosswind.home"), ".tools/postgresql-18/bin")
            : null;
    try (var database =
        LocalDatabase.start(new LocalOptions(directory, binaryDirectory, 2, 1L << 30, "UTC"))) {
      String refusal = ".* is unavailable: .*; a configured view must .*";
      checkViews(database, CATALOG, STABLE_QUERIES, AVAILABLE);
      checkViews(database, CATALOG, REBOUND_QUERIES, AVAILABLE);
      checkViews(database, MIGRATED_CATALOG, REBOUND_QUERIES, refusal);
      checkViews(database, CATALOG, REBOUND_QUERIES, AVAILABLE);
      checkViews(database, CATALOG, REFUSED_QUERIES, refusal);
      checkViews(
          database, createCatalog("id numeric", "customer bigint"), POSITIONAL_QUERIES, AVAILABLE);
      checkViews(
          database, createCatalog("customer bigint", "id numeric"), POSITIONAL_QUERIES, refusal);
      checkViews(database, createCatalog("id integer"), SINGLE_COLUMN_SQL, AVAILABLE);
      checkViews(database, CATALOG, formatBarriers(GRANTABLE_QUERIES), AVAILABLE);
      checkViews(database, CATALOG, UNGRANTED_QUERIES, AVAILABLE);
      checkViews(
          database,
          CATALOG,
          formatBarriers(UNGRANTED_QUERIES),
          ".* is unavailable: .*; a (granted|configured) view .*must .*");
    }
  }

  @Test
  void grantedViewNeverReadsAViewWhoseColumnCanMove() {
    try (LocalDatabase database = LocalFixtures.startDatabase(directory)) {
      for (String sql :
          List.of(
              "SELECT c FROM consents, orders",
              "SELECT * FROM consents JOIN orders USING (id, customer, day)")) {
        database.installCatalog(
            CATALOG,
            ImmutableMap.of(
                "joined",
                sql,
                "selected",
                "SELECT c FROM joined",
                "granted",
                BarrierSql.formatBarrier("TABLE selected")));

        assertThat(describeView(database, "selected")).isEqualTo(AVAILABLE);
        assertThat(describeView(database, "granted")).contains("in view \"joined\"");
      }
    }
  }

  @Test
  void acceptsNamesThatExceedALineOfTheParseTree() {
    var queries = new StringBuilder();
    for (int length = 35; length <= 41; length++) {
      for (String suffix : List.of("", "a", "a)", "€€", ":a", " a")) {
        queries.append(
            "SELECT * FROM (SELECT id AS \"%s%s\", day FROM orders) o\n"
                .formatted("(".repeat(length), suffix));
      }
    }
    try (LocalDatabase database = LocalFixtures.startDatabase(directory)) {
      checkViews(database, CATALOG, queries.toString(), AVAILABLE);
    }
  }

  @Test
  @ExpectedToFail(value = "its line break resembles a wrap", withExceptions = AssertionError.class)
  void acceptsLongNameWithALineBreak() {
    try (LocalDatabase database = LocalFixtures.startDatabase(directory)) {
      database.installCatalog(
          CATALOG, Map.of("granted", "SELECT 1 AS \"\n%s\"".formatted("(a)".repeat(20))));

      assertThat(describeView(database, "granted")).isEqualTo(AVAILABLE);
    }
  }

  @Test
  void nodeWithoutTheEarlierSchemaRefusesInstalledAndPinnedViews() {
    try (LocalDatabase database = LocalFixtures.startDatabase(directory)) {
      String sql = FILTER_SQL.formatted("consents");
      database.installCatalog(MIGRATED_CATALOG, Map.of("granted", sql));

      assertThat(describeView(database, "granted")).contains("must qualify");
      assertThat(describeView(database, "pinned", new ViewDefinition("pinned", sql)))
          .contains("must qualify");
    }
  }

  @Test
  void renamedPrimaryKeyNeverBindsToAnOutputAlias() {
    checkFailureAfterMigration("SELECT day AS id, count(*) FROM consents GROUP BY id");
  }

  @Test
  void columnNeverBindsToAnotherTableOfItsFromClause() {
    checkFailureAfterMigration("SELECT c FROM consents, orders");
  }

  @Test
  @ExpectedToFail(
      value = "as in PostgreSQL, a whole row has its table's current columns",
      withExceptions = AssertionError.class)
  void comparisonOfWholeRowsNeverLosesAColumn() {
    checkFailureAfterMigration("SELECT count(DISTINCT o.*) FROM orders o");
  }

  @Test
  void wildcardOfOneColumnNeverBindsToAnotherColumn() {
    try (LocalDatabase database = LocalFixtures.startDatabase(directory)) {
      database.installCatalog(
          createCatalog("customer integer"), defineGrantedView(SINGLE_COLUMN_SQL));
      database.installCatalog(
          createCatalog("carrier bigint"), defineGrantedView(SINGLE_COLUMN_SQL));

      assertThat(describeView(database, "granted")).contains("is unavailable");
    }
  }

  private void checkFailureAfterMigration(String sql) {
    try (LocalDatabase database = LocalFixtures.startDatabase(directory)) {
      database.installCatalog(CATALOG, defineGrantedView(sql));
      database.installCatalog(
          LocalFixtures.createCatalog(
              List.of(),
              createTable("public", "orders", "id integer", "c text"),
              createTable("public", "consents", "renamed integer", "day date")),
          defineGrantedView(sql));

      assertThat(describeView(database, "granted")).contains("is unavailable");
    }
  }

  @Test
  void uncommittedViewNeverReplacesAnInput() {
    try (LocalDatabase database = LocalFixtures.startDatabase(directory)) {
      database.installCatalog(LocalFixtures.createCatalog(List.of()), Map.of());
      List<ViewDefinition> pendingViews =
          List.of(defineView(database, "consents"), defineView(database, "allowed"));
      database.installCatalog(
          CATALOG,
          ImmutableMap.of(
              "allowed",
              "SELECT customer FROM consents",
              "granted",
              FILTER_SQL.formatted("allowed")));

      for (ViewDefinition pending : pendingViews) {
        assertThat(describeView(database, "granted", pending)).contains("is unavailable");
      }
      assertThat(describeView(database, "granted", defineView(database, "unrelated")))
          .isEqualTo(AVAILABLE);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void savedViewNeverSuppliesARowType(boolean isSavedBeforeRemoval) {
    try (LocalDatabase database = LocalFixtures.startDatabase(directory)) {
      database.installCatalog(CATALOG, Map.of());
      ViewDefinition saved =
          database.defineView(
              "fields", List.of(), "SELECT 0 AS id, 0 AS card", SETTINGS, QueryContext.EMPTY);
      var granted =
          new ViewDefinition(
              "granted", "SELECT r.* FROM consents, json_populate_record(NULL::fields, to_json) r");
      database.installCatalog(
          CATALOG, ImmutableMap.of("fields", "SELECT 0 AS id", "granted", granted.sql()));
      assertThat(describeView(database, "granted")).isEqualTo(AVAILABLE);
      if (!isSavedBeforeRemoval) {
        database.installCatalog(CATALOG, List.of(granted), Set.of("granted"), Map.of());
      }

      database.installCatalog(CATALOG, List.of(granted, saved), Set.of("granted"), Map.of());
      assertThat(describeView(database, "granted")).contains("is unavailable");
      database.installCatalog(
          CATALOG,
          List.of(granted, saved, defineView(database, "unrelated")),
          Set.of("granted"),
          Map.of());

      assertThat(describeView(database, "granted")).contains("is unavailable");
      assertThat(describeView(database, "granted", saved)).contains("is unavailable");
      assertThat(describeView(database, "fields")).isEqualTo(AVAILABLE);
    }
  }

  private static Map<String, String> defineGrantedView(String sql) {
    return Map.of("granted", BarrierSql.formatBarrier(sql));
  }

  private static String formatBarriers(String queries) {
    return queries.lines().map(BarrierSql::formatBarrier).collect(Collectors.joining("\n"));
  }

  private static ViewDefinition defineView(LocalDatabase database, String name) {
    return database.defineView(
        name, List.of(), "SELECT 1 AS customer", SETTINGS, QueryContext.EMPTY);
  }

  private static void checkViews(
      LocalDatabase database, Catalog catalog, String queries, String expectedPattern) {
    Map<String, String> views = new LinkedHashMap<>();
    queries.lines().forEach(sql -> views.put("v" + views.size(), sql));
    database.installCatalog(catalog, views);
    assertSoftly(softly ->
        views.forEach((name, sql) ->
            softly.assertThat(describeView(database, name)).as(sql).matches(expectedPattern)));
  }

  /** Returns {@link #AVAILABLE} or the error message. */
  private static String describeView(
      LocalDatabase database, String name, ViewDefinition... contextViews) {
    var context =
        new QueryContext(
            List.of(contextViews), List.of(), List.of(), false, Map.of(), List.of(), false, false);
    try {
      var _ = database.analyzeQuery("TABLE " + name, List.of(), SETTINGS, "", context);
      return AVAILABLE;
    } catch (QueryException failure) {
      return failure.getError().message();
    }
  }

  private static Catalog createCatalog(String... consentColumns) {
    return LocalFixtures.createCatalog(
        List.of(),
        createTable("public", "orders", "id integer", "customer integer", "day date", "note text"),
        createTable("public", "members", "customer integer"),
        createTable("public", "consents", consentColumns));
  }
}
