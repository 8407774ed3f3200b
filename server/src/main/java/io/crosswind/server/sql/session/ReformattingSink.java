package io.crosswind.server.sql.session;

import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.batch.TextColumnBuilder;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.ResultColumn;
import io.crosswind.server.sql.evaluation.LocalEvaluator;
import io.crosswind.server.sql.evaluation.RowSink;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Prints the rows of {@code portal}, which runs under its own settings, under {@code settings}. */
record ReformattingSink(
    RowSink delegate,
    Portal portal,
    AnalyzedQuery query,
    SessionSettings settings,
    LocalEvaluator evaluator)
    implements RowSink {
  private static final Pattern SETTING_DEPENDENT_TYPE =
      Pattern.compile(
          "^(date|timestamp|ts(tz)?(multi)?range|interval|bytea|reg|real|double|point|line|lseg|box|path|polygon|circle)|\\.");
  private static final Pattern ZONED_TYPE = Pattern.compile("with time zone|^tstz");

  @Override
  public void startRows() {
    delegate.startRows();
  }

  @Override
  public void writeRows(Batch batch, int startRow, int endRow) {
    Batch rows = batch.sliceRows(startRow, endRow);
    List<ColumnVector> vectors = new ArrayList<>(rows.vectors());
    for (int index = 0; index < vectors.size(); index++) {
      ResultColumn column = portal.getColumns().get(index);
      if (!portal.isBinary(index) && dependsOnSettings(column.type())) {
        vectors.set(index, reformatColumn(column, vectors.get(index).toText()));
      }
    }
    delegate.writeRows(new Batch(rows.rowCount(), vectors), 0, rows.rowCount());
  }

  @Override
  public void finishRows() {
    delegate.finishRows();
  }

  private boolean dependsOnSettings(ValueType type) {
    return type.name().startsWith("record")
        ? Relations.containsScalar(query.relation(), ReformattingSink::mayBuildDependentRecord)
        : SETTING_DEPENDENT_TYPE.matcher(type.name()).find();
  }

  /** The fields of a function's record are not among its operands. */
  private static boolean mayBuildDependentRecord(Scalar node) {
    return node.type().name().startsWith("record")
        && (!Scalars.listRoutines(node).isEmpty()
            || Scalars.listOperands(node).stream()
                .anyMatch(field -> SETTING_DEPENDENT_TYPE.matcher(field.type().name()).find()));
  }

  private TextColumn reformatColumn(ResultColumn column, TextColumn values) {
    SessionSettings original = portal.getSettings();
    if (!canParseText(column.type(), original)) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot fetch values of type %s under other output settings than those of the cursor's declaration"
              .formatted(column.type().name()));
    }
    List<@Nullable String> texts = new ArrayList<>();
    IntStream.range(0, values.getRowCount()).forEach(row -> texts.add(values.getString(row)));
    var builder = new TextColumnBuilder(texts.size());
    evaluator
        .reformatValues(column.typeOid(), texts, original, settings)
        .forEach(builder::addString);
    return builder.build();
  }

  /** A date without a zone also parses back if its style prints the fields in the input order. */
  private static boolean canParseText(ValueType type, SessionSettings original) {
    boolean isUnambiguousDate =
        type.name().matches("(date|timestamp|ts).*")
            && !ZONED_TYPE.matcher(type.name()).find()
            && original.dateStyle().matches(".*DMY|(SQL|Postgres), MDY");
    return !type.name().startsWith("record")
        && (isUnambiguousDate || OutputSettings.isLossless(type, original));
  }
}
