package io.crosswind.server.source.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.dialect.mysql.MySqlDialect;
import io.crosswind.planner.dialect.mysql.MySqlText;
import io.crosswind.planner.dialect.mysql.StatementTemplate;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.NativeColumn;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.SqlDialect;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.source.TableInspector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Inspects one table on one connection. An expression is a column or a constant. */
record MySqlTableInspector(MySqlConnection connection, SourceTable table)
    implements TableInspector {
  private static final int MAX_REPORTED_VALUE_LENGTH = 100;
  private static final int SAMPLE_ROW_COUNT = 1_000;
  private static final Duration SCAN_TIMEOUT = Duration.ofHours(6);

  private static final String PLAIN_TEXT_REGEX = "[ -~&&[^'\\\\]]*+";

  /** MySQL's text of an integer, or of an ASCII literal without an escape. */
  private static final String LITERAL_REGEX =
      "_(?:utf8mb[34]|latin1|ascii|binary)'([ -~&&[^'\\\\]]*+)'|-\\((\\d++)\\)|(\\d++)";

  private static final Pattern LITERAL = Pattern.compile(LITERAL_REGEX);
  private static final Pattern QUOTED_FIELD = Pattern.compile("^$|[\"\\\\(),\\s]");

  /** See {@link #listConstraintConstants}. */
  static String formatProof(
      SqlDialect dialect, SourceTable table, String expression, List<String> values) {
    Column column = findColumn(table, expression).orElse(null);
    if (column == null
        || !canProveValues(dialect, table, column)
        || !values.stream().allMatch(value -> value.matches(PLAIN_TEXT_REGEX))) {
      return "-- No constraint can prove these values at this server. Map the column to a constant, or declare its values and set trust_values.";
    }
    String name =
        MySqlText.quoteIdentifier(
            requireNonNull(table.traits().nativeColumns().get(column.name())).name());
    return (Types.isInteger(column.type())
            ? "ALTER TABLE %1$s ADD CHECK (%2$s IS NOT NULL AND %2$s IN (%3$s));"
            : "ALTER TABLE %1$s ADD CHECK (%2$s IS NOT NULL AND CAST(%2$s AS BINARY) IN ('%3$s'));")
        .formatted(
            MySqlText.quoteTableName(table.name()),
            name,
            String.join(Types.isInteger(column.type()) ? ", " : "', '", values));
  }

  @Override
  public long readDefinitionHash() {
    return readDefinition().computeHash();
  }

  /** A proof depends on its table's whole definition. */
  @Override
  public long readDependencyHash(List<String> columnNames) {
    return 0;
  }

  @Override
  public ValueType describeExpression(String expression) {
    return parseConstant(expression).type();
  }

  @Override
  public boolean hasProvenValues(String expression, List<String> values, String timeZone) {
    Column column = findColumn(table, expression).orElse(null);
    ValueType type = column == null ? parseConstant(expression).type() : column.type();
    for (String value : values) {
      if (!MySqlDialect.canCompareWith(new Constant(value, type))) {
        throw new QueryException(
            SqlState.INVALID_PARAMETER_VALUE,
            "a MySQL source needs each value as PostgreSQL prints a %s, got \"%s\""
                .formatted(type.name(), value));
      }
    }
    return column == null
        ? values.contains(parseConstant(expression).text())
        : listConstraintConstants(column.name()).stream().anyMatch(values::containsAll);
  }

  @Override
  public Optional<String> findUndeclaredValue(
      String expression, List<String> values, String timeZone) {
    Column column = findColumn(table, expression).orElse(null);
    if (column == null) {
      return Optional.of(expression);
    }
    var found = new AtomicReference<String>();
    scanTable(
        MySqlDialect.printUndeclaredValueScan(table, column, values, connection.getDialect()),
        decoder -> {
          String value = decoder.readValue(0);
          found.set(
              value == null
                  ? "NULL"
                  : SqlText.quoteLiteral(Ascii.truncate(value, MAX_REPORTED_VALUE_LENGTH, "")));
        });
    return Optional.ofNullable(found.get());
  }

  /**
   * Returns only the lists that prove the column's values. A constraint under a collation that
   * ignores case or pads admits other values. Any session of MariaDB can disable its constraints.
   */
  @Override
  public List<List<String>> listConstraintConstants(String columnName) {
    Column column = findColumn(table, SqlText.quoteIdentifier(columnName)).orElse(null);
    NativeColumn stored = table.traits().nativeColumns().get(columnName);
    if (column == null
        || stored == null
        || !canProveValues(connection.getDialect(), table, column)) {
      return List.of();
    }
    String name = Pattern.quote(MySqlText.quoteIdentifier(stored.name()));
    boolean isInteger = Types.isInteger(column.type());
    String bytes = "cast\\(" + name + " as char charset binary\\)";
    String operand =
        isInteger
            ? name
            : stored.collation().equals(MySqlText.getExactCollation(SqlDialect.MYSQL))
                ? "(?:" + name + "|" + bytes + ")"
                : bytes;
    String literal =
        isInteger
            ? "(?:-\\(\\d++\\)|\\d++)"
            : "_(?:utf8mb[34]|latin1|ascii|binary)'[ -~&&[^'\\\\]]*+'";
    String membership =
        "\\(%1$s (?:= |in \\()(?<values>%2$s(?:,%2$s)*+)\\)?\\)".formatted(operand, literal);
    List<Pattern> patterns =
        new ArrayList<>(
            List.of(
                compileConstraint(
                    "\\(\\(%s is not null\\) and %s\\)".formatted(name, membership))));
    if (column.isNotNull()) {
      patterns.add(compileConstraint(membership));
    }
    TableDefinition definition = readDefinition();
    if (definition.computeHash() != table.definitionHash()) {
      throw TableDefinition.createChangeError(table.name());
    }
    return definition.listLines().stream()
        .filter(_ -> definition.enforcesConstraints())
        .flatMap(line ->
            patterns.stream().map(pattern -> pattern.matcher(line)).filter(Matcher::matches))
        .map(match ->
            LITERAL
                .matcher(match.group("values"))
                .results()
                .map(value ->
                    value.group(1) != null
                        ? value.group(1)
                        : value.group(2) != null ? "-" + value.group(2) : value.group(3))
                .distinct()
                .toList())
        .toList();
  }

  @Override
  public List<String> listConstrainedColumns() {
    List<String> constraints =
        readDefinition().listLines().stream().filter(line -> line.contains(" CHECK (")).toList();
    return table.columns().stream()
        .map(Column::name)
        .filter(name ->
            constraints.stream().anyMatch(line -> line.contains(MySqlText.quoteIdentifier(name))))
        .toList();
  }

  /**
   * Computes PostgreSQL's hash of the table's own columns, so that copies compare across products.
   */
  @Override
  public Optional<RowHashes> hashRows(List<String> expressions, List<String> sampleKey) {
    var sum = new AtomicReference<BigInteger>();
    var extremes = new LongSummaryStatistics();
    try {
      scanTable(
          MySqlDialect.printFirstRowsScan(
              table,
              sampleKey.isEmpty() ? List.of() : table.primaryKey(),
              SAMPLE_ROW_COUNT,
              connection.getDialect()),
          decoder -> {
            var row = new StringJoiner(",", "(", ")");
            for (int index = 0; index < table.columns().size(); index++) {
              row.add(formatField(decoder.readValue(index), table.columns().get(index).type()));
            }
            BigInteger hash = hashRow(row.toString());
            sum.set(sum.get() == null ? hash : hash.add(sum.get()));
            extremes.accept(hash.longValueExact());
          });
    } catch (QueryException failure) {
      // Such as a mapped expression, or a value that cannot be mapped.
      throw connection.isClosed()
          ? failure
          : new QueryException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, failure.getError().message());
    }
    return Optional.ofNullable(sum.get())
        .map(total ->
            new RowHashes(
                total.toString(),
                Long.toString(extremes.getMin()),
                Long.toString(extremes.getMax())));
  }

  private interface RowReader {
    void readRow(RowDecoder decoder) throws SQLException;
  }

  private void scanTable(String template, RowReader reader) {
    String sql =
        new StatementTemplate(template)
            .expandPlaceholders((_, _) -> List.of(), connection.getDialect());
    connection.setReadTimeout(SCAN_TIMEOUT.plus(MySqlConnector.ANSWER_TIMEOUT));
    connection.executeScript(
        connection.formatTimeout(SCAN_TIMEOUT) + "; " + sql,
        rows -> {
          var decoder = new RowDecoder(rows, table.source());
          connection.readRows(rows, () -> reader.readRow(decoder));
        },
        () -> {});
  }

  @SuppressWarnings("deprecation") // PostgreSQL's hash is MD5, and protects nothing.
  private static BigInteger hashRow(String text) {
    return new BigInteger(Hashing.md5().hashString(text, UTF_8).toString().substring(0, 15), 16);
  }

  private static String formatField(@Nullable String value, ValueType type) {
    if (value == null) {
      return "";
    }
    if (Types.isExactNumber(type)) {
      return new BigDecimal(value).stripTrailingZeros().toPlainString();
    }
    return QUOTED_FIELD.matcher(value).find()
        ? '"' + value.replace("\\", "\\\\").replace("\"", "\"\"") + '"'
        : value;
  }

  /** A constraint that is not enforced has a comment at its end. */
  private static Pattern compileConstraint(String conditionRegex) {
    return Pattern.compile("  CONSTRAINT (?:`[^`]*+`)++ CHECK \\(" + conditionRegex + "\\),?");
  }

  private TableDefinition readDefinition() {
    return TableDefinition.readDefinitions(connection, List.of(table.name()))
        .getOrDefault(table.name(), TableDefinition.DENIED);
  }

  private static boolean canProveValues(SqlDialect dialect, SourceTable table, Column column) {
    // The value of a virtual column can depend on the reader's session, such as its time zone.
    return dialect == SqlDialect.MYSQL
        && !column.isGenerated()
        && MySqlDialect.isIndexable(
            requireNonNull(table.traits().nativeColumns().get(column.name())), dialect)
        && (Types.isInteger(column.type()) || Types.isString(column.type()));
  }

  private static Optional<Column> findColumn(SourceTable table, String expression) {
    return table.columns().stream()
        .filter(column -> SqlText.quoteIdentifier(column.name()).equals(expression))
        .findFirst();
  }

  private static Constant parseConstant(String expression) {
    return MySqlDialect.parseMappedConstant(expression)
        .orElseThrow(() ->
            new QueryException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "at a MySQL source it must be a column's name, NULL, a quoted text or an integer; compute anything else in a view"));
  }
}
