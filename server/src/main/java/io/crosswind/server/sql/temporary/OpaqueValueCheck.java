package io.crosswind.server.sql.temporary;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.rules.OpaqueInputs;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.ValueType;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Refuses a write that makes a value of an opaque type from text. A node's stub of the input
 * function keeps any text, so a table may only get values that a source has printed.
 */
public final class OpaqueValueCheck {
  /** A quoted or unquoted element in a literal of {@link ConstantRows}. */
  private static final Pattern ELEMENT =
      Pattern.compile("\"((?:[^\"\\\\]++|\\\\.)*+)\"|([^\"{},]++)", Pattern.DOTALL);

  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);

  private final Catalog catalog;

  /** Rows whose opaque values a source has printed, with one of {@code types} for each column. */
  public record TrustedRows(List<ValueType> types, ConstantRows rows) {
    public static TrustedRows of(TemporaryTable table) {
      return new TrustedRows(table.schema().columnTypes(), table.rows());
    }
  }

  public OpaqueValueCheck(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Throws SQLSTATE 0A000 if {@code table} has an opaque value that {@code inputs} lack. */
  public void checkValues(TemporaryTable table, List<TrustedRows> inputs) {
    TrustedRows written = TrustedRows.of(table);
    for (int index = 0; index < written.types().size(); index++) {
      Set<String> texts = new HashSet<>(listTexts(written, index).toList());
      for (TrustedRows input : inputs) {
        for (int inputIndex = 0;
            inputIndex < input.types().size() && !texts.isEmpty();
            inputIndex++) {
          listTexts(input, inputIndex).forEach(texts::remove);
        }
      }
      if (!texts.isEmpty()) {
        throw new QueryException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "cannot convert text to type %s outside a source; fill column \"%s\" by a query of a source, or declare it as text"
                .formatted(written.types().get(index).name(), table.columns().get(index)));
      }
    }
  }

  private Stream<String> listTexts(TrustedRows input, int columnIndex) {
    Optional<Predicate<String>> isUnchecked =
        OpaqueInputs.findUncheckedTexts(input.types().get(columnIndex), catalog);
    return isUnchecked.stream()
        .flatMap(condition ->
            ELEMENT
                .matcher(input.rows().formatArray(columnIndex))
                .results()
                .filter(element -> !element.group().equals("NULL"))
                .map(element ->
                    element.group(1) == null
                        ? element.group()
                        : ESCAPE.matcher(element.group(1)).replaceAll("$1"))
                .filter(condition));
  }
}
