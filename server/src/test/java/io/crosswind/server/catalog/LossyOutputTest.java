package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.server.node.TestCluster;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.util.PGBinaryObject;
import org.postgresql.util.PGobject;

/** Compares a node with one PostgreSQL on values whose output text parses to another value. */
class LossyOutputTest {
  private static final int PLAN_COUNT = 3;
  private static final int TSQUERY_OID = 3615;
  private static final List<String> OPERANDS =
      List.of("x", "y:*", "z:AB", "'it''s'", "'a\\\\b'", "'é & (\"'", "'%s':*C", "'0 :A'");
  private static final List<String> OPERATORS = List.of("&", "&", "|", "|", "<->", "<0>", "<258>");

  private static final String TYPES_SQL =
      """
      CREATE EXTENSION isn; CREATE EXTENSION seg; CREATE DOMAIN search AS tsquery;
      CREATE TYPE searches AS RANGE (SUBTYPE = tsquery, MULTIRANGE_TYPE_NAME = search_sets);
      CREATE TYPE alert AS (pattern search, journals issn[]);
      """;
  private static final String TABLES_SQL =
      """
      CREATE TABLE patterns AS SELECT id, pattern, pattern::search AS search, ARRAY[[pattern, NULL]] AS list,
          journal, (pattern, ARRAY[journal])::alert AS alert, searches(pattern, NULL) AS span,
          search_sets(searches(pattern, pattern, '[]')) AS spans
        FROM (VALUES (1, '(x & y) & z'::tsquery, '977143645200?'::issn), (2, 'x & (y & z)', '977143645201?'),
          (3, NULL, NULL), (4, '', '977143645202?')) AS v (id, pattern, journal);
      CREATE TABLE generated AS SELECT id, pattern FROM unnest(ARRAY[{patterns}]::tsquery[]) WITH ORDINALITY v (pattern, id);
      CREATE TABLE segments AS SELECT '1 .. 3.1234567'::seg AS span;
      CREATE TABLE unparsable AS SELECT '(exists($)).type()'::jsonpath AS path, circle(point(0, 0), -1) AS shape;
      CREATE VIEW recent AS SELECT id FROM patterns WHERE pattern = 'x & (y & z)' AND now() > '2020-01-01';
      """;

  private static TestPostgres server;
  private static TestNode node;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
    var random = new Random(1);
    String tablesSql =
        TABLES_SQL.replace(
            "{patterns}",
            IntStream.range(0, 200)
                .mapToObj(_ -> "$q$" + generateTsquery(random, 4) + "$q$")
                .collect(Collectors.joining(", ")));
    server.executeScript("postgres", TYPES_SQL);
    for (String source : List.of("a", "b")) {
      server.executeScript("postgres", "CREATE DATABASE " + source);
      server.executeScript(source, TYPES_SQL + tablesSql);
      server.executeScript(
          "postgres",
          "CREATE SCHEMA %1$s; SET search_path = %1$s, public; %2$s".formatted(source, tablesSql));
    }
    node = new TestNode(directory.resolve("node"), server, List.of("a", "b"), "");
    node.awaitTable("a.patterns");
    node.awaitTable("b.patterns");
  }

  @AfterAll
  static void stopNode() {
    node.close();
    server.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM a.patterns WHERE pattern = 'x & (y & z)'",
        "SELECT id FROM a.patterns WHERE pattern = ANY ('{\"x & (y & z)\"}')",
        "SELECT id FROM a.patterns WHERE journal = '977143645201?'",
        "SELECT id FROM a.patterns WHERE alert = '(\"x & (y & z)\",{977143645201?})'::alert",
        "SELECT id FROM a.patterns WHERE span = '[\"x & (y & z)\",)'",
        "SELECT id FROM a.recent",
        "SELECT 'x & (y & z)'::tsquery = 'x & y & z', 'x | (y | z)'::tsquery",
        "SELECT * FROM a.patterns ORDER BY id",
        "SELECT x.id, y.id FROM a.patterns x JOIN b.patterns y USING (pattern) ORDER BY 1, 2",
        "SELECT x.id, y.id FROM a.patterns x JOIN b.patterns y USING (search) WHERE x.id = 2",
        "SELECT x.id, y.id FROM a.patterns x JOIN b.patterns y USING (list) ORDER BY 1, 2",
        "SELECT x.id, y.id FROM a.patterns x JOIN b.patterns y USING (journal) ORDER BY 1, 2",
        "SELECT x.id, y.id FROM a.patterns x JOIN b.patterns y USING (alert) ORDER BY 1, 2",
        "SELECT x.id, y.id FROM a.patterns x JOIN b.patterns y ON x.span @> y.span ORDER BY 1, 2",
        "SELECT x.id, y.id FROM a.patterns x JOIN b.patterns y ON x.spans && y.spans ORDER BY 1, 2",
        "SELECT count(*) FROM (SELECT pattern FROM a.patterns UNION SELECT pattern FROM b.patterns) s",
        "SELECT id, pattern, tsquerysend(pattern) FROM a.generated WHERE pg_sleep(0) IS NOT NULL ORDER BY id",
        "SELECT span, span::text FROM a.segments"
      })
  void queryMatchesPostgres(String sql) throws SQLException {
    try (Connection reference = connectToReference("")) {
      String expected = String.join("; ", TestCluster.queryRows(reference, sql));
      for (int seed = 0; seed < PLAN_COUNT; seed++) {
        assertThat(node.query(sql, seed)).isEqualTo(expected);
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "PostgreSQL's output omits the parentheses, and is invalid input",
      withExceptions = AssertionError.class)
  void transfersAJsonpathWithAMethodOfAPredicate() throws SQLException {
    assertTransferMatchesPostgres("path");
  }

  @Test
  @ExpectedToFail(
      value = "PostgreSQL's input function refuses a negative radius",
      withExceptions = AssertionError.class)
  void transfersACircleOfNegativeRadius() throws SQLException {
    assertTransferMatchesPostgres("shape");
  }

  @Test
  void temporaryTableAndSavedViewKeepValues() throws SQLException {
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE copied AS TABLE a.patterns");
      statement.execute("UPDATE copied SET id = id + 10");
      statement.execute("INSERT INTO copied (id, pattern) VALUES (20, 'x & (y & z)')");
      statement.execute("INSERT INTO copied (id, pattern) SELECT 21, 'x & (y & z)'");
      statement.execute(
          "CREATE VIEW nested AS SELECT id FROM b.patterns WHERE pattern = 'x & (y & z)'");
      assertThat(TestCluster.queryRows(connection, "TABLE nested")).containsExactly("2");
      assertThat(
              TestCluster.queryRows(
                  connection, "SELECT id FROM copied WHERE pattern = 'x & (y & z)' ORDER BY id"))
          .containsExactly("12", "20", "21");
      assertThat(
              TestCluster.queryRows(
                  connection,
                  "SELECT copied.id FROM copied JOIN b.patterns p USING (search, list, journal, alert) WHERE p.id = 2 AND copied.spans && p.spans AND copied.span &< p.span AND copied.span &> p.span"))
          .containsExactly("12");
    }
  }

  @Test
  void definitionOfTemporaryTableRefusesAConstantThatWouldChange() throws SQLException {
    String sql = "CREATE TEMP TABLE defaulted (pattern tsquery DEFAULT %s)";
    try (Connection connection = node.connect("");
        var statement = connection.createStatement()) {
      assertThatThrownBy(() -> statement.execute(sql.formatted("'x & (y & z)'")))
          .hasMessageContaining("write it as a cast from text");
      statement.execute(
          sql.formatted("'x & (y & z)'::text::tsquery CHECK (pattern <> 'x & y & z')"));
      statement.execute("INSERT INTO defaulted DEFAULT VALUES");
      assertThat(TestCluster.queryRows(connection, "SELECT pattern = 'x & (y & z)' FROM defaulted"))
          .containsExactly("t");
    }
  }

  @Test
  void segHasNoOperators() {
    assertThat(node.query("SELECT count(*) FROM a.segments WHERE span = '1 .. 3.1234567'"))
        .startsWith("42883");
  }

  @Test
  void parametersAndBinaryResultsKeepValues() throws SQLException {
    String binaryOptions = "prepareThreshold=-1&binaryTransferEnable=" + TSQUERY_OID;
    for (String options : List.of("", binaryOptions)) {
      try (Connection connection = node.connect(options);
          Connection reference = connectToReference(options)) {
        assertThat(echoPattern(connection, options.isEmpty()))
            .isEqualTo(echoPattern(reference, options.isEmpty()))
            .startsWith("2");
      }
    }
  }

  /** The array has a value of each source, so every plan transfers and parses one. */
  private void assertTransferMatchesPostgres(String column) throws SQLException {
    queryMatchesPostgres(
        "SELECT ARRAY[x.%1$s, y.%1$s] FROM a.unparsable x, b.unparsable y".formatted(column));
  }

  /** Returns the ID and the transferred bytes of the pattern that equals a parameter. */
  private static List<String> echoPattern(Connection connection, boolean isText)
      throws SQLException {
    PGobject parameter = isText ? new PGobject() : new BinaryTsquery();
    parameter.setType("tsquery");
    parameter.setValue("x & (y & z)");
    List<String> values = new ArrayList<>();
    try (var statement =
        connection.prepareStatement("SELECT id, pattern FROM a.patterns WHERE pattern = ?")) {
      statement.setObject(1, parameter);
      try (var rows = statement.executeQuery()) {
        while (rows.next()) {
          values.add(Integer.toString(rows.getInt(1)));
          values.add(HexFormat.of().formatHex(rows.getBytes(2)));
        }
      }
    }
    return values;
  }

  private static String generateTsquery(Random random, int depth) {
    String prefix = random.nextInt(6) == 0 ? "!" : "";
    return depth == 0 || random.nextInt(5) == 0
        ? prefix + OPERANDS.get(random.nextInt(OPERANDS.size()))
        : "%s(%s %s %s)"
            .formatted(
                prefix,
                generateTsquery(random, depth - 1),
                OPERATORS.get(random.nextInt(OPERATORS.size())),
                generateTsquery(random, depth - 1));
  }

  private static Connection connectToReference(String options) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/postgres?user=postgres&%s"
            .formatted(server.getPort(), options));
  }

  /** The binary format of {@code x & (y & z)}. */
  private static final class BinaryTsquery extends PGobject implements PGBinaryObject {
    private static final long serialVersionUID = 1;
    private static final byte[] BYTES =
        HexFormat.of().parseHex("00000005020202020100007a0001000079000100007800");

    @Override
    public void setByteValue(byte[] value, int offset) {
      throw new UnsupportedOperationException("the object is only a parameter");
    }

    @Override
    public int lengthInBytes() {
      return BYTES.length;
    }

    @Override
    public void toBytes(byte[] bytes, int offset) {
      System.arraycopy(BYTES, 0, bytes, offset, BYTES.length);
    }
  }
}
