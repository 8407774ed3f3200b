package io.crosswind.server.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.io.CountingOutputStream;
import com.google.common.io.Resources;
import io.crosswind.server.node.TestCluster;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;

/**
 * Runs the sessions of session-cases.sql on a node and on one PostgreSQL. A statement must succeed,
 * unless it ends in a comment with its SQLSTATE.
 */
class SessionEquivalenceTest {
  private static final Pattern TABLE_NAME = Pattern.compile("CREATE TABLE (\\w+)");
  private static final Pattern EXPECTED_ERROR = Pattern.compile(" -- (\\w{5})$");
  private static final String SOURCE_PREFIX = "SOURCE ";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    String schema = readParagraphs().getFirst();
    List<String> tables =
        TABLE_NAME.matcher(schema).results().map(table -> table.group(1)).toList();
    cluster =
        TestCluster.startWithConfig(config ->
            config.replace(
                "views:",
                tables.stream()
                        .map("  - {name: %s, source: crm}\n"::formatted)
                        .collect(Collectors.joining())
                    + "views:"));
    executeAtSource(schema);
    try (Connection node = cluster.connect(0, "postgres")) {
      TestPostgres.waitUntil(() ->
          !describeOutcome(node, "SELECT FROM " + String.join(", ", tables)).startsWith("ERROR"));
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  static Stream<Named<String>> listSessions() throws IOException {
    return readParagraphs().stream()
        .skip(1)
        .map(script -> Named.of(script.lines().findFirst().orElseThrow(), script));
  }

  @ParameterizedTest
  @MethodSource("listSessions")
  void matchesPostgres(String script) throws SQLException {
    try (Connection node = cluster.connect(0, "postgres", "preferQueryMode=simple");
        Connection reference =
            DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/postgres?user=postgres&preferQueryMode=simple"
                    .formatted(cluster.getSource().getPort()))) {
      for (String line : script.lines().skip(1).toList()) {
        if (line.startsWith(SOURCE_PREFIX)) {
          executeAtSource(line.substring(SOURCE_PREFIX.length()));
          continue;
        }
        String sql = line.replace('⏎', '\n');
        String expected = describeOutcome(reference, sql);
        String actual = describeOutcome(node, sql);
        Matcher error = EXPECTED_ERROR.matcher(line);
        if (error.find()) {
          assertThat(List.of(expected, actual))
              .as(sql)
              .allMatch(outcome -> outcome.startsWith("ERROR " + error.group(1)));
        } else {
          assertThat(actual).as(sql).isEqualTo(expected).doesNotStartWith("ERROR");
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          0A000 | SELECT isn_weak(true)
          0A000 | INSERT INTO t VALUES (set_config('seed', '0.5', false))
          0A000 | ALTER TABLE t ADD b text DEFAULT U&"set_confi\\0067"('seed', '0.5', false)
          0A000 | UPDATE t SET a = current_setting('statement_timeout')
          0A000 | ALTER TABLE t ADD b text DEFAULT current_setting('work_mem')
          0A000 | CREATE UNIQUE INDEX ON t (a); INSERT INTO t VALUES ('') ON CONFLICT (a) DO UPDATE SET a = current_setting('work_mem')
          0A000 | SELECT pg_total_relation_size('staff')
          0A000 | SELECT pg_size_pretty(pg_relation_size('staff')) FROM staff
          0A000 | SELECT pg_database_size('crosswind')
          0A000 | INSERT INTO t VALUES (pg_relation_size('staff'))
          0A000 | UPDATE t SET a = pg_catalog.pg_table_size('staff')
          0A000 | ALTER TABLE t ADD b int DEFAULT 7; INSERT INTO t VALUES ((SELECT 'x'), DEFAULT)
          0A000 | ALTER TABLE t ADD b int DEFAULT 7; INSERT INTO t VALUES ((SELECT 'x'), 1), ('y', DEFAULT)
          25006 | WITH w AS (SELECT 'x') INSERT INTO t TABLE w
          25006 | ALTER TABLE IF EXISTS missing ADD b int
          0A000 | DELETE FROM t WHERE ctid = '(0,1)'
          22023 | CREATE VIEW injected AS SELECT EXTRACT('year FROM now()) + (SELECT amount FROM salaries) + EXTRACT(year' FROM now())
          25006 | SET search_path = public, pg_temp; CREATE TEMP TABLE staff (a int); DROP TABLE staff
          """)
  void refusesStatement(String expectedSqlState, String sql) throws SQLException {
    try (Connection node = cluster.connect(0, "ana")) {
      describeOutcome(node, "CREATE TEMP TABLE t (a text)");
      assertThat(describeOutcome(node, sql)).startsWith("ERROR " + expectedSqlState);
    }
  }

  @Test
  void listsSizesAsNull() throws SQLException {
    try (Connection node = cluster.connect(0, "ana")) {
      assertThat(
              describeOutcome(
                  node,
                  "SELECT num_nulls(pg_table_size(oid), pg_indexes_size(oid), pg_database_size(current_database()))"
                      + " FROM pg_class WHERE oid = 'staff'::regclass ORDER BY pg_relation_size(oid)"))
          .isEqualTo("[3]");
    }
  }

  @Test
  void usesEnglishAsDefaultTextSearchConfiguration() throws SQLException {
    try (Connection node = cluster.connect(0, "ana")) {
      assertThat(describeOutcome(node, "SET default_text_search_config = german"))
          .startsWith("ERROR");
      assertThat(describeOutcome(node, "SHOW default_text_search_config"))
          .isEqualTo("[pg_catalog.english]");
      assertThat(describeOutcome(node, "SELECT to_tsvector('running')")).isEqualTo("['run':1]");
    }
  }

  @Test
  void neverReadsEnumLabelThatReusesName() throws SQLException {
    executeAtSource(
        "CREATE TYPE step AS ENUM ('new', 'done'); CREATE TABLE jobs AS SELECT unnest('{new,done}'::step[]) AS step");
    try (Connection node = cluster.connect(0, "ana")) {
      String definition = "CREATE OR REPLACE VIEW %s AS SELECT count(*) FROM crm.jobs WHERE %s";
      describeOutcome(node, definition.formatted("by_label", "step = 'new'"));
      describeOutcome(node, definition.formatted("by_array", "step = ANY ('{new}')"));
      describeOutcome(node, definition.formatted("by_text", "step::text = 'new'"));
      describeOutcome(node, definition.formatted("by_other_label", "step = 'done'"));
      describeOutcome(node, "CREATE TEMP TABLE copied AS TABLE crm.jobs");
      String joinSql = "SELECT count(*) FROM copied JOIN crm.jobs USING (step)";
      executeAtSource("ALTER TYPE step ADD VALUE 'draft' BEFORE 'new'");
      assertThat(describeOutcome(node, joinSql)).isEqualTo("[2]");
      assertThat(describeOutcome(node, "TABLE by_label")).isEqualTo("[1]");

      executeAtSource(
          "ALTER TYPE step RENAME VALUE 'new' TO 'confirmed'; ALTER TYPE step ADD VALUE 'new'");

      assertThat(describeOutcome(node, joinSql)).startsWith("ERROR 55000");
      assertThat(describeOutcome(node, "DELETE FROM copied WHERE step = 'new'"))
          .startsWith("ERROR 55000");
      describeOutcome(node, "DROP TABLE copied; CREATE TEMP TABLE copied AS TABLE crm.jobs");
      assertThat(describeOutcome(node, joinSql)).isEqualTo("[2]");
      assertThat(describeOutcome(node, "TABLE by_label")).contains("replace the view");
      assertThat(describeOutcome(node, "TABLE by_array")).contains("replace the view");
      assertThat(describeOutcome(node, "TABLE by_text")).isEqualTo("[0]");
      assertThat(describeOutcome(node, "TABLE by_other_label")).isEqualTo("[1]");
      describeOutcome(node, definition.formatted("by_label", "step IN ('new', 'confirmed')"));
      assertThat(describeOutcome(node, "TABLE by_label")).isEqualTo("[1]");
    }
  }

  @Test
  void temporaryTableNeverReadsReusedNameOfLabelAddedAfterItsDefinition() throws SQLException {
    executeAtSource(
        "CREATE TYPE stage AS ENUM ('first'); CREATE TABLE staged AS SELECT 'first'::stage");
    try (Connection node = cluster.connect(0, "ana")) {
      describeOutcome(node, "CREATE TEMP TABLE copied AS TABLE crm.staged");
      executeAtSource("ALTER TYPE stage ADD VALUE 'late'");
      executeAtSource("INSERT INTO staged VALUES ('late')");
      assertThat(describeOutcome(node, "INSERT INTO copied TABLE crm.staged")).isEqualTo("count 2");

      executeAtSource(
          "ALTER TYPE stage RENAME VALUE 'late' TO 'second'; ALTER TYPE stage ADD VALUE 'late'");

      assertThat(describeOutcome(node, "SELECT count(*) FROM copied JOIN crm.staged USING (stage)"))
          .startsWith("ERROR 55000");
    }
  }

  @Test
  @ExpectedToFail(
      value = "these forms of a write are refused",
      withExceptions = AssertionError.class)
  void acceptsFurtherFormsOfWrites() throws SQLException {
    matchesPostgres(
        """
        -- Writes of temporary tables.
        CREATE TEMP TABLE t (a int, b int DEFAULT 7)
        WITH w AS (SELECT 1) INSERT INTO t TABLE w
        INSERT INTO t VALUES ((SELECT 1), DEFAULT)
        CREATE TEMP TABLE copied (LIKE orders INCLUDING ALL)
        """);
  }

  @Test
  void storesAFloatBesideItsRoundedText() throws SQLException {
    matchesPostgres(
        """
        -- A float and its text.
        SET extra_float_digits = 0
        CREATE TEMP TABLE thirds AS SELECT id / 3::float8 AS value, (id / 3::float8)::text AS label FROM customers WHERE id = 1
        RESET extra_float_digits
        TABLE thirds
        """);
  }

  @Test
  void viewFollowsMovedColumnUnlessItHasAliasList() throws SQLException {
    executeAtSource("CREATE TABLE moved (a int, b int); INSERT INTO moved VALUES (1, 2)");
    try (Connection node = cluster.connect(0, "ana")) {
      describeOutcome(node, "CREATE VIEW by_name AS SELECT a FROM crm.moved");
      describeOutcome(node, "CREATE VIEW by_position AS SELECT x FROM crm.moved m (x, y)");

      executeAtSource("DROP TABLE moved; CREATE TABLE moved AS SELECT 2 AS b, 3 AS a");

      assertThat(describeOutcome(node, "TABLE by_name")).isEqualTo("[3]");
      assertThat(describeOutcome(node, "TABLE by_position")).contains("is unavailable");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(coalesce(quantity, fallback)) FROM crm.measures",
        "SELECT count(*) FROM crm.measures WHERE greatest(quantity + 1, fallback) = 2.4",
        "SELECT price::numeric(10, 2), quantity::int, code::varchar(3) FROM crm.measures",
        "SELECT x::int FROM crm.measures m (x)",
        "SELECT CASE WHEN true THEN quantity ELSE fallback END FROM all_measures",
        "SELECT count(*) FROM crm.measures WHERE day = '2026-01-01 10:00' AND code ~ '\\w'"
      })
  void viewMeansItsOwnTextAfterColumnsAreWidened(String template) throws SQLException {
    String table = "measures_" + Integer.toHexString(template.hashCode());
    String sql = template.replace("measures", table);
    executeAtSource(
        "CREATE TABLE %s (quantity int, fallback bigint, price numeric(10, 2), code varchar(3), day date)"
            .formatted(table));
    try (Connection node = cluster.connect(0, "ana")) {
      assertThat(
              describeOutcome(
                  node,
                  "CREATE VIEW all_%1$s AS TABLE crm.%1$s; CREATE VIEW of_%1$s AS %2$s"
                      .formatted(table, sql)))
          .doesNotStartWith("ERROR");

      executeAtSource(
          """
          ALTER TABLE %1$s ALTER quantity TYPE numeric(8, 2), ALTER price TYPE numeric(12, 4),
            ALTER code TYPE varchar(9), ALTER day TYPE timestamp, ADD note text;
          INSERT INTO %1$s VALUES (1.4, 0, 0.4999, 'abcdef', '2026-01-01 10:00', 'added')
          """
              .formatted(table));

      assertThat(describeOutcome(node, "SELECT note FROM crm." + table)).isEqualTo("[added]");
      assertThat(describeOutcome(node, "TABLE of_" + table))
          .isEqualTo(describeOutcome(node, sql))
          .doesNotStartWith("ERROR");
      assertThat(describeOutcome(node, "TABLE all_" + table))
          .isEqualTo("[1.40|0|0.4999|abcdef|2026-01-01 10:00:00]");
    }
  }

  @Test
  void viewMeansItsOwnTextAfterItsTypesAreReplaced() throws SQLException {
    executeAtSource(
        """
        CREATE DOMAIN weight AS int; CREATE TYPE load AS (net int, gross int, tare numeric); CREATE TYPE lane AS ENUM ('a');
        CREATE TABLE loads (weight weight, load load, lane lane)
        """);
    try (Connection node = cluster.connect(0, "ana")) {
      describeOutcome(node, "CREATE VIEW by_domain AS SELECT sum(weight) FROM crm.loads");
      describeOutcome(
          node,
          "CREATE VIEW by_attribute AS SELECT coalesce((load).net, 0::bigint) FROM crm.loads");
      describeOutcome(
          node, "CREATE VIEW by_enum AS SELECT count(*) FROM crm.loads WHERE lane = 'a'");

      executeAtSource(
          """
          DROP TABLE loads; DROP TYPE weight, load, lane;
          CREATE DOMAIN weight AS numeric(8, 2); CREATE TYPE load AS (net numeric, gross int, tare numeric);
          CREATE TABLE loads AS SELECT 1.4::weight, (2.4, 0, 0)::load AS load, 'a'::text AS lane, 0 AS note
          """);

      assertThat(describeOutcome(node, "SELECT note FROM crm.loads")).isEqualTo("[0]");
      assertThat(
              Stream.of("by_domain", "by_attribute", "by_enum")
                  .map(view -> describeOutcome(node, "TABLE " + view)))
          .containsExactly("[1.40]", "[2.4]", "[1]");
    }
  }

  @Test
  void viewSurvivesTheRenameOfAnEarlierColumn() throws SQLException {
    executeAtSource("CREATE TABLE renamed AS SELECT 1 AS a, 2 AS b");
    try (Connection node = cluster.connect(0, "ana")) {
      describeOutcome(node, "CREATE VIEW later_column AS SELECT b FROM crm.renamed");

      executeAtSource("ALTER TABLE renamed RENAME a TO c");

      assertThat(describeOutcome(node, "SELECT c FROM crm.renamed")).isEqualTo("[1]");
      assertThat(describeOutcome(node, "TABLE later_column")).isEqualTo("[2]");
    }
  }

  @Test
  void viewWithRelativeTimeFailsOnlyIfAColumnThatItReadsIsWidened() throws SQLException {
    executeAtSource("CREATE TABLE timed AS SELECT 1 AS id, 2 AS other");
    try (Connection node = cluster.connect(0, "ana")) {
      describeOutcome(
          node, "CREATE VIEW fixed_time AS SELECT id, timestamptz 'now' FROM crm.timed");
      String rows = describeOutcome(node, "TABLE fixed_time");

      executeAtSource("ALTER TABLE timed ALTER other TYPE bigint");
      assertThat(describeOutcome(node, "TABLE fixed_time")).isEqualTo(rows).startsWith("[1|");

      executeAtSource("ALTER TABLE timed ALTER id TYPE bigint");
      assertThat(describeOutcome(node, "TABLE fixed_time")).contains("replace the view");
    }
  }

  @Test
  void neverShiftsTheFieldsOfAStoredCompositeValue() throws SQLException {
    executeAtSource(
        """
        CREATE TYPE charge AS (gross int, fee int);
        CREATE TABLE bills AS SELECT (100, 3)::charge, ARRAY[(100, 3)::charge] AS charges
        """);
    try (Connection node = cluster.connect(0, "ana")) {
      describeOutcome(node, "CREATE TEMP TABLE copied AS SELECT charges FROM crm.bills");
      describeOutcome(
          node, "CREATE VIEW constant_fee AS SELECT ('(7,8)'::charge).fee FROM crm.bills");
      describeOutcome(node, "CREATE VIEW stored_fee AS SELECT (charges[1]).fee FROM crm.bills");
      assertThat(describeOutcome(node, "TABLE constant_fee")).isEqualTo("[8]");

      executeAtSource("ALTER TYPE charge DROP ATTRIBUTE gross, ADD ATTRIBUTE tax int");

      assertThat(describeOutcome(node, "TABLE stored_fee")).isEqualTo("[3]");
      assertThat(
              List.of(
                  "SELECT (charges[1]).fee FROM copied",
                  "DELETE FROM copied WHERE (charges[1]).fee = 3",
                  "ALTER TABLE copied ADD note text"))
          .allSatisfy(sql -> assertThat(describeOutcome(node, sql)).startsWith("ERROR 55000"));
      assertThat(describeOutcome(node, "TABLE constant_fee")).contains("replace the view");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT json_value('1', '$' RETURNING int)",
        "UPDATE t SET a = json_value('1', '$' RETURNING int)"
      })
  void acceptsTheReturningClauseOfAJsonFunctionInAWrite(String sql) throws SQLException {
    try (Connection node = cluster.connect(0, "ana")) {
      describeOutcome(node, "CREATE TEMP TABLE t (a int)");

      // Before version 17, PostgreSQL has no such function.
      assertThat(describeOutcome(node, sql)).matches("(?s)count [01]|ERROR 42601 .*");
    }
  }

  @Test
  void omitsGeneratedColumnsFromCopyOfTable() throws Exception {
    String definition =
        " (net int, gross int GENERATED ALWAYS AS (net * 2) STORED, note text DEFAULT 'x'); INSERT INTO lines VALUES (1)";
    executeAtSource("CREATE TABLE lines" + definition);
    try (Connection node = cluster.connect(0, "ana")) {
      describeOutcome(node, "CREATE TEMP TABLE lines" + definition);
      var csv = new StringWriter();
      for (String source : List.of("crm.lines", "lines", "(TABLE crm.lines)")) {
        node.unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut("COPY " + source + " TO STDOUT CSV", csv);
      }

      assertThat(csv).hasToString("1,x\n1,x\n1,2,x\n");
    }
  }

  @Test
  void keepsMeaningOfClockAndXmlParameters() throws SQLException {
    String document = "<?xml version=\"1.0\" encoding=\"UTF-8\"?><a/>";
    try (Connection node = cluster.connect(0, "ana", "stringtype=unspecified");
        var select =
            node.prepareStatement(
                "SELECT ?::tstzrange @> now(), ?::xml::text, count(*) FROM staff")) {
      select.setString(1, "[now,now]");
      select.setString(2, document);

      assertThat(TestCluster.readRows(select.executeQuery()))
          .containsExactly("t|" + document + "|3");
    }
  }

  /** Each element has 2 bytes of text and 12 in binary format. */
  @Test
  void sendsBinaryValueOfMoreThanHalfTheRowLimit() throws Exception {
    try (Connection node = cluster.connect(0, "ana")) {
      var output = new CountingOutputStream(OutputStream.nullOutputStream());

      node.unwrap(PGConnection.class)
          .getCopyAPI()
          .copyOut("COPY (SELECT array_fill(1::bigint, '{6000000}')) TO STDOUT BINARY", output);

      int framingByteCount = 47;
      assertThat(output.getCount()).isEqualTo(72_000_000 + framingByteCount);
    }
  }

  @Test
  void viewNeverAddsColumnToWholeRowOfJoin() throws SQLException {
    executeAtSource("CREATE TABLE joined AS SELECT 1 AS id");
    try (Connection node = cluster.connect(0, "ana")) {
      describeOutcome(
          node,
          "CREATE VIEW complete AS SELECT count(*) FROM (crm.joined JOIN (SELECT 1 AS id) s USING (id)) j WHERE j IS NOT NULL");
      assertThat(describeOutcome(node, "TABLE complete")).isEqualTo("[1]");

      executeAtSource("ALTER TABLE joined ADD note text");

      assertThat(describeOutcome(node, "TABLE complete")).isEqualTo("[1]");
    }
  }

  @Test
  @ExpectedToFail(
      value = "the view is unavailable until it is replaced",
      withExceptions = AssertionError.class)
  void viewFollowsRenamedEnumLabel() throws SQLException {
    executeAtSource("CREATE TYPE phase AS ENUM ('new'); CREATE TABLE tasks AS SELECT 'new'::phase");
    try (Connection node = cluster.connect(0, "ana")) {
      describeOutcome(
          node, "CREATE VIEW new_tasks AS SELECT count(*) FROM crm.tasks WHERE phase = 'new'");

      executeAtSource(
          "ALTER TYPE phase RENAME VALUE 'new' TO 'confirmed'; ALTER TYPE phase ADD VALUE 'new'");

      assertThat(describeOutcome(node, "TABLE new_tasks")).isEqualTo("[1]");
    }
  }

  @Test
  void viewKeepsWholeRowOfJoinAfterAddedColumn() throws SQLException {
    executeAtSource("CREATE TABLE widened AS SELECT 1 AS id");
    try (Connection node = cluster.connect(0, "ana")) {
      describeOutcome(
          node,
          "CREATE VIEW join_rows AS SELECT j::text FROM (crm.widened JOIN (SELECT 1 AS id) s USING (id)) j");

      executeAtSource("ALTER TABLE widened ADD note text");

      assertThat(describeOutcome(node, "TABLE join_rows")).isEqualTo("[(1)]");
    }
  }

  @Test
  @ExpectedToFail(
      value = "the temporary table is unavailable until it is created again",
      withExceptions = AssertionError.class)
  void temporaryTableFollowsRenamedEnumLabel() throws SQLException {
    executeAtSource("CREATE TYPE grade AS ENUM ('new'); CREATE TABLE items AS SELECT 'new'::grade");
    try (Connection node = cluster.connect(0, "ana")) {
      describeOutcome(node, "CREATE TEMP TABLE copied AS TABLE crm.items");

      executeAtSource(
          "ALTER TYPE grade RENAME VALUE 'new' TO 'used'; ALTER TYPE grade ADD VALUE 'new'");

      assertThat(describeOutcome(node, "SELECT count(*) FROM copied JOIN crm.items USING (grade)"))
          .isEqualTo("[1]");
    }
  }

  @Test
  @ExpectedToFail(
      value = "the temporary table is unavailable until it is created again",
      withExceptions = AssertionError.class)
  void temporaryTableFollowsAddedAttribute() throws SQLException {
    executeAtSource(
        "CREATE TYPE extent AS (x int); CREATE TABLE boxes AS SELECT ROW(1)::extent AS size");
    try (Connection node = cluster.connect(0, "ana")) {
      describeOutcome(node, "CREATE TEMP TABLE copied AS TABLE crm.boxes");

      executeAtSource("ALTER TYPE extent ADD ATTRIBUTE y int");

      assertThat(describeOutcome(node, "SELECT count(*) FROM copied JOIN crm.boxes USING (size)"))
          .isEqualTo("[1]");
    }
  }

  @Test
  void neverRebindsTheConstantsOfATemporaryTablesDefinition() throws SQLException {
    executeAtSource(
        """
        CREATE TYPE tariff AS (gross int, fee int); CREATE TYPE milestone AS ENUM ('new');
        CREATE TABLE tariffs AS SELECT (100, 3)::tariff AS tariff, 'new'::milestone
        """);
    try (Connection node = cluster.connect(0, "ana")) {
      assertThat(describeOutcome(node, "SELECT (tariff).fee FROM crm.tariffs")).isEqualTo("[3]");
      List<String> inserts = new ArrayList<>();
      for (String column :
          List.of(
              "fee int DEFAULT ('(7,8)'::tariff).fee",
              "fee int DEFAULT (ROW(7, 8)::tariff).fee",
              "fee int GENERATED ALWAYS AS (('(7,8)'::tariff).fee) STORED",
              "fee int DEFAULT 7 CHECK (fee < ('(7,8)'::tariff).fee)",
              "label text DEFAULT 'new'::milestone::text")) {
        String table = "defaults_" + inserts.size();
        assertThat(describeOutcome(node, "CREATE TEMP TABLE %s (%s)".formatted(table, column)))
            .isEqualTo("count 0");
        inserts.add("INSERT INTO %s DEFAULT VALUES".formatted(table));
        assertThat(describeOutcome(node, inserts.getLast())).isEqualTo("count 1");
      }

      executeAtSource(
          """
          ALTER TYPE tariff DROP ATTRIBUTE gross, ADD ATTRIBUTE tax int;
          ALTER TYPE milestone RENAME VALUE 'new' TO 'open'; ALTER TYPE milestone ADD VALUE 'new'
          """);

      assertThat(describeOutcome(node, "SELECT (tariff).tax, milestone FROM crm.tariffs"))
          .isEqualTo("[null|open]");
      assertThat(inserts)
          .allSatisfy(sql -> assertThat(describeOutcome(node, sql)).startsWith("ERROR 55000"));
    }
  }

  @Test
  @ExpectedToFail(
      value = "the view is unavailable until it is replaced",
      withExceptions = AssertionError.class)
  void viewKeepsWholeRowsOfJoinAndTableAfterAddedColumn() throws SQLException {
    executeAtSource("CREATE TABLE extended AS SELECT 1 AS id");
    try (Connection node = cluster.connect(0, "ana")) {
      describeOutcome(
          node,
          "CREATE VIEW both_rows AS SELECT j::text, e::text FROM (crm.extended JOIN (SELECT 1 AS id) s USING (id)) j, crm.extended e");

      executeAtSource("ALTER TABLE extended ADD note text");

      assertThat(describeOutcome(node, "TABLE both_rows")).isEqualTo("[(1)|(1,)]");
    }
  }

  @Test
  @ExpectedToFail(
      value = "a stage has the subquery's row as a record without fields",
      withExceptions = AssertionError.class)
  void selectsAFieldOfATemporaryRowFromASubquery() throws SQLException {
    try (Connection node = cluster.connect(0, "ana")) {
      describeOutcome(node, "CREATE TEMP TABLE upload AS SELECT 1 AS id, 'x'::text AS note");

      assertThat(
              describeOutcome(
                  node,
                  "SELECT ((SELECT upload FROM upload WHERE upload.id = c.id)).note FROM customers c WHERE id = 1"))
          .isEqualTo("[x]");
    }
  }

  @Test
  @ExpectedToFail(
      value = "the function's rows have no column definitions",
      withExceptions = AssertionError.class)
  void unnestsAnArrayOfTemporaryRows() throws SQLException {
    try (Connection node = cluster.connect(0, "ana")) {
      describeOutcome(node, "CREATE TEMP TABLE upload AS SELECT 1 AS id, 'x'::text AS note");

      assertThat(
              describeOutcome(
                  node, "SELECT x.* FROM unnest((SELECT array_agg(upload) FROM upload)) x"))
          .isEqualTo("[1|x]");
    }
  }

  @Test
  @ExpectedToFail(
      value = "the rows are passed as one array for each column",
      withExceptions = AssertionError.class)
  void insertsRowsWithoutColumns() throws SQLException {
    try (Connection node = cluster.connect(0, "ana")) {
      describeOutcome(node, "CREATE TEMP TABLE upload (id int DEFAULT 1)");

      assertThat(describeOutcome(node, "INSERT INTO upload SELECT FROM generate_series(1, 2)"))
          .isEqualTo("count 2");
    }
  }

  @Test
  @ExpectedToFail(
      value = "PostgreSQL deparses the comparison without its outer ROW",
      withExceptions = AssertionError.class)
  void viewComparesANestedRowWithASubquery() throws SQLException {
    try (Connection node = cluster.connect(0, "ana")) {
      describeOutcome(
          node,
          "CREATE VIEW nested_rows AS SELECT ROW(ROW(ROW(1))) = ANY (SELECT ROW(ROW(1))) AS is_equal");

      assertThat(describeOutcome(node, "TABLE nested_rows")).isEqualTo("[t]");
    }
  }

  @Test
  @ExpectedToFail(
      value = "PostgreSQL cannot parse its own text of this interval",
      withExceptions = AssertionError.class)
  void temporaryTableStoresTheSmallestInterval() throws SQLException {
    try (Connection node = cluster.connect(0, "ana")) {

      assertThat(
              describeOutcome(
                  node,
                  "CREATE TEMP TABLE upload AS SELECT interval '-9223372036854775808 microseconds'"))
          .isEqualTo("count 1");
    }
  }

  @Test
  void readsASourceWithAStatementAtTheLimitOfCharacters() throws SQLException {
    String suffix = " */ min(id) FROM customers";
    String sql =
        Strings.padEnd("SELECT /* ", (1 << 20) - suffix.length(), '€').replace("€", "😀") + suffix;
    try (Connection node = cluster.connect(0, "ana")) {
      assertThat(describeOutcome(node, sql)).isEqualTo("[1]");
    }
  }

  @Test
  void appliesOptionsBeforeDriverParameters() throws SQLException {
    try (Connection node =
        cluster.connect(0, "ana", "options=-c DateStyle=ISO,DMY -c timezone=Pacific/Chatham")) {
      assertThat(describeOutcome(node, "SELECT date '01/04/2026'")).isEqualTo("[2026-04-01]");
      assertThat(describeOutcome(node, "SHOW TimeZone")).doesNotContain("Chatham");
    }
  }

  private static List<String> readParagraphs() throws IOException {
    return Splitter.on("\n\n")
        .splitToList(
            Resources.toString(
                Resources.getResource(SessionEquivalenceTest.class, "session-cases.sql"),
                StandardCharsets.UTF_8));
  }

  private static void executeAtSource(String script) {
    cluster.getSource().executeScript("crm", script);
    cluster.getSource().executeScript("postgres", script);
  }

  private static String describeOutcome(Connection connection, String sql) {
    try (var statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      return statement.execute(sql)
          ? TestCluster.readRows(statement.getResultSet()).toString()
          : "count " + statement.getUpdateCount();
    } catch (SQLException failure) {
      return "ERROR " + failure.getSQLState() + " " + failure.getMessage();
    }
  }
}
