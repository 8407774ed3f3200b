package io.crosswind.testbed.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.crosswind.testbed.client.JdbcClient;
import io.crosswind.testbed.fleet.MySqlProduct;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * What a source evaluates depends neither on its indexes and optimizer, nor on the rows that a
 * barrier hides. A row filter is such a barrier. MariaDbPushdownTest repeats the tests.
 */
@Timeout(600)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MySqlPushdownTest {
  private static final long SEED = Long.getLong("crosswind.seed", 1);
  private static final int QUERY_COUNT = Integer.getInteger("crosswind.queryCount", 300);

  private static final String MYSQL_SCRIPT =
      """
      SET sql_mode = 'ALLOW_INVALID_DATES';
      CREATE TABLE numbers (n INT PRIMARY KEY);
      INSERT INTO numbers WITH RECURSIVE s (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s WHERE n < 899) SELECT n FROM s;
      CREATE TABLE names (id INT PRIMARY KEY, name VARCHAR(20) COLLATE EXACT, code CHAR(6) COLLATE EXACT NOT NULL, KEY (name), KEY (code));
      INSERT INTO names SELECT n + 100, CONCAT('k', n), CONCAT('k', n) FROM numbers;
      INSERT INTO names VALUES (1, 'Anna', 'AB'), (2, 'Anna😀', 'AB\\r'), (3, 'Annabel', 'ABC');
      CREATE TABLE items (id INT PRIMARY KEY, price DECIMAL(10, 2), quantity INT, token TINYBLOB, big BIGINT);
      INSERT INTO items VALUES (1, 9.5, 2, 'a', -9223372036854775808), (2, 4, 1, 'b', 0), (3, NULL, 1, 'b', 0), (4, NULL, 5, NULL, 0);
      CREATE TABLE levels (id INT PRIMARY KEY, level TINYINT NOT NULL, KEY (level));
      INSERT INTO levels SELECT n, ELT(n % 3 + 1, -128, 1, 2) FROM numbers WHERE n < 30;
      CREATE TABLE orders (id INT PRIMARY KEY, customer INT NOT NULL, product INT NOT NULL, KEY (customer, product));
      INSERT INTO orders SELECT n, n % 3, n DIV 10 % 50 FROM numbers;
      CREATE TABLE recalls (id INT PRIMARY KEY, product INT NOT NULL); INSERT INTO recalls SELECT n, n FROM numbers WHERE n < 5;
      CREATE TABLE codes (id INT, code VARBINARY(10), kind INT NOT NULL, note CHAR(200), PRIMARY KEY (code, id), KEY (code(1), kind));
      INSERT INTO codes SELECT n, CONCAT(ELT(n % 3 + 1, 'a', 'b', 'c'), n % 2), n % 5, '' FROM numbers WHERE n < 60;
      CREATE TABLE parcels (id INT, code VARBINARY(10), PRIMARY KEY (code, id));
      INSERT INTO parcels SELECT n, CONCAT(ELT(n % 3 + 1, 'a', 'b', 'c'), n % 4) FROM numbers WHERE n < 300;
      CREATE TABLE towns (id INT PRIMARY KEY, name VARCHAR(9) CHARSET cp1251); INSERT INTO towns VALUES (1, X'4C98'), (2, 'L?');
      CREATE TABLE staff (id INT PRIMARY KEY, branch VARCHAR(9) NOT NULL, salary INT, hired DATE NOT NULL, seen TIMESTAMP NULL,
        note VARCHAR(9), KEY (salary, hired), KEY (hired));
      INSERT INTO staff SELECT n, IF(n % 2, 'east', 'hq'), 1000 + n, IF(n = 4, '0000-00-00', IF(n = 1, '2020-01-01', '2024-05-05')),
        IF(n = 4, '0000-00-00', '2024-05-05'), IF(n = 4, 'a\\0b', 'a') FROM numbers;
      CREATE TABLE managers (branch VARCHAR(9), login VARCHAR(9)); INSERT INTO managers VALUES ('east', 'ana'), ('hq', 'bob');
      CREATE TABLE impossible (id INT, day DATE, stamp DATETIME(6));
      INSERT INTO impossible VALUES (1, '2024-02-30', '2024-02-30 10:00'), (2, '2024-02-31', '2024-02-30'), (3, '2024-03-00', '2024-03-00'),
        (4, '2024-00-10', '2024-01-00'), (5, '0000-00-00', '0000-01-05'), (6, '2024-02-29', '2024-02-29 23:59:59.999999'),
        (7, '2024-03-01', '2024-02-31'), (8, NULL, '2024-03-01'), (9, '2023-12-31', '2024-01-01');
      CREATE TABLE sales (id INT PRIMARY KEY, branch VARCHAR(9), amount INT, day DATE);
      INSERT INTO sales SELECT a.n * 900 + b.n, IF(b.n % 2, 'east', 'hq'), 1, '2024-01-01' FROM numbers a, numbers b WHERE a.n < 100;
      ANALYZE TABLE sales, names, levels, orders, recalls, codes, parcels, staff;
      """;

  /** The gateway's connections must not inherit these. */
  private static final String MARIADB_SETTINGS =
      """
      CREATE TABLE versioned (id INT) WITH SYSTEM VERSIONING; INSERT INTO versioned VALUES (1);
      SET GLOBAL big_tables = 1, GLOBAL tmp_memory_table_size = 0, GLOBAL system_versioning_asof = '2001-01-01';
      """;

  private static final String POSTGRES_SCRIPT =
      "CREATE TABLE managers (branch, login, since) AS VALUES ('east', 'ana', date '2000-01-01'), ('hq', 'bob', '2000-01-01'); ANALYZE managers";

  @SuppressWarnings("NullAway.Init")
  private MySqlFixture fixture;

  @SuppressWarnings("NullAway.Init")
  private IndexedTables indexedTables;

  MySqlProduct getProduct() {
    return MySqlProduct.MYSQL;
  }

  @BeforeAll
  void startFixture() {
    assumeTrue(
        MySqlProduct.listInstalled().contains(getProduct()), getProduct() + " is not installed");
    boolean isMySql = getProduct() == MySqlProduct.MYSQL;
    indexedTables = new IndexedTables(getProduct(), SEED);
    fixture =
        new MySqlFixture(
            getProduct(),
            indexedTables.getPostgresScript() + POSTGRES_SCRIPT,
            MYSQL_SCRIPT.replace("EXACT", isMySql ? "utf8mb4_0900_bin" : "utf8mb4_nopad_bin")
                + indexedTables.getMySqlScript()
                + (isMySql ? "CREATE TABLE versioned AS SELECT 1 AS id" : MARIADB_SETTINGS.strip()),
            Map.of(
                "postgres",
                Map.of("locale", "C"),
                "tables",
                List.of(
                    Map.of(
                        "name", "orders", "source", "my", "columns", Map.of("region", "'eu'")))));
  }

  @AfterAll
  void stopFixture() throws SQLException {
    if (fixture != null) {
      fixture.close();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '"',
      textBlock =
          """
          SELECT id FROM my.names WHERE name LIKE 'Anna%' ORDER BY id => 1 2 3
          SELECT id FROM my.names WHERE code > 'AB' AND code < 'B' ORDER BY id => 2 3
          SELECT id FROM my.names ORDER BY code LIMIT 1 => 1
          SELECT count(*) FROM my.items GROUP BY coalesce(token, '\\x') ORDER BY 1 => 1 1 2
          SELECT id FROM my.items ORDER BY price * quantity DESC NULLS LAST FETCH FIRST 2 ROWS WITH TIES => 1 2
          SELECT big / 1 FROM my.items WHERE id = 1 => -9223372036854775808
          SELECT count(*) FROM my.levels WHERE level NOT IN (-999, 2) => 20
          SELECT count(DISTINCT region) FROM orders => 1
          SELECT DISTINCT customer FROM my.orders o WHERE NOT EXISTS (SELECT FROM my.recalls r WHERE r.product = o.product) ORDER BY 1 => 0 1 2
          SELECT count(*) FROM my.parcels WHERE code IN (SELECT code FROM my.codes) => 150
          SELECT id FROM my.versioned => 1
          WITH w AS MATERIALIZED (SELECT s.id FROM my.staff s JOIN pg.managers USING (branch) WHERE s.note LIKE 'a%b') SELECT id FROM w => 4
          WITH w AS (SELECT * FROM (SELECT s.* FROM my.staff s JOIN pg.managers m ON m.branch = lower(s.branch) AND m.login = 'ana' OFFSET 0) v) SELECT min(hired) FROM w => 2020-01-01
          SELECT hired FROM (SELECT * FROM my.staff WHERE lower(branch) IN (SELECT branch FROM pg.managers WHERE login = 'ana') OFFSET 0) v WHERE id < 5 ORDER BY id DESC LIMIT 2 => 2024-05-05 2020-01-01
          SELECT id FROM my.towns WHERE name = 'L?' => 2
          SELECT count(*) FROM my.staff WHERE seen > '1900-01-01' => 899
          SELECT id FROM my.staff WHERE branch = 'east' AND hired < '2021-01-01' => 1
          SELECT count(b.id) FROM my.staff a LEFT JOIN my.staff b ON b.id = a.id AND a.hired > '1900-01-01' => 899
          """)
  void returnsExactRows(String sql, String expectedRows) {
    assertThat(fixture.executeQuery(sql).replace('\n', ' ')).isEqualTo(expectedRows);
  }

  @Test
  void answersGeneratedQueriesOverIndexesLikePostgres() throws SQLException {
    List<String> differences = new ArrayList<>();
    try (Connection reference = fixture.fleet.getServer("pg").openAdminConnection();
        Statement statement = reference.createStatement()) {
      for (int count = 0; count < QUERY_COUNT; count++) {
        String sql = indexedTables.generateQuery();
        List<String> expected =
            JdbcClient.readAnswer(statement.executeQuery(sql.replace("SCHEMA.", "")))
                .rows()
                .stream()
                .map(row -> String.join("|", row))
                .toList();
        String actual = fixture.executeQuery(sql.replace("SCHEMA.", "my."));
        if (!sortLines(actual).equals(sortLines(String.join("\n", expected)))) {
          differences.add("%s%nexpected %.300s%nactual %.300s".formatted(sql, expected, actual));
        }
      }
    }
    assertThat(differences).isEmpty();
  }

  @Test
  void printsAConstantInTheSessionZone() throws SQLException {
    try (Connection connection = fixture.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("SET TimeZone = 'Asia/Tokyo'");
      assertThat(
              JdbcClient.readAnswer(
                      statement.executeQuery(
                          "SELECT timestamptz '2024-01-01 00:00+09', id FROM my.items WHERE id = 1"))
                  .rows())
          .containsExactly(List.of("2024-01-01 00:00:00+09", "1"));
    }
  }

  @Test
  void refusesATextWithUnconvertibleBytes() {
    assertThat(fixture.executeQuery("SELECT name FROM my.towns"))
        .startsWith("22021")
        .contains("\"towns.name\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT branch, extract(year FROM min(hired)) FROM my.staff GROUP BY 1",
        "SELECT extract(dow FROM d) FROM (SELECT date '2024-01-01' AS d FROM my.items UNION ALL SELECT hired FROM my.staff) u",
        "SELECT count(*) FROM (SELECT date_trunc('week', hired) FROM my.staff GROUP BY 1) weeks",
        "SELECT * FROM (SELECT d FROM (SELECT hired FROM my.staff WHERE lower(branch) = 'hq' OFFSET 0) s, unnest(ARRAY[hired]) d OFFSET 0) v",
        "SELECT * FROM (SELECT s.hired FROM my.staff s JOIN pg.managers m ON m.branch = s.branch AND s.hired < m.since WHERE s.salary < 1010 OFFSET 0) v",
        "SELECT count(*) FROM my.staff WHERE extract(year FROM hired) < 2021",
        "SELECT id FROM my.items i WHERE EXISTS (SELECT FROM my.staff s WHERE s.id = i.id AND extract(year FROM s.hired) < 2021)",
        "SELECT count(*) FROM (SELECT * FROM my.staff WHERE extract(epoch FROM hired) < 0 OFFSET 0) s",
        "SELECT * FROM (SELECT date_trunc('month', hired) FROM my.staff WHERE lower(branch) = 'hq' OFFSET 0) s"
      })
  void failsForAComputationWithAZeroDate(String sql) {
    assertThat(fixture.executeQuery(sql)).startsWith("22008").contains("\"staff.hired\"");
  }

  /** Row 4, whose dates and note cannot be mapped, is in the branch {@code hq}. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "branch = 'BRANCH'",
        "lower(branch) = 'BRANCH'",
        "branch IN (SELECT branch FROM my.managers WHERE login = 'LOGIN')",
        "lower(branch) IN (SELECT branch FROM pg.managers WHERE login = 'LOGIN')"
      })
  void raisesErrorsOnlyForVisibleRows(String rowFilter) throws SQLException {
    String rows = "(SELECT * FROM my.staff WHERE %s OFFSET 0) s".formatted(rowFilter);
    String east = rows.replace("BRANCH", "east").replace("LOGIN", "ana");
    String headquarters = rows.replace("BRANCH", "hq").replace("LOGIN", "bob");
    for (String disabledRewrites : List.of("", "join_pushdown", "java_operators", "all")) {
      try (Connection connection = fixture.openConnection();
          Statement statement = connection.createStatement()) {
        statement.execute("SET crosswind.disabled_rewrites = '%s'".formatted(disabledRewrites));
        var client = new JdbcClient(() -> connection, 1, Duration.ofSeconds(90));
        assertErrorsOfVisibleRows(
            sql -> MySqlFixture.executeQuery(client, sql), east, headquarters);
      }
    }
  }

  private static void assertErrorsOfVisibleRows(
      UnaryOperator<String> executor, String east, String headquarters) {
    for (String sql :
        List.of(
            "SELECT hired, seen, note FROM ROWS WHERE salary = 1004",
            "SELECT id FROM ROWS WHERE salary = 1004 AND hired < '2030-01-01'",
            "SELECT id FROM ROWS WHERE id = 4 AND date_trunc('week', hired) IS NULL",
            "SELECT id FROM ROWS WHERE salary = 1004 AND extract(year FROM hired) < 2030",
            "SELECT hired FROM ROWS WHERE id = 4 ORDER BY hired LIMIT 1")) {
      assertThat(executor.apply(sql.replace("ROWS", east))).as(sql).isEmpty();
    }
    assertThat(executor.apply("SELECT min(hired), min(note), count(seen) FROM " + east))
        .isEqualTo("2020-01-01|a|450");
    assertThat(executor.apply("SELECT hired FROM " + headquarters))
        .startsWith("22008")
        .contains("source \"my\"", "\"staff.hired\"");
    assertThat(executor.apply("SELECT max(extract(year FROM seen)) FROM " + headquarters))
        .startsWith("22008");
    assertThat(executor.apply("SELECT note FROM " + headquarters))
        .startsWith("22021")
        .contains("source \"my\"", "\"staff.note\"");
    // The same table outside the barrier must not return a marker.
    assertThat(
            executor.apply(
                "SELECT hired FROM %s UNION ALL SELECT hired FROM my.staff".formatted(east)))
        .startsWith("22008");
  }

  /** The expected IDs are the server's own answer to the condition. */
  @ParameterizedTest
  @ValueSource(strings = {"<", "<=", "=", "<>", ">=", ">"})
  void comparesAnImpossibleDateByItsDigitsInsideABarrier(String comparator) throws SQLException {
    for (String template :
        List.of(
            "day ? '2024-02-29'",
            "date '2024-03-01' ? day",
            "day ? '2024-01-01'",
            "day ? timestamp '2024-02-29 12:00:00'",
            "stamp ? '2024-02-29 23:59:59.999999'",
            "stamp ? '2024-03-01'",
            "day ? stamp")) {
      String condition = template.replace("?", comparator);
      assertThat(
              executeWithoutPushdown(
                  "SELECT coalesce(sum(1 << id), 0) FROM (SELECT id FROM my.impossible WHERE %s OFFSET 0) v"
                      .formatted(condition)))
          .as(condition)
          .isEqualTo(
              Long.toString(
                  fixture.server.queryLong(
                      "SELECT SUM(1 << id) FROM impossible WHERE " + condition)));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          WHERE coalesce(day, '2024-03-01') >= '2024-03-01'                      | 7,8
          WHERE day > ALL (ARRAY[date '2024-02-29'])                             | 1,2,3,7
          WHERE i.day > (SELECT day FROM leap)                                   | 1,2,3,7
          JOIN leap ON i.day > leap.day                                          | 1,2,3,7
          JOIN leap USING (day)                                                  | 6
          WHERE NOT EXISTS (SELECT FROM leap WHERE i.day <= leap.day)            | 1,2,3,7,8
          """)
  void comparesAnImpossibleDateWithOtherExpressions(String clause, String expectedIds)
      throws SQLException {
    assertThat(
            executeWithoutPushdown(
                ("WITH leap AS MATERIALIZED (SELECT max(since) + 8825 AS day FROM pg.managers)"
                        + " SELECT string_agg(id::text, ',' ORDER BY id) FROM (SELECT id FROM my.impossible i %s OFFSET 0) v")
                    .formatted(clause)))
        .isEqualTo(expectedIds);
  }

  private String executeWithoutPushdown(String sql) throws SQLException {
    try (Connection connection = fixture.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("SET crosswind.disabled_rewrites = 'filter_pushdown'");
      return MySqlFixture.executeQuery(
          new JdbcClient(() -> connection, 1, Duration.ofSeconds(90)), sql);
    }
  }

  @Test
  void comparesAnImpossibleDateBesideAFunctionCall() {
    for (String condition :
        List.of(
            "day > '2024-01-15' OR md5(id::text) = ''",
            "day >= timestamptz '2024-02-29 12:00+00' + random() * interval '1 s'")) {
      String sql = "SELECT * FROM (SELECT id FROM my.impossible WHERE %s OFFSET 0) v WHERE id = %d";
      assertThat(fixture.executeQuery(sql.formatted(condition, 1))).isEqualTo("1");
      assertThat(fixture.executeQuery(sql.formatted(condition, 4))).isEmpty();
    }
  }

  @Test
  void failsIfAFunctionOfAnImpossibleDateSelectsItsRow() {
    String sql =
        "SELECT id FROM (SELECT id FROM my.impossible WHERE to_char(day, 'YYYY-MM') = '%s' OFFSET 0) v";
    assertThat(fixture.executeQuery(sql.formatted("2024-03"))).startsWith("22008");
    assertThat(fixture.executeQuery(sql.formatted("2023-12"))).isEqualTo("9");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT DISTINCT * FROM my.staff",
        "SELECT 0 AS id, '' AS branch, 0 AS salary, date '2024-01-01' AS hired, NULL AS seen, '' AS note FROM my.towns UNION ALL TABLE my.staff",
        "TABLE my.staff UNION SELECT 0, branch, 0, since, NULL, login FROM pg.managers",
        "SELECT *, rank() OVER (ORDER BY salary) FROM my.staff"
      })
  void raisesNoErrorForAHiddenRowBelowASetOperationOrGrouping(String input) {
    String sql =
        "SELECT hired, note FROM (SELECT s.* FROM (%s) s WHERE lower(branch) IN (SELECT branch FROM pg.managers WHERE login = '%s') OFFSET 0) v WHERE salary = 1004";
    assertThat(fixture.executeQuery(sql.formatted(input, "ana"))).isEmpty();
    assertThat(fixture.executeQuery(sql.formatted(input, "bob")))
        .matches("(?s)220(08|21).*staff.*");
  }

  /** Each input has the columns {@code id}, {@code branch} and {@code value}. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, branch, date_trunc('month', max(hired))::date AS value FROM my.staff GROUP BY 1, 2",
        "SELECT id, branch, max(note) AS value FROM my.staff GROUP BY 1, 2",
        "SELECT id, branch, row_number() OVER (PARTITION BY id ORDER BY hired) AS value FROM my.staff",
        "SELECT id, branch, lag(hired) OVER (PARTITION BY branch ORDER BY id) AS value FROM my.staff",
        "SELECT DISTINCT ON (id) id, branch, salary AS value FROM my.staff ORDER BY id, seen",
        "SELECT id, branch, hired + 1 AS value FROM my.staff UNION ALL SELECT 0, '', since FROM pg.managers"
      })
  void raisesNoErrorForAHiddenRowBelowAComputationOrSort(String input) {
    String sql =
        "SELECT id, value FROM (SELECT s.* FROM (%s) s JOIN pg.managers m ON m.branch = lower(s.branch) AND login = '%s' OFFSET 0) v WHERE id IN (4, 5)";
    assertThat(fixture.executeQuery(sql.formatted(input, "ana"))).matches("5\\|[-\\w]+");
    assertThat(fixture.executeQuery(sql.formatted(input, "bob")))
        .matches("(?s)220(08|21).*staff.*");
  }

  @Test
  void failsIfAWindowCopiesAZeroDateToAVisibleRow() {
    assertThat(
            fixture.executeQuery(
                "SELECT previous FROM (SELECT * FROM (SELECT id, lag(hired) OVER (ORDER BY id) AS previous FROM my.staff) s WHERE id = 5 OFFSET 0) v"))
        .startsWith("22008");
  }

  /** No date or text leaves the source, but it compares a date of the hidden row. */
  @Test
  void raisesNoErrorForAConditionOnAHiddenRowOfAnIntegerJoin() {
    assertThat(
            fixture.executeQuery(
                "SELECT id FROM (SELECT * FROM my.staff WHERE id # 1 IN (SELECT length(login) FROM pg.managers) OFFSET 0) v WHERE id = 4 AND hired < '2030-01-01'"))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM (SELECT * FROM my.impossible WHERE id < 3 OFFSET 0) v WHERE extract(year FROM day) = 2024",
        "SELECT id FROM (SELECT * FROM my.impossible WHERE id # 0 < 3 OFFSET 0) v WHERE extract(year FROM day) = 2024",
        "SELECT id FROM (SELECT * FROM my.impossible WHERE id # 0 < 3 OFFSET 0) v WHERE day::text LIKE '2024%'",
        "WITH w AS (SELECT id FROM my.impossible WHERE extract(day FROM day) = 30) TABLE w UNION TABLE w"
      })
  void failsIfAConditionComputesWithAVisibleImpossibleDate(String sql) {
    assertThat(fixture.executeQuery(sql)).startsWith("22008");
  }

  @Test
  @ExpectedToFail(value = "no error flag passes EXCEPT", withExceptions = AssertionError.class)
  void raisesNoErrorForAHiddenRowBelowExcept() {
    assertThat(
            fixture.executeQuery(
                "SELECT id FROM (SELECT s.* FROM (SELECT id, branch, hired FROM my.staff EXCEPT SELECT 0, branch, since FROM pg.managers) s"
                    + " JOIN pg.managers m ON m.branch = lower(s.branch) AND login = 'ana' OFFSET 0) v WHERE id = 4"))
        .isEmpty();
  }

  @Test
  void checksValuesAboveAGroupingOrLimit() {
    String rows =
        "(SELECT * FROM my.sales WHERE branch IN (SELECT branch FROM pg.managers WHERE login = 'ana') OFFSET 0) s";
    String limitSql = "SELECT day FROM %s LIMIT 1".formatted(rows);
    String groupingSql = "SELECT branch, sum(amount) FROM %s GROUP BY 1".formatted(rows);
    // Costs decide where the operator runs, provided that no check is below it.
    String check = "|crosswind_check_value.*\\s+Limit.*\\s+(Project.*\\s+)?";
    assertThat(fixture.executeQuery("EXPLAIN " + limitSql))
        .containsPattern("`sales`.* LIMIT \\d" + check + "Limit.*count='1'");
    assertThat(fixture.executeQuery("EXPLAIN " + groupingSql))
        .containsPattern("SUM\\(" + check + "Aggregate");
    assertThat(fixture.executeQuery(limitSql)).isEqualTo("2024-01-01");
    assertThat(fixture.executeQuery(groupingSql)).isEqualTo("east|45000");
  }

  private static List<String> sortLines(String text) {
    return List.of(text.split("\n", -1)).stream().sorted().toList();
  }
}
