package io.crosswind.planner.dialect;

import io.crosswind.planner.algebra.Routine;

/** The names of routines in the private PostgreSQL, for the texts of templates. */
public final class SqlSyntax {
  private SqlSyntax() {}

  /** Returns the quoted name of a function, or the symbol of an operator. */
  public static String formatName(Routine routine) {
    return routine.syntax() == Routine.Syntax.OPERATOR
        ? ScalarPrinter.formatOperator(routine.schema(), routine.name())
        : ScalarPrinter.formatFunctionName(routine.schema(), routine.name());
  }
}
