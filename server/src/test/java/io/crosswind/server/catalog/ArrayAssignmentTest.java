package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.server.node.TestCluster;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** INSERT ... SELECT with arrays whose types have lengths or domain constraints. */
class ArrayAssignmentTest {
  private static TestPostgres server;
  private static TestNode node;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
    server.executeScript("postgres", "CREATE DATABASE a");
    server.executeScript(
        "a",
        """
        CREATE DOMAIN code AS varchar(4); CREATE DOMAIN padded_code AS char(4); CREATE DOMAIN bitmask AS bit(3);
        CREATE DOMAIN required_code AS code NOT NULL; CREATE DOMAIN required_codes AS required_code[];
        CREATE DOMAIN codes AS code[]; CREATE DOMAIN varchar_array AS varchar(4)[];
        CREATE DOMAIN required_array AS varchar_array NOT NULL; CREATE TYPE array_record AS (elements varchar(4)[]);
        CREATE DOMAIN text_array AS text[]; CREATE DOMAIN boolean_array AS boolean[];
        CREATE TABLE items (word text, a codes, b padded_code, c bitmask, d required_codes,
          e required_array, f array_record, g text_array, h boolean_array);
        CREATE FUNCTION is_tag(text) RETURNS boolean IMMUTABLE LANGUAGE sql AS $$SELECT $1 <> 'bad'$$;
        CREATE DOMAIN tag AS text CHECK (is_tag(VALUE));
        CREATE TABLE tagged_items AS SELECT '{a}'::tag[] AS tags, ARRAY[1] AS counts;
        CREATE DOMAIN single_word AS text[] CHECK (VALUE[1] IS NOT NULL);
        CREATE TABLE words (word single_word);
        INSERT INTO items (word, e) VALUES ('abc', '{}')
        """);
    node = new TestNode(directory.resolve("node"), server, List.of("a"), "");
    node.awaitTable("a.items");
  }

  @AfterAll
  static void stopNode() {
    node.close();
    server.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          code[]; ARRAY[%s, NULL]; word; {abc,NULL}; word || word; 22001
          code[]; ARRAY[%s]; word = 'abc'; {true}; word <> 'abc'; 22001
          code[]; array_fill(%s, '{1}', '{0}'); word; [0:0]={abc}; word || word; 22001
          padded_code[]; ARRAY[%s]; word; {"abc "}; word || word; 22001
          bitmask[]; ARRAY[%s]; B'101'; {101}; B'1'; 22026
          codes; array_agg(%s); word; {abc}; word || word; 22001
          required_code[]; ARRAY[%s]; word; {abc}; word || word; 22001
          required_codes; ARRAY[%s]; word; {abc}; word || word; 22001
          required_codes; ARRAY[%s]; word; {abc}; NULL; 23502
          required_array; ARRAY[%s]; word; {abc}; word || word; 22001
          required_array; %s; ARRAY[word]; {abc}; NULL::text[]; 23502
          varchar_array[]; ARRAY[ARRAY[%s]::text_array]; word; {"{abc}"}; word || word; 22001
          """)
  void insertStoresOnlyValidArrays(
      String columnType,
      String expression,
      String validOperand,
      String expectedValue,
      String invalidOperand,
      String expectedState)
      throws SQLException {
    String query = "SELECT " + expression + " FROM a.items";
    assertThat(insertRows(columnType, query.formatted(validOperand)))
        .containsExactly(expectedValue);
    assertInsertFails(columnType, query.formatted(invalidOperand), expectedState);
  }

  @Test
  void insertChecksTheArrayFieldOfAComposite() {
    assertInsertFails(
        "array_record", "VALUES (NULL), (ROW(ARRAY(SELECT word || word FROM a.items)))", "22001");
  }

  @Test
  @ExpectedToFail(
      value = "no SQL cast both converts nested elements and checks their length",
      withExceptions = AssertionError.class)
  void insertConvertsNestedElementsWithACastFunction() {
    assertThatNoException()
        .isThrownBy(
            () -> insertRows("varchar_array[]", "SELECT ARRAY['{t}'::boolean_array] FROM a.items"));
  }

  @Test
  void insertCopiesDomainValuesBesideAnUnrelatedConversion() throws SQLException {
    String query = "SELECT x FROM a.tagged_items, unnest(%s, counts::bigint[]) u (x, y)";
    assertThat(insertRows("tag", query.formatted("tags"))).containsExactly("a");
    assertInsertFails("tag", query.formatted("counts::text::tag[]"), "0A000");
  }

  @Test
  @ExpectedToFail(
      value = "a write checks every field of a record that JSON may override",
      withExceptions = AssertionError.class)
  void insertCopiesAFieldThatJsonDoesNotOverride() {
    assertThatNoException()
        .isThrownBy(() ->
            insertRows(
                "tag[]", "SELECT r.tags FROM a.tagged_items i, jsonb_populate_record(i, '{}') r"));
  }

  /**
   * {@code expectedOutcome} has the stored values or a SQLSTATE, and is checked at the source too.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          text[]; (c[1]) SELECT word FROM %s; {abc}
          text[]; (c[3], c[-1]) SELECT word, 'x' FROM %s; [-1:3]={x,NULL,NULL,NULL,abc}
          text[]; (c[1][2]) SELECT length(word) FROM %s; [1:1][2:2]={{3}}
          text[]; (c[2:3]) SELECT ARRAY[word, NULL] FROM %s; [2:3]={abc,NULL}
          text[]; (c[1]) VALUES ((SELECT word FROM %s)), ('x'); {abc} {x}
          text[]; (c[1], c) SELECT word, NULL FROM %s; 42701
          text[]; (c.f) SELECT word FROM %s; 42804
          text[]; (c[1) SELECT word FROM %s; 42601
          int[]; (c[1]) SELECT length(word) / 2.0 FROM %s; {2}
          jsonb; (c['a']['b']) SELECT to_jsonb(word) FROM %s; {"a": {"b": "abc"}}
          varchar(4)[]; (c[1]) SELECT word || word FROM %s; 22001
          varchar(4)[]; (c[1:1]) SELECT ARRAY[word || word] FROM %s; 22001
          padded_code[]; (c[1]) SELECT word FROM %s; {"abc "}
          codes; (c[1]) SELECT word FROM %s; {abc}
          codes; (c[1]) SELECT word || word FROM %s; 22001
          required_array; (c[1]) SELECT word FROM %s; {abc}
          required_array; (c[1]) VALUES ((SELECT word FROM %s)), ('x'); {abc} {x}
          array_record; (c.elements) SELECT ARRAY[word] FROM %s; ({abc})
          array_record; (c.elements[2], c.elements[1]) SELECT word, 'x' FROM %s; ("{x,abc}")
          array_record[]; (c[1].elements[1]) SELECT word FROM %s; {"({abc})"}
          single_word; (c[1]) SELECT word FROM %s; {abc}
          single_word; (c[2]) SELECT word FROM %s; 23514
          """)
  void insertAssignsAnElementOrFieldOfItsTargetColumn(
      String columnType, String query, String expectedOutcome) throws SQLException {
    try (Connection connection = node.connect("");
        Connection reference =
            DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/a?user=reader".formatted(server.getPort()))) {
      assertThat(describeInsert(reference, columnType, query.formatted("items")))
          .isEqualTo(expectedOutcome);
      assertThat(describeInsert(connection, columnType, query.formatted("a.items")))
          .isEqualTo(expectedOutcome);
    }
  }

  @Test
  void insertChecksAssignedElementsOfAConstrainedDomain() throws SQLException {
    assertThat(insertRows("tag[]", "(c[1]) SELECT tags[1] FROM a.tagged_items"))
        .containsExactly("{a}");
    assertInsertFails("tag[]", "(c[1]) SELECT 'bad' FROM a.items", "0A000");
    assertInsertFails("tag[]", "(c[1]) SELECT replace(word, 'abc', 'bad') FROM a.items", "0A000");
    assertInsertFails("required_code[]", "(c[1]) SELECT nullif(word, word) FROM a.items", "0A000");
  }

  @Test
  @ExpectedToFail(
      value = "a subscript in the column list of INSERT ... SELECT must be a literal",
      withExceptions = SQLException.class)
  void insertAssignsAnElementAtAComputedSubscript() throws SQLException {
    assertThat(insertRows("text[]", "(c[length('a')]) SELECT word FROM a.items"))
        .containsExactly("{abc}");
  }

  @Test
  @ExpectedToFail(
      value = "a subscript with a plus sign counts as computed",
      withExceptions = SQLException.class)
  void insertAssignsAnElementAtASubscriptWithAPlusSign() throws SQLException {
    assertThat(insertRows("text[]", "(c[+1]) SELECT word FROM a.items")).containsExactly("{abc}");
  }

  /** Returns the stored values, separated by spaces, or the SQLSTATE of the failure. */
  private static String describeInsert(Connection connection, String columnType, String query) {
    try {
      return String.join(" ", insertRows(connection, columnType, query));
    } catch (SQLException failure) {
      return failure.getSQLState();
    }
  }

  private static void assertInsertFails(String columnType, String query, String expectedState) {
    assertThatThrownBy(() -> insertRows(columnType, query), query)
        .hasFieldOrPropertyWithValue("SQLState", expectedState);
  }

  /** Returns the values that {@code query} stores in a new column of {@code columnType}. */
  private static List<String> insertRows(String columnType, String query) throws SQLException {
    try (Connection connection = node.connect("")) {
      return insertRows(connection, columnType, query);
    }
  }

  private static List<String> insertRows(Connection connection, String columnType, String query)
      throws SQLException {
    try (var statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE copy (c " + columnType + ")");
      statement.execute("INSERT INTO copy " + query);
      return TestCluster.queryRows(connection, "SELECT c::text FROM copy");
    }
  }
}
