package io.crosswind.planner.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A scalar expression. Type names are SQL text; casts are explicit, as canonical SQL has them. */
public sealed interface Expression {
  /** Column {@code name} of the FROM entry with the alias {@code relation}; both are unquoted. */
  record Column(String relation, String name) implements Expression {}

  /** A literal; {@code text} is unquoted, and null for NULL. */
  record Constant(@Nullable String text, String type) implements Expression {
    public static final Constant TRUE = new Constant("true", "boolean");

    public static Constant ofInteger(int value) {
      return new Constant(Integer.toString(value), "integer");
    }
  }

  /** {@code $number}. */
  record Parameter(int number) implements Expression {}

  record Cast(Expression operand, String type) implements Expression {}

  /** A binary operator, such as {@code =}, {@code +} or {@code ~~} (LIKE). */
  record Operator(String symbol, Expression left, Expression right) implements Expression {}

  /** {@code left symbol ANY (array)}, or {@code ALL} if {@code isAny} is false. */
  record ArrayComparison(String symbol, boolean isAny, Expression left, Expression array)
      implements Expression {}

  record ArrayConstructor(List<Expression> elements) implements Expression {}

  record And(List<Expression> operands) implements Expression {}

  record Or(List<Expression> operands) implements Expression {}

  record Not(Expression operand) implements Expression {}

  /** {@code operand IS NULL}, or {@code IS NOT NULL} if {@code isNull} is false. */
  record NullTest(Expression operand, boolean isNull) implements Expression {}

  /**
   * A function, aggregate or window call.
   *
   * @param name SQL text; upper case for special syntax such as {@code COALESCE} and {@code
   *     EXTRACT}
   * @param arguments {@code count(*)} has the one argument {@link Template#STAR}
   */
  record Call(
      String name,
      List<Expression> arguments,
      boolean isDistinct,
      List<SortKey> orderBy,
      boolean isWithinGroup,
      @Nullable Expression filter,
      @Nullable Window window)
      implements Expression {
    public static Call of(String name, Expression... arguments) {
      return new Call(name, List.of(arguments), false, List.of(), false, null, null);
    }

    public Call withName(String newName) {
      return new Call(newName, arguments, isDistinct, orderBy, isWithinGroup, filter, window);
    }

    public Call withWindow(@Nullable Window newWindow) {
      return new Call(name, arguments, isDistinct, orderBy, isWithinGroup, filter, newWindow);
    }
  }

  /**
   * A subquery in an expression.
   *
   * @param symbol the comparison of {@code operands} with the subquery's columns; empty if there
   *     are no operands. IN is {@code = ANY}.
   */
  record Sublink(SublinkKind kind, String symbol, List<Expression> operands, Query query)
      implements Expression {
    public Sublink withQuery(Query newQuery) {
      return new Sublink(kind, symbol, operands, newQuery);
    }
  }

  /**
   * Any other syntax: {@code texts} has one more element than {@code operands} and surrounds them.
   */
  record Template(List<String> texts, List<Expression> operands) implements Expression {
    public static final Template STAR = ofText("*");

    public static Template ofText(String text) {
      return new Template(List.of(text), List.of());
    }

    /** Returns {@code pattern} with each {@code ?} replaced by the next operand. */
    public static Template format(String pattern, Expression... operands) {
      return new Template(List.of(pattern.split("\\?", -1)), List.of(operands));
    }
  }

  /**
   * A conjunct that the optimizer adds and that a plan may omit: {@code operand} matches one of the
   * run-time keys of the key source {@code keySourceId}.
   */
  record KeyFilter(int keySourceId, Expression operand) implements Expression {}

  /** {@code ROW} compares several operands with the one row of the subquery. */
  enum SublinkKind {
    SCALAR,
    EXISTS,
    ARRAY,
    ANY,
    ALL,
    ROW
  }

  /** {@code direction} is the text after the expression, such as {@code " DESC NULLS LAST"}. */
  record SortKey(Expression expression, String direction) {}

  record Window(List<Expression> partitionBy, List<SortKey> orderBy, @Nullable Expression frame) {}
}
