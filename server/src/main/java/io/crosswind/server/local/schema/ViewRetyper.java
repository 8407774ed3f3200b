package io.crosswind.server.local.schema;

import com.google.common.collect.Lists;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.server.query.ViewDefinition;
import java.util.ArrayList;
import java.util.List;

/**
 * Deparses a saved view again after the type of a column that it reads has changed. Deparsed text
 * has the implicit casts that the earlier types needed, and lacks the explicit ones that they did
 * not need.
 */
record ViewRetyper(ViewEditor editor, ViewDefinition view) {
  /** Returns text for the inputs' recorded columns with their current types, or throws 55000. */
  String deparseForCurrentTypes() {
    if (view.settings() != null || view.inputs().stream().noneMatch(this::hasChangedType)) {
      return view.sql();
    }
    ViewDefinition.Origin origin = view.origin();
    if (origin == null) {
      throw createReplacementError();
    }
    if (AnalysisCache.mayHaveRelativeTime(origin.sql())
        && !deparseOrigin(origin, /* usesRecordedTypes= */ true).equals(view.sql())) {
      throw createReplacementError();
    }
    return deparseOrigin(origin, /* usesRecordedTypes= */ false);
  }

  private boolean hasChangedType(ViewDefinition.Input input) {
    return editor.readColumns(input.name()).stream()
        .anyMatch(column -> !getRecordedType(input, column).equals(column.type()));
  }

  private String deparseOrigin(ViewDefinition.Origin origin, boolean usesRecordedTypes) {
    List<String> statements = new ArrayList<>();
    for (ViewDefinition.Input input : view.inputs()) {
      List<ViewEditor.InputColumn> columns =
          editor.readColumns(input.name()).stream()
              .map(column -> usesRecordedTypes ? restoreType(input, column) : column)
              .toList();
      if (!columns.isEmpty()) {
        statements.addAll(
            editor.formatReplacement(
                SqlText.quoteTableName(input.name()), statements.size(), input.columns(), columns));
      }
    }
    SessionSettings settings = ViewEditor.appendTemporarySchema(origin.settings());
    editor.connection().execute("SAVEPOINT retyping");
    editor.executeDdl(editor.defaultSettings(), statements);
    editor.executeDdl(
        settings,
        List.of(
            "CREATE TEMPORARY VIEW crosswind_retyped %s AS %s"
                .formatted(ViewEditor.formatColumnList(origin.columns()), origin.sql())));
    String sql = editor.deparseView("pg_temp.crosswind_retyped");
    // The client's text has unqualified names, which may now resolve to other relations.
    if (!Lists.transform(view.inputs(), ViewDefinition.Input::name)
            .containsAll(editor.listInputNames("pg_temp.crosswind_retyped"))
        || !editor
            .listResolvedNames(sql, editor.defaultSettings())
            .equals(editor.listResolvedNames(origin.sql(), settings))) {
      throw createReplacementError();
    }
    editor.connection().execute("ROLLBACK TO retyping");
    return sql;
  }

  /** Returns {@code column} with its recorded type, unless no source has that type any more. */
  private ViewEditor.InputColumn restoreType(
      ViewDefinition.Input input, ViewEditor.InputColumn column) {
    String type = getRecordedType(input, column);
    return type.equals(column.type())
            || editor.queryCatalog("SELECT to_regtype($1) IS NULL", type).getFirst().getBoolean(0)
        ? column
        : new ViewEditor.InputColumn(column.name(), type, "", column.isKey());
  }

  private static String getRecordedType(ViewDefinition.Input input, ViewEditor.InputColumn column) {
    return input.readTypes().getOrDefault(column.name(), column.type());
  }

  private static QueryException createReplacementError() {
    return new QueryException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "the type of a column that it reads has changed; replace the view");
  }
}
