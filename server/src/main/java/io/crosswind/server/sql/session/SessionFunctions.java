package io.crosswind.server.sql.session;

import com.google.common.base.Ascii;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.query.ResultColumn;
import io.crosswind.server.sql.evaluation.RowStream;
import io.crosswind.server.sql.parameter.ParameterValues;
import io.crosswind.server.sql.parser.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Describes and evaluates a {@link Statement.CallFunctions}. */
final class SessionFunctions {
  private static final int BOOLEAN_OID = 16;
  private static final int VOID_OID = 2278;
  private static final int IS_LOCAL_INDEX = 2;

  private SessionFunctions() {}

  /** Completes {@code declaredOids} with the types that the functions expect. */
  static List<Integer> inferParameterTypes(
      Statement.CallFunctions statement, List<Integer> declaredOids) {
    List<Integer> typeOids = new ArrayList<>(declaredOids);
    for (Statement.FunctionCall call : statement.calls()) {
      for (int index = 0; index < call.arguments().size(); index++) {
        int number = call.arguments().get(index).parameterNumber();
        typeOids.addAll(Collections.nCopies(Math.max(0, number - typeOids.size()), 0));
        if (number > 0 && typeOids.get(number - 1) == 0) {
          typeOids.set(number - 1, index == IS_LOCAL_INDEX ? BOOLEAN_OID : ResultColumn.TEXT_OID);
        }
      }
    }
    return typeOids;
  }

  static List<ResultColumn> describeColumns(Statement.CallFunctions statement) {
    return statement.calls().stream()
        .map(call ->
            call.arguments().isEmpty()
                ? new ResultColumn(call.columnName(), ValueType.of("void"), VOID_OID, (short) 4, -1)
                : ResultColumn.ofText(call.columnName()))
        .toList();
  }

  /** Calls the functions from left to right, and returns their values. */
  static RowStream evaluateCalls(
      Statement.CallFunctions statement,
      List<@Nullable String> parameterValues,
      Consumer<Statement.SetParameter> setter,
      UnaryOperator<String> reader) {
    List<String> row = new ArrayList<>();
    for (Statement.FunctionCall call : statement.calls()) {
      List<@Nullable String> values = new ArrayList<>();
      for (Statement.Argument argument : call.arguments()) {
        values.add(
            argument.parameterNumber() == 0
                ? argument.constant()
                : parameterValues.get(argument.parameterNumber() - 1));
      }
      if (values.isEmpty()) {
        // No session can take an advisory lock, so there is none to release.
        row.add("");
        continue;
      }
      String name = values.getFirst();
      if (name == null) {
        throw new QueryException("22004", call.function() + " requires a parameter name, got NULL");
      }
      if (call.function().equals("set_config")) {
        String isLocal = Objects.requireNonNullElse(values.get(IS_LOCAL_INDEX), "false");
        setter.accept(
            new Statement.SetParameter(
                Ascii.toLowerCase(name),
                values.get(1),
                ParameterValues.parseBoolean("is_local", isLocal),
                "SET"));
      }
      row.add(reader.apply(Ascii.toLowerCase(name)));
    }
    return RowStream.ofRows(row.size(), List.of(row));
  }
}
