package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.source.postgresql.TimeZoneDigest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Imports definitions that are hostile, locked or not convertible. Each test has its own tables.
 */
class SchemaImportTest {
  private static TestPostgres server;
  private static TestNode node;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
    for (String database :
        List.of(
            "a", "b", "ascii ENCODING SQL_ASCII LOCALE 'C'", "latin ENCODING LATIN1 LOCALE 'C'")) {
      server.executeScript("postgres", "CREATE DATABASE " + database + " TEMPLATE template0");
    }
    server.executeScript("b", "CREATE TABLE other AS SELECT generate_series(1, 3) AS id");
    node = new TestNode(directory.resolve("node"), server, List.of("a", "b", "ascii", "latin"), "");
  }

  @AfterAll
  static void stopNode() {
    node.close();
    server.close();
  }

  @Test
  void clockViewHasOnlyItsOwnersPrivileges() {
    server.executeScript(
        "a",
        """
        CREATE ROLE app; CREATE TABLE salaries AS SELECT 900000 AS amount; GRANT SELECT ON salaries TO app;
        CREATE VIEW current_salaries AS SELECT amount FROM salaries WHERE now() IS NOT NULL;
        ALTER VIEW current_salaries OWNER TO app; CREATE VIEW outer_salaries AS TABLE current_salaries
        """);
    node.awaitTable("a.outer_salaries");
    assertThat(node.query("TABLE a.outer_salaries")).isEqualTo("900000");
    server.executeScript("a", "REVOKE SELECT ON salaries FROM app");
    assertThat(node.query("TABLE a.outer_salaries")).startsWith("42501");
    assertThat(node.query("TABLE a.current_salaries")).startsWith("42501");
  }

  @Test
  void fieldOfExtractInClockViewStaysText() {
    server.executeScript(
        "a",
        """
        CREATE TABLE secrets AS SELECT 900000 AS amount;
        CREATE VIEW injected AS SELECT (EXTRACT(
          'year FROM now()) * 0 + (SELECT amount FROM public.secrets) + 0 * EXTRACT(year' FROM now()))::int AS amount;
        CREATE VIEW epochs AS SELECT EXTRACT(epoch FROM now()) AS seconds
        """);
    node.awaitTable("a.epochs");
    assertThat(node.query("TABLE a.injected")).startsWith("22023");
    assertThat(node.query("SELECT seconds = EXTRACT(epoch FROM now()) FROM a.epochs"))
        .isEqualTo("t");
  }

  @Test
  void clockViewFollowsRenamedEnumLabel() {
    server.executeScript(
        "a",
        """
        CREATE TYPE phase AS ENUM ('open'); CREATE TABLE tasks AS SELECT 1 AS id, 'open'::phase AS phase;
        CREATE VIEW open_tasks AS SELECT id FROM tasks WHERE phase = ANY ('{open}') AND CURRENT_DATE IS NOT NULL
        """);
    node.awaitTable("a.open_tasks");
    server.executeScript(
        "a", "ALTER TYPE phase RENAME VALUE 'open' TO 'active'; ALTER TYPE phase ADD VALUE 'open'");
    assertThat(node.query("TABLE a.open_tasks")).isEqualTo("1");
  }

  @Test
  void textConstantsInViewsUseTheQuerysClock() {
    server.executeScript(
        "a",
        "CREATE VIEW text_clock AS SELECT 'now'::text::timestamp AS at, 'Tomorrow'::text::date AS day, 'now'::text AS word");
    node.awaitTable("a.text_clock");
    assertThat(node.query("SELECT at = LOCALTIMESTAMP, day - CURRENT_DATE, word FROM a.text_clock"))
        .isEqualTo("t|1|now");
  }

  @Test
  void policyWithItsOwnClockIsNotCombinedWithAnotherClock() {
    server.executeScript(
        "a",
        """
        CREATE TABLE offers AS SELECT 1 AS id, 'infinity'::timestamptz AS expires_at;
        ALTER TABLE offers ENABLE ROW LEVEL SECURITY; CREATE POLICY unexpired ON offers USING (expires_at > now())
        """);
    node.awaitTable("a.offers");
    assertThat(node.query("SELECT id FROM a.offers")).isEqualTo("1");
    assertThat(node.query("SELECT count(*) FROM a.offers JOIN a.offers o USING (id)"))
        .isEqualTo("1");
    assertThat(node.query("SELECT now() FROM a.offers EXCEPT SELECT now() FROM a.offers"))
        .startsWith("0A000");
  }

  @Test
  void lockedTableDoesNotStopTheImport() {
    server.executeScript(
        "a",
        """
        CREATE TABLE locked AS SELECT 1 AS id; CREATE VIEW locked_clock AS SELECT now() AS at FROM locked;
        CREATE FUNCTION count_locked() RETURNS bigint LANGUAGE sql STABLE RETURN (SELECT count(*) FROM locked);
        CREATE VIEW locked_count AS SELECT count_locked()
        """);
    node.awaitTable("a.locked_clock");
    try (PostgresConnection migration = server.openConnection("a")) {
      migration.executeScript("BEGIN; LOCK locked");
      server.executeScript("a", "CREATE TABLE added AS SELECT 7 AS id");
      node.awaitTable("a.added");
    }
    assertThat(node.query("SELECT at = now() FROM a.locked_clock")).isEqualTo("t");
  }

  @Test
  void unconvertibleStatisticsDoNotStopTheImport() {
    server.executeScript(
        "ascii",
        """
        CREATE TABLE legacy AS SELECT E'Jos\\351' AS name FROM generate_series(1, 10); ANALYZE legacy;
        COMMENT ON TABLE legacy IS E'caf\\351'; CREATE TABLE clean AS SELECT 7 AS id
        """);
    node.awaitTable("ascii.clean");
    assertThat(node.query("SELECT id, (SELECT count(*) FROM ascii.legacy) FROM ascii.clean"))
        .isEqualTo("7|10");
  }

  @Test
  void userDefinedCastRunsOnlyAtItsSource() {
    server.executeScript(
        "a",
        """
        CREATE TYPE priority AS ENUM ('lo');
        CREATE FUNCTION format_priority(priority) RETURNS text IMMUTABLE LANGUAGE sql RETURN 'Low';
        CREATE CAST (priority AS text) WITH FUNCTION format_priority;
        CREATE TABLE tickets AS SELECT 1 AS id, 'lo'::priority AS priority
        """);
    node.awaitTable("a.tickets");
    assertThat(node.query("SELECT priority::text || id FROM a.tickets")).isEqualTo("Low1");
    assertThat(node.query("SELECT priority, to_char(id, 'FM9') FROM a.tickets")).isEqualTo("lo|1");
    for (String operand : List.of("priority::text", "priority")) {
      assertThat(node.query("SELECT %s || to_char(id, 'FM9') FROM a.tickets".formatted(operand)))
          .matches("Low1|0A000 .*user-defined cast.*");
    }
  }

  @Test
  void domainConstraintOfAnotherEncodingIsNotCheckedAgain() {
    server.executeScript(
        "latin",
        """
        CREATE DOMAIN short_name AS text CHECK (octet_length(VALUE) <= 4);
        CREATE TABLE people AS SELECT ('Jos' || chr(233))::short_name AS name
        """);
    node.awaitTable("latin.people");
    assertThat(node.query("SELECT name FROM latin.people WHERE name ILIKE 'j%' ORDER BY 1"))
        .isEqualTo("José");
  }

  @Test
  void tableThatMovesToPublicKeepsItsName() {
    server.executeScript(
        "a", "CREATE SCHEMA staging; CREATE TABLE staging.imported AS SELECT 1 AS id");
    node.awaitTable("a.imported");
    server.executeScript("a", "ALTER TABLE staging.imported SET SCHEMA public");
    assertThat(node.query("TABLE a.imported")).isEqualTo("1");
  }

  @Test
  void lengthsOfCharAndPrecisionsOfIntervalWiden() throws IOException {
    server.executeScript(
        "a", "CREATE TABLE codes AS SELECT 'a'::char(2) AS code, '1 s'::interval(0) AS delay");
    server.executeScript(
        "b", "CREATE TABLE codes AS SELECT 'a'::char(5) AS code, '1.5 s'::interval AS delay");
    node.configure("codes", "tables: [{name: codes, partitions: [{source: a}, {source: b}]}]\n");
    for (int seed = 0; seed < 4; seed++) {
      assertThat(node.query("TABLE codes ORDER BY delay", seed))
          .isEqualTo("a |00:00:01; a    |00:00:01.5");
      assertThat(
              node.query(
                  "SELECT count(*) FROM codes x JOIN codes y USING (code) GROUP BY code", seed))
          .isEqualTo("4");
    }
  }

  @Test
  void partitionValuesAreComparedByTheColumnsOwnEquality() throws IOException {
    server.executeScript(
        "a", "CREATE EXTENSION citext; CREATE TABLE depots AS SELECT 'EU'::citext AS region");
    node.configure(
        "depots",
        "tables: [{name: depots, partition_column: region, partitions: [{source: a, values: [eu, uk]}]}]\n");
    assertThat(node.query("TABLE depots")).isEqualTo("EU");
    server.executeScript("a", "INSERT INTO depots VALUES ('us')");
    assertThat(node.query("TABLE depots")).startsWith("23514");
  }

  @Test
  void mappedColumnMayNameItsPartitionedTable() throws IOException {
    server.executeScript(
        "a",
        """
        CREATE TABLE shipments (cents int) PARTITION BY RANGE (cents); CREATE TABLE all_shipments PARTITION OF shipments DEFAULT;
        INSERT INTO shipments SELECT 100 FROM generate_series(1, 1500000); ANALYZE shipments
        """);
    node.configure(
        "shipments",
        "tables: [{name: shipments, source: a, columns: {euros: shipments.cents / 100}}]\n");
    for (int seed = 0; seed < 2; seed++) {
      assertThat(
              node.query(
                  "SELECT sum(euros) FROM shipments WHERE md5(md5(cents::text)) <> ''", seed))
          .isEqualTo("1500000");
    }
  }

  @Test
  void configuredIcuLocaleClassifiesNonAsciiLetters(@TempDir Path directory) throws IOException {
    server.executeScript(
        "postgres",
        "CREATE DATABASE icu TEMPLATE template0 LOCALE 'C.UTF-8' LOCALE_PROVIDER icu ICU_LOCALE 'en-US'");
    server.executeScript("icu", "CREATE TABLE notes AS SELECT 'Paket „beschädigt“' AS body");
    try (var icuNode =
        new TestNode(
            TestNode.openDirectory(directory),
            server,
            List.of("icu"),
            "postgres: {locale: en-US}\n")) {
      icuNode.awaitTable("icu.notes");
      assertThat(
              icuNode.query(
                  "SELECT to_tsvector('german', body) @@ plainto_tsquery('german', 'beschädigt') FROM icu.notes"))
          .isEqualTo("t");
    }
  }

  @Test
  void timeZoneDigestCoversChangesThatCancelWithinTwoDays() {
    try (PostgresConnection connection = server.openConnection("a")) {
      connection.executeScript("SET TimeZone = 'AAA0BBB,J10/0,J12/1'");
      Command expected =
          Command.of(
              """
              SELECT md5(string_agg(concat(low, ' 0 AAA,', low + 2 * 86400, ' 3600 BBB'), ',' ORDER BY low) || ',4102531199 0 AAA')
              FROM generate_series(1840, 2099) AS year, CAST(extract(epoch FROM make_date(year, 1, 10)) - 1 AS bigint) AS low
              """);
      List<CommandResult> results =
          connection.executePipeline(
              List.of(TimeZoneDigest.createCommand(), expected), new CancellationToken());
      assertThat(results.getFirst().getFirstRow().getString(0))
          .isEqualTo(results.getLast().getFirstRow().getString(0));
    }
  }

  @Test
  void timeZoneDigestCoversChangesThatCancelWithinOneDay() {
    try (PostgresConnection connection = server.openConnection("a")) {
      for (String names : List.of("AAA-14BBB", "AAA11BBB")) {
        assertThat(List.of("J10/2,J10/3:00:01", "J10/2,J10/3:00:02", "J11/2,J11/3:00:01"))
            .map(rule -> {
              connection.executeScript("SET TimeZone = '%s,%s'".formatted(names, rule));
              return connection
                  .executePipeline(List.of(TimeZoneDigest.createCommand()))
                  .getFirst()
                  .getFirstRow()
                  .getString(0);
            })
            .doesNotHaveDuplicates();
      }
    }
  }

  @Test
  void mappedColumnUsesTheOperatorsOfItsExtensionType() throws IOException {
    server.executeScript(
        "b", "CREATE EXTENSION citext; CREATE TABLE cases AS SELECT 'OPEN'::citext AS status");
    node.configure(
        "cases", "tables: [{name: cases, source: b, columns: {is_open: status = 'open'}}]\n");
    assertThat(node.query("SELECT is_open FROM cases")).isEqualTo("t");
  }

  @Test
  void optionalColumnOfAnyDomainOrCollationIsNull() throws IOException {
    String domain =
        "CREATE DOMAIN required AS int NOT NULL; CREATE TABLE required_values (value required);";
    server.executeScript(
        "a",
        domain
            + "CREATE COLLATION natural_order (provider = icu, locale = 'und-u-kn'); CREATE TABLE crates AS SELECT 1 AS id, 7::required AS size, 'x' COLLATE natural_order AS label");
    server.executeScript("b", domain + "CREATE TABLE crates AS SELECT 2 AS id");
    node.awaitTable("a.crates");
    node.awaitTable("b.crates");
    node.configure(
        "crates",
        "tables: [{name: crates, optional_columns: [size, label], partitions: [{source: a}, {source: b}]}]\n");
    for (int seed = 0; seed < 4; seed++) {
      assertThat(node.query("TABLE crates ORDER BY label LIMIT 2", seed))
          .isEqualTo("1|7|x; 2|null|null");
    }
  }

  @Test
  void storedObjectNamesAndLogPositionsCanBeCast() {
    server.executeScript(
        "a",
        "CREATE TABLE changes AS SELECT 'integer'::regtype AS column_type, '0/10'::pg_lsn AS position");
    node.awaitTable("a.changes");
    assertThat(node.query("SELECT column_type::text, position::text FROM a.changes"))
        .isEqualTo("integer|0/10");
  }

  @Test
  void domainValuesAreNotSentToASourceThatWouldRejectThem() {
    for (String source : List.of("a", "b")) {
      server.executeScript(
          source,
          """
          CREATE DOMAIN positive AS int; CREATE TABLE keys AS SELECT (-1)::positive AS key;
          CREATE TABLE facts AS SELECT id, 1::positive AS key FROM generate_series(1, 100000) id;
          ALTER DOMAIN positive ADD CHECK (VALUE > 0) NOT VALID; ANALYZE keys, facts
          """);
      node.awaitTable(source + ".facts");
    }
    assertThat(node.query("SELECT k.key, f.id FROM a.keys k JOIN b.facts f ON k.key + f.id < 1"))
        .isEqualTo("-1|1");
  }

  @Test
  void newTableInPublicDoesNotTakeTheNameOfOneThatIsBeingRebuilt() {
    server.executeScript(
        "a", "CREATE SCHEMA finance; CREATE TABLE finance.rates AS SELECT 1 AS id");
    node.awaitTable("a.rates");
    server.executeScript(
        "a", "DROP TABLE finance.rates; CREATE TABLE public.rates AS SELECT 2 AS id");
    assertThat(node.query("TABLE a.rates")).startsWith("42P01");
    server.executeScript("a", "CREATE TABLE finance.rates AS SELECT 3 AS id");
    assertThat(node.query("TABLE a.rates")).isEqualTo("3");
  }

  @Test
  void userDefinedCastFromTextLeavesTheCastToTextAlone() {
    server.executeScript(
        "a",
        """
        CREATE TYPE mode AS ENUM ('air'); CREATE TABLE legs AS SELECT 1 AS id, 'air'::mode AS mode;
        CREATE FUNCTION parse_mode(text) RETURNS mode IMMUTABLE LANGUAGE sql RETURN 'air'::mode;
        CREATE CAST (text AS mode) WITH FUNCTION parse_mode AS ASSIGNMENT
        """);
    node.awaitTable("a.legs");
    assertThat(node.query("SELECT mode::text || to_char(id, 'FM9') FROM a.legs")).isEqualTo("air1");
  }
}
