package io.crosswind.planner.dataflow;

import static java.util.Comparator.comparingDouble;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.ArrayComparison;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.InputArray;
import io.crosswind.planner.algebra.Scalar.Template;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.dialect.Dialect;
import io.crosswind.planner.plan.DenseKeyRead;
import io.crosswind.planner.plan.KeyedScan;
import io.crosswind.planner.plan.PageReads.IndexUse;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.ColumnStatistics;
import io.crosswind.planner.schema.SourceProfile;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableTraits;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.schema.VectorType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a statement's largest lookup of numbered keys in an indexed column, and prints its {@link
 * DenseKeyRead}.
 */
final class DenseKeyPrinter {
  /** Parsing, estimating and finding one key takes as long as reading this many adjacent rows. */
  private static final double ROWS_PER_KEY = 3.75;

  /** The share of the lookup's time up to which a range is chosen. */
  private static final double MAX_TIME_FRACTION = 0.8;

  /** Beyond this, the bitmap is larger than the packed keys. */
  private static final double MAX_SPAN_PER_KEY = 16;

  /** In a table that is not stored in the key's order, each row of the range has its own page. */
  private static final double MAX_SCATTERED_SPAN_PER_KEY = 1.25;

  private static final double MIN_CORRELATION = 0.85;

  /** Any range of this span is assumed to contain the column's most common value. */
  private static final double HOT_KEY_SPAN = 1_000;

  private static final CharMatcher NON_DIGIT = CharMatcher.inRange('0', '9').negate();

  /** No SQL text can contain it. */
  private static final String SEPARATOR = "\0";

  private final Relation relation;
  private final List<Integer> inputColumnCounts;
  private final Filter filter;
  private final ArrayComparison match;
  private final int inputIndex;

  /** By the statement's text, which the partitions of a table mostly share. */
  private final Map<String, List<String>> piecesBySql = new HashMap<>();

  private DenseKeyPrinter(
      Relation relation, List<Integer> inputColumnCounts, Filter filter, ArrayComparison match) {
    this.relation = relation;
    this.inputColumnCounts = inputColumnCounts;
    this.filter = filter;
    this.match = match;
    inputIndex = ((InputArray) match.array()).inputIndex();
  }

  /** The inputs of {@code relation} are indexes into {@code inputs}. */
  static @Nullable DenseKeyPrinter createPrinter(
      Fragment fragment, Relation relation, List<FragmentInput> inputs) {
    if (inputs.stream().allMatch(input -> input.countRows() < DenseKeyRead.MIN_KEY_COUNT)) {
      return null;
    }
    List<Integer> columnCounts = inputs.stream().map(input -> input.columns().size()).toList();
    List<DenseKeyPrinter> printers = new ArrayList<>();
    Relations.visit(
        relation,
        operator -> {
          if (operator instanceof Filter filter && isRangeAllowed(fragment, filter)) {
            for (Scalar conjunct : Scalars.listConjuncts(filter.condition())) {
              if (conjunct instanceof ArrayComparison match
                  && match.comparator() == Comparator.EQUAL
                  && match.isAny()
                  && match.left() instanceof Variable column
                  && filter.columns().contains(column)
                  && match.array() instanceof InputArray keys
                  && columnCounts.get(keys.inputIndex()) == 1
                  && hasNumberedValues(
                      column.type(), inputs.get(keys.inputIndex()).columns().getFirst().type())) {
                printers.add(new DenseKeyPrinter(relation, columnCounts, filter, match));
              }
            }
          }
        });
    return printers.stream()
        .max(comparingDouble(each -> inputs.get(each.inputIndex).countRows()))
        .orElse(null);
  }

  private static boolean hasNumberedValues(ValueType columnType, ValueType keyType) {
    VectorType type = VectorType.of(columnType);
    return (type == VectorType.INTEGER || type == VectorType.TEXT)
        && type == VectorType.of(keyType)
        && columnType.collation() == null
        && keyType.collation() == null;
  }

  /** The source may evaluate the other conditions on any row of the range, so none may fail. */
  private static boolean isRangeAllowed(Fragment fragment, Filter filter) {
    return filter.input() instanceof Scan scan
        && scan.sample() == null
        && fragment.estimate().cost().reads().stream()
            .anyMatch(read ->
                read.scan().equals(scan)
                    && !read.isLookup()
                    && read.indexUse() != IndexUse.FIRST_ROWS)
        && Scalars.listConjuncts(filter.condition()).stream()
            .noneMatch(each -> Scalars.canFailOnRow(each) || Scalars.isVolatile(each));
  }

  Scan getScan() {
    return (Scan) filter.input();
  }

  /**
   * Returns null if no range would be faster, or if the statement {@code sql} has another use for
   * the keys.
   *
   * @param tables those of {@link #getScan} at one source
   * @param printer prints a relation as {@code sql} was printed
   */
  @Nullable DenseKeyRead printRead(
      Dialect dialect,
      Catalog catalog,
      String sql,
      List<SourceTable> tables,
      Function<Relation, String> printer) {
    String columnName = getScan().columnNames().get(getScan().columns().indexOf(match.left()));
    double maxSpanPerKey =
        tables.size() == 1
                && (Types.isInteger(match.left().type())
                    || sortsDigitsInOrder(catalog, tables.getFirst(), columnName))
            ? computeMaxSpanPerKey(tables.getFirst(), columnName)
            : 0;
    if (maxSpanPerKey < 1) {
      return null;
    }
    List<String> pieces =
        piecesBySql.computeIfAbsent(
            sql, _ -> printPieces(dialect, tables.getFirst().source(), printer));
    return pieces.size() != 4
        ? null
        : new DenseKeyRead(
            inputIndex, pieces.get(0), pieces.get(1), pieces.get(2), pieces.get(3), maxSpanPerKey);
  }

  private List<String> printPieces(
      Dialect dialect, String source, Function<Relation, String> printer) {
    int parameterNumber =
        1 + inputColumnCounts.subList(0, inputIndex).stream().mapToInt(Integer::intValue).sum();
    String sql = dialect.printWithPlaceholders(relation, source, inputColumnCounts);
    String placeholder = KeyedScan.formatPlaceholder(parameterNumber);
    if (sql.indexOf(placeholder) != sql.lastIndexOf(placeholder)) {
      return List.of();
    }
    var marked =
        new Template(
            List.of("(" + SEPARATOR, SEPARATOR, SEPARATOR + ")"),
            List.of(match, match.left()),
            List.of(),
            Types.BOOLEAN);
    var markedFilter =
        new Filter(
            filter.input(),
            Scalars.conjoin(
                Scalars.listConjuncts(filter.condition()).stream()
                    .map(conjunct -> conjunct.equals(match) ? marked : conjunct)
                    .toList()));
    return Splitter.on(SEPARATOR)
        .splitToList(printer.apply(Relations.replace(relation, filter, markedFilter)));
  }

  /**
   * A range of text has all its keys only if the source's collation sorts equally long numbers in
   * ascending order. Every locale does, but custom ICU rules need not.
   */
  private static boolean sortsDigitsInOrder(Catalog catalog, SourceTable table, String columnName) {
    SourceProfile profile = catalog.sources().get(table.source());
    return profile != null
        && profile.hasLogicalLocale()
        && catalog.locale().icuRules() == null
        && !table.mapping().expressions().containsKey(columnName);
  }

  /**
   * Returns 0 unless {@code table} is stored in PostgreSQL, with an index that can search a range
   * of the plain column.
   */
  private double computeMaxSpanPerKey(SourceTable table, String columnName) {
    TableTraits traits = table.traits();
    ColumnStatistics statistics = table.columnStatistics().get(columnName);
    if (statistics == null
        || traits.isView()
        || traits.readsForeignTable()
        || !traits.nativeColumns().isEmpty()
        || table.mapping().guard() != null
        || table.mapping().widenedIntegers().containsKey(columnName)
        || table.indexes().stream()
            .noneMatch(index ->
                !index.isEqualityOnly() && index.columns().getFirst().equals(columnName))) {
      return 0;
    }
    // Text of several lengths is not sorted by its numbers.
    boolean isText = !Types.isInteger(match.left().type());
    if (isText
        && statistics.histogramBounds().stream().map(String::length).distinct().count() > 1) {
      return 0;
    }
    List<Long> bounds =
        statistics.histogramBounds().stream()
            .map(bound -> isText ? bound.substring(NON_DIGIT.lastIndexIn(bound) + 1) : bound)
            .map(Longs::tryParse)
            .filter(Objects::nonNull)
            .toList();
    double[] bucketSpans =
        IntStream.range(1, bounds.size())
            .mapToDouble(index -> (double) bounds.get(index) - (double) bounds.get(index - 1))
            .sorted()
            .toArray();
    if (bucketSpans.length == 0) {
      return 0;
    }
    double hotFraction = statistics.mostCommonFrequencies().stream().reduce(0.0, Math::max);
    // A value that the sample has seen twice is no evidence of a hot key.
    double hotRowCount = hotFraction > 0.001 ? hotFraction * table.rowCount() : 0;
    double rowsPerValue =
        table.rowCount() / bucketSpans.length / Math.max(1, bucketSpans[bucketSpans.length / 2])
            + hotRowCount / HOT_KEY_SPAN;
    return Math.min(
        MAX_TIME_FRACTION * (1 + ROWS_PER_KEY / rowsPerValue),
        Math.abs(statistics.correlation()) >= MIN_CORRELATION
            ? MAX_SPAN_PER_KEY
            : MAX_SCATTERED_SPAN_PER_KEY);
  }
}
