package io.crosswind.server.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.server.node.TestCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends the same messages to Crosswind and to PostgreSQL, and expects the same responses. */
class ProtocolEquivalenceTest {
  private static final String JOIN =
      "SELECT o.id, c.name, o.amount, o.ordered_at FROM orders o JOIN customers c ON c.id = o.customer_id"
          + " WHERE o.id < 8 ORDER BY 1";

  private interface Conversation {
    List<String> exchangeMessages(RawClient client) throws IOException;
  }

  private static void assertSameResponses(Conversation conversation) throws IOException {
    TestCluster cluster = TestCluster.getOpen();
    try (var reference = RawClient.logIn(cluster.getSource().getPort(), "postgres");
        var crosswind = RawClient.logIn(cluster.getNode(0).sqlPort(), "crosswind")) {
      assertThat(conversation.exchangeMessages(crosswind))
          .containsExactlyElementsOf(conversation.exchangeMessages(reference));
    }
  }

  private static void assertSameResponses(List<String> queries) throws IOException {
    assertSameResponses(client -> {
      List<String> responses = new ArrayList<>();
      for (String sql : queries) {
        responses.add(sql + " -> " + client.runQuery(sql));
      }
      return responses;
    });
  }

  private static void assertSameBinaryRows(String sql, String setupSql) throws IOException {
    assertSameResponses(client -> {
      client.runQuery(setupSql);
      List<String> responses =
          client
              .addParse("", sql)
              .addBind("", "", true)
              .addMessage('D', 'P', "")
              .addMessage('E', "", 0)
              .synchronize();
      assertThat(responses).noneMatch(response -> response.startsWith("E"));
      return responses;
    });
  }

  /** Each line is one Query message. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        JOIN,
        "\n;;\n-- comment\n/* a /* nested */ ; */",
        "SELECT 1; SELECT ';', $a$;$$;$a$, E'\\';' AS \"x;\"\"\"; SELECT FROM customers",
        "SELECT 'é😀'; SELECT missing FROM customers; SELECT 3\nSELECT 1 +\nSELEC 1\nSELECT 'a",
        "EXPLAIN SELECT missing\nCOPY (SELECT missing) TO STDOUT\nBEGIN WORK x",
        "BEGIN\nBEGIN\nSELECT missing\nSELECT 1\nCOMMIT\nCOMMIT\nROLLBACK\nSAVEPOINT a",
        "START TRANSACTION READ ONLY, ISOLATION LEVEL READ COMMITTED\nCOMMIT AND CHAIN\nEND",
        "BEGIN; SET TIME ZONE 'Asia/Tokyo'; SAVEPOINT a; SET LOCAL DateStyle = German\n"
            + JOIN
            + "\nSELECT missing\nROLLBACK TO b\nROLLBACK TO a\nRELEASE a\nSHOW DateStyle\nCOMMIT\nSHOW TIME ZONE",
        "SET timezone = 'Europe/Paris'; SELECT missing\nSHOW timezone\nSET timezone = nowhere",
        "SET TIME ZONE -7\nSET TIME ZONE INTERVAL '+05:30' HOUR TO MINUTE\nSET TIME ZONE LOCAL",
        "SET datestyle TO sql, dmy\nSET datestyle = ISO\nRESET ALL\nSET IntervalStyle = iso_8601\nSELECT INTERVAL '1 day'\nDISCARD ALL",
        "SET search_path = \"A b\", 'c', d\nSHOW search_path\nSELECT 1 FROM orders\nSET SCHEMA 'public'",
        "SET statement_timeout = '2min'; SHOW statement_timeout; SET work_mem = '8MB'; SHOW work_mem",
        "SET statement_timeout = 50\nSET nothing = 1\nSHOW nothing\nSET application_name = 'a b'",
        "SHOW TRANSACTION ISOLATION LEVEL; SET NAMES 'utf8'; SET ROLE NONE; UNLISTEN *; DEALLOCATE ALL",
        "DECLARE c CURSOR FOR SELECT 1\nFETCH c\nCLOSE c\nDEALLOCATE p",
        "BEGIN; DECLARE c NO SCROLL CURSOR FOR "
            + JOIN
            + "\nFETCH c; MOVE 2 IN c; FETCH FORWARD 2 FROM c; FETCH ALL c; FETCH NEXT c\nFETCH PRIOR c\nEND\nFETCH c",
        "DECLARE c BINARY CURSOR WITH HOLD FOR "
            + JOIN
            + "\nBEGIN; FETCH 2 c; ROLLBACK\nFETCH 1 c\nCLOSE ALL",
        "COPY (" + JOIN + ") TO STDOUT\nCOPY (" + JOIN + ") TO STDOUT (FORMAT binary)",
        "COPY (SELECT 1 WHERE false) TO STDOUT BINARY\nCOPY public.salaries (amount, employee) TO STDOUT CSV HEADER",
        "COPY (SELECT 1) TO STDOUT (DELIMITER 'ab')"
      })
  void answersSimpleQueriesLikePostgres(String script) throws IOException {
    assertSameResponses(Splitter.on('\n').splitToList(script).stream().toList());
  }

  /** Results of this size are formatted on several threads. */
  @Test
  void sendsLargeResultsInOrder() throws IOException {
    String sql =
        "SELECT i, nullif(i % 7, 0) * 1.5, repeat('a,', i % 40) FROM generate_series(1, 30000) i";
    assertSameResponses(
        List.of(
            sql + "; SELECT missing",
            "COPY (%s) TO STDOUT CSV".formatted(sql),
            "COPY (%s) TO STDOUT BINARY".formatted(sql),
            "BEGIN; DECLARE c BINARY CURSOR FOR %s; FETCH 3 c; FETCH 2000 c; FETCH ALL c; END"
                .formatted(sql)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 7, 8})
  void suspendsPortalsAtRowLimit(int rowLimit) throws IOException {
    assertSameResponses(client -> {
      List<String> responses = new ArrayList<>();
      client.addParse("s", JOIN).addMessage('D', 'S', "s");
      responses.addAll(
          client.addBind("p", "s", false).addMessage('E', "p", rowLimit).synchronize());
      responses.addAll(client.addMessage('E', "p", 1).addParse("", "SELECT 1").synchronize());
      client.addBind("", "s", true).addMessage('E', "", rowLimit).addMessage('E', "", rowLimit);
      responses.addAll(client.synchronize());
      responses.addAll(client.runQuery("BEGIN"));
      responses.addAll(
          client.addBind("p", "s", false).addMessage('E', "p", rowLimit).synchronize());
      responses.addAll(client.addMessage('E', "p", 0).addMessage('C', 'P', "p").synchronize());
      return responses;
    });
  }

  @Test
  void reportsExtendedProtocolErrorsLikePostgres() throws IOException {
    assertSameResponses(client -> {
      List<String> responses = new ArrayList<>();
      responses.addAll(client.addParse("", "SELECT 1; SELECT 2").synchronize());
      responses.addAll(
          client.addParse("s", "SELECT $1::int").addParse("s", "SELECT 2").synchronize());
      responses.addAll(client.addMessage('D', 'S', "s").addBind("", "s", false).synchronize());
      responses.addAll(client.addBind("", "missing", false).synchronize());
      responses.addAll(client.addMessage('D', 'X', "").synchronize());
      responses.addAll(
          client.addMessage('Q', new byte[] {'"', (byte) 0xff, '"', 0}).readResponses());
      client
          .addParse("", "")
          .addBind("", "", false)
          .addMessage('D', 'P', "")
          .addMessage('E', "", 0);
      responses.addAll(client.addMessage('C', 'S', "missing").synchronize());
      return responses;
    });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "unnest('{t,f,NULL}'::bool[]), unnest('{-32768,32767}'::int2[]), '-2147483648'::int4, '-9223372036854775808'::int8, 4294967295::oid",
        "x::float4, x::float8, x::numeric FROM unnest('{NaN,Infinity,-Infinity,0,-0,1e-30,-3.4e38,0.1}'::text[]) x",
        "'-2.2250738585072014e-308'::float8, '5e-324'::float8, 0.000::numeric, 1e130::numeric, 1e-130::numeric",
        "x::date, x::timestamp, x::timestamptz FROM unnest('{infinity,-infinity,4713-01-01 BC,0001-02-29 BC,294276-12-30,1883-01-01 1:2:3.5}'::text[]) x",
        "'é'::text, 'a'::char(3), 'b'::varchar, 'c'::name, 'd'::\"char\", '{\"a\": 1}'::json, '[1]'::jsonb, '\\x00ff'::bytea",
        "unnest('{1 day,NULL,-1 year 2 seconds}'::interval[]), '12:00+02'::timetz, '10.0.0.1/8'::inet, B'101', '[1,5)'::int4range",
        "(1, 'a'::text), NULL::record, 1397::regproc",
        "id, (id, amount), (SELECT array_agg((c.id, name) ORDER BY c.id) FROM customers c WHERE c.id < 3) FROM orders WHERE id < 4 ORDER BY amount DESC",
        "'{{1,NULL},{3,4}}'::int[], ARRAY['a\"b', 'NULL', '']::text[], md5('')::uuid, box '(0,0),(1,1)', '{}'::numeric[]"
      })
  void encodesBinaryValuesLikePostgres(String selectList) throws IOException {
    assertSameBinaryRows("SELECT " + selectList, "SET TIME ZONE 'America/St_Johns'");
    assertSameBinaryRows(
        "SELECT " + selectList, "SET IntervalStyle = sql_standard; SET bytea_output = escape");
  }

  @Test
  void encodesBinaryValuesThatLossySettingsDoNotAffect() throws IOException {
    assertSameBinaryRows(
        "SELECT ARRAY[id], joined_on FROM customers WHERE id = 1", "SET extra_float_digits = 0");
    assertSameBinaryRows(
        "SELECT id / 3::float8, id * interval '1 day' FROM customers WHERE id = 1",
        "SET DateStyle = German");
  }

  @Test
  void movesAPortalWithBinaryRecords() throws IOException {
    assertSameResponses(client -> {
      client.runQuery("BEGIN");
      client
          .addParse("", "SELECT (id, name) FROM customers")
          .addBind("pairs", "", true)
          .synchronize();
      return client.runQuery("MOVE FORWARD 2 pairs");
    });
  }

  @Test
  void fetchesARecordOfATextCursorInBinaryFormat() throws IOException {
    assertSameBinaryRows(
        "FETCH pairs",
        "BEGIN; DECLARE pairs CURSOR FOR SELECT (id, name) FROM customers ORDER BY id");
  }

  @Test
  void limitsTextByCharacters() throws IOException {
    assertSameResponses(List.of("SELECT octet_length('%s')".formatted("😀".repeat(600_000))));
  }

  @Property(tries = 10, seed = "1")
  void encodesRandomNumbersAndTimesLikePostgres(@ForAll @IntRange(max = 1_000_000) int seed)
      throws IOException {
    assertSameBinaryRows(
        """
        SELECT round(h * 10::numeric ^ (i %% 37 - 30), i %% 23), h::float8 / 7 ^ (i %% 40), (h / 3.0)::float4,
          DATE '2000-01-01' + (h %% 2000000)::int,
          TIMESTAMPTZ '1950-01-01 00:00+00' + (h %% 10000000000000000 / 10 ^ (i %% 5)) * INTERVAL '1 microsecond'
        FROM generate_series(1, 300) i, hashint8extended(i, %d) h
        """
            .formatted(seed),
        "SET TIME ZONE 'Asia/Kathmandu'");
  }

  @Property(tries = 60, seed = "2")
  void formatsCopyLikePostgres(
      @ForAll("createCopyValues") List<String> values, @ForAll("createCopyOptions") String options)
      throws IOException {
    String literals = values.stream().map(SqlText::quoteLiteral).collect(Collectors.joining(", "));
    assertSameResponses(
        List.of(
            "COPY (SELECT unnest(ARRAY[NULL, %s]) AS \"a,\"\"b\") TO STDOUT %s"
                .formatted(literals, options),
            "COPY (SELECT %s) TO STDOUT %s".formatted(literals, options)));
  }

  @Provide
  Arbitrary<List<String>> createCopyValues() {
    return Arbitraries.strings()
        .withChars("\\.N,\"'|\n\r\t\b\013 é")
        .ofMaxLength(3)
        .list()
        .ofMinSize(1)
        .ofMaxSize(20);
  }

  @Provide
  Arbitrary<String> createCopyOptions() {
    return Arbitraries.of(
        "",
        "(HEADER, DELIMITER '|', NULL 'N')",
        "WITH (FORMAT csv, HEADER true)",
        "CSV DELIMITER AS E'\\t' NULL AS 'N' QUOTE '''' ESCAPE '\\'",
        "(FORMAT csv, FORCE_QUOTE *, ENCODING 'UTF8')");
  }
}
