package io.crosswind.planner.algebra;

import io.crosswind.planner.schema.ValueType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A typed scalar expression. Every cast is explicit. */
public sealed interface Scalar {
  ValueType BOOLEAN = ValueType.of("boolean");

  ValueType type();

  /** An expression of type {@code boolean}. */
  sealed interface Predicate extends Scalar {
    @Override
    default ValueType type() {
      return BOOLEAN;
    }
  }

  /** A column of a relation. */
  record Variable(int id, ValueType type) implements Scalar {
    @Override
    public boolean equals(Object other) {
      return other instanceof Variable variable && id == variable.id && type.equals(variable.type);
    }

    @Override
    public int hashCode() {
      return id;
    }
  }

  /** {@code text} is PostgreSQL's output under portable settings, and null for NULL. */
  record Constant(@Nullable String text, ValueType type) implements Scalar {
    public static final Constant TRUE = new Constant("t", BOOLEAN);
    public static final Constant FALSE = new Constant("f", BOOLEAN);

    public static Constant ofBigint(long value) {
      return new Constant(Long.toString(value), ValueType.of("bigint"));
    }

    /** Is different for unequal constants, because the ID of a stage is a hash of it. */
    @Override
    public String toString() {
      return "Constant[" + (text == null ? "NULL" : text.length() + ":" + text) + ", " + type + "]";
    }
  }

  /** {@code $number} of a query template. Parameters become constants before planning. */
  record Parameter(int number, ValueType type) implements Scalar {}

  /** One column of a stage's input, as an array of {@code type}. Only source stages have it. */
  record InputArray(int inputIndex, int columnIndex, ValueType type) implements Scalar {}

  /** A function, a cast, or an operator that is no {@link Comparison}. */
  record Call(Routine routine, List<Scalar> arguments, ValueType type) implements Scalar {}

  /**
   * An operator of the operands' default B-tree family, under the operands' collation. The types
   * may differ within the family, as {@code integer} and {@code bigint} do.
   */
  record Comparison(Comparator comparator, Scalar left, Scalar right) implements Predicate {}

  /** {@code left comparator ANY (array)}, or {@code ALL}. An IN list has this form. */
  record ArrayComparison(Comparator comparator, boolean isAny, Scalar left, Scalar array)
      implements Predicate {}

  /** A one-dimensional array of scalars. */
  record ArrayConstructor(List<Scalar> elements, ValueType type) implements Scalar {}

  record And(List<Scalar> operands) implements Predicate {}

  record Or(List<Scalar> operands) implements Predicate {}

  record Not(Scalar operand) implements Predicate {}

  /** Tests whether a value is NULL. A composite value with NULL fields is not. */
  record NullTest(Scalar operand, boolean isNull) implements Predicate {}

  /** A searched CASE. {@code results} has one more element than {@code conditions}: ELSE. */
  record Case(List<Scalar> conditions, List<Scalar> results, ValueType type) implements Scalar {}

  record Coalesce(List<Scalar> operands, ValueType type) implements Scalar {}

  /**
   * Any other syntax. {@code texts} has one more element than {@code operands} and surrounds them.
   *
   * @param routines the functions that the texts call
   */
  record Template(List<String> texts, List<Scalar> operands, List<Routine> routines, ValueType type)
      implements Scalar {
    /** See {@link Constant#toString}. */
    @Override
    public String toString() {
      return "Template"
          + List.of(texts.stream().map(String::length).toList(), texts, operands, routines, type);
    }
  }

  /**
   * A subquery, which may use the variables that are visible to the expression.
   *
   * @param test for {@code ANY}, {@code ALL} and {@code ROW}, the condition on each row, over the
   *     columns of {@code relation} and the visible variables; otherwise null
   */
  record Subquery(SubqueryKind kind, Relation relation, @Nullable Scalar test, ValueType type)
      implements Scalar {}

  enum SubqueryKind {
    SCALAR,
    EXISTS,
    ARRAY,
    ANY,
    ALL,
    ROW
  }

  enum Comparator {
    EQUAL("="),
    NOT_EQUAL("<>"),
    LESS("<"),
    LESS_OR_EQUAL("<="),
    GREATER(">"),
    GREATER_OR_EQUAL(">="),
    NOT_DISTINCT("IS NOT DISTINCT FROM");

    private final String symbol;

    Comparator(String symbol) {
      this.symbol = symbol;
    }

    public String getSymbol() {
      return symbol;
    }

    /** Returns the comparator of the opposite result, or null if there is none. */
    public @Nullable Comparator negate() {
      return switch (this) {
        case EQUAL -> NOT_EQUAL;
        case NOT_EQUAL -> EQUAL;
        case LESS -> GREATER_OR_EQUAL;
        case LESS_OR_EQUAL -> GREATER;
        case GREATER -> LESS_OR_EQUAL;
        case GREATER_OR_EQUAL -> LESS;
        case NOT_DISTINCT -> null;
      };
    }

    /** Returns the comparator that means the same with the operands exchanged. */
    public Comparator commute() {
      return switch (this) {
        case LESS -> GREATER;
        case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
        case GREATER -> LESS;
        case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
        case EQUAL, NOT_EQUAL, NOT_DISTINCT -> this;
      };
    }
  }
}
