package io.crosswind.server.source;

import com.google.common.base.Splitter;
import io.crosswind.planner.schema.ValueType;
import java.util.List;
import java.util.Optional;

/**
 * Answers questions about one source table. Expressions are SQL over its unqualified columns. A
 * type, proof or dependency hash is that of the imported definition; if the table has another one
 * when it is read, the method throws SQLSTATE 40001.
 */
public interface TableInspector {
  /** Returns the table's current definition hash, or 0 if the table does not exist. */
  long readDefinitionHash();

  /**
   * Like {@link #readDefinitionHash}, but without the columns other than {@code columnNames}, their
   * constraints, and indexes.
   */
  long readDependencyHash(List<String> columnNames);

  /**
   * Returns the type of {@code expression}. Throws unless it depends on its row alone: it must have
   * no subquery, no aggregate, and no function that is volatile, user-defined or reads the clock.
   */
  ValueType describeExpression(String expression);

  /**
   * Returns whether the source's constraints imply that {@code expression} is in {@code values}.
   */
  boolean hasProvenValues(String expression, List<String> values, String timeZone);

  /**
   * Scans for a row whose {@code expression} is none of {@code values}, and returns that row's
   * value as an SQL literal.
   */
  Optional<String> findUndeclaredValue(String expression, List<String> values, String timeZone);

  /**
   * Returns the constants of each CHECK constraint that mentions {@code column}, those with fewer
   * columns first.
   */
  List<List<String>> listConstraintConstants(String column);

  /** Returns the columns that a CHECK constraint mentions. */
  List<String> listConstrainedColumns();

  /**
   * Scans the table, and returns a value that is equal for equal multisets of rows; empty if the
   * table has no row.
   *
   * @param sampleKey empty for all rows; otherwise only the first rows in this order are read
   */
  Optional<RowHashes> hashRows(List<String> expressions, List<String> sampleKey);

  /**
   * The sum and the extremes of the rows' hashes. Two tables with an equal extreme have a row in
   * common, which is likely if they share most of their rows.
   */
  record RowHashes(String sum, String min, String max) {
    public static RowHashes parseText(String text) {
      List<String> fields = Splitter.on(' ').splitToList(text);
      return new RowHashes(fields.get(0), fields.get(1), fields.get(2));
    }
  }
}
