package io.crosswind.planner.dialect.mysql;

import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.schema.SqlDialect;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Prints comparisons that have PostgreSQL's result, and use an index wherever that is safe. */
record ComparisonPrinter(SqlDialect dialect) {
  /** {@code IS NULL} would also match the zero date in a NOT NULL column. */
  static String printNullTest(Operand operand) {
    return "(" + (operand.stored() == null ? operand.sql() : operand.stored().sql()) + " <=> NULL)";
  }

  /** Returns whether {@code operand} equals one of {@code values}. */
  String printMembership(Operand operand, List<Constant> values) {
    boolean hasNull = values.stream().anyMatch(value -> value.text() == null);
    String sql =
        printMembership(
            operand,
            domain ->
                String.join(
                    ", ",
                    values.stream()
                        .map(Constant::text)
                        .flatMap(text -> text == null ? null : domain.findLiteral(text).stream())
                        .toList()));
    return hasNull ? "(" + sql + " OR NULL)" : sql;
  }

  /** {@code literalPrinter} lists those of some values that lie in a domain. */
  String printMembership(Operand operand, Function<Domain, String> literalPrinter) {
    String literals = literalPrinter.apply(getDomain(operand));
    Operand.Stored stored = operand.stored();
    if (stored == null || !needsRecheck(operand)) {
      return printList(getComparisonSql(operand), literals);
    }
    return "(%s AND %s)"
        .formatted(
            printList(stored.sql(), literalPrinter.apply(stored.domain())),
            printList(operand.sql(), literals));
  }

  /** {@code boundPrinter} returns the operator and the literal of an inequality in a domain. */
  String printInequality(Operand operand, Function<Domain, String> boundPrinter) {
    return "(" + getComparisonSql(operand) + " " + boundPrinter.apply(getDomain(operand)) + ")";
  }

  /** {@code hasSameScale}: see {@link NumberRange#hasSameScale}. */
  String printComparison(Comparator comparator, Operand left, Operand right, boolean hasSameScale) {
    // An index lookup rounds its key to the column's scale, and does not compare again.
    boolean isNative =
        hasSameScale
            || (left.stored() != null
                && right.stored() != null
                && !left.kind().isString()
                && left.stored().domain().equals(right.stored().domain()));
    boolean hasTime = left.kind() != right.kind();
    String exact =
        "(%s %s %s)"
            .formatted(
                isNative ? left.getOrderSql() : formatUnindexed(left, hasTime),
                comparator == Comparator.NOT_DISTINCT ? "<=>" : comparator.getSymbol(),
                isNative ? right.getOrderSql() : formatUnindexed(right, hasTime));
    if (comparator != Comparator.EQUAL || !(needsRecheck(left) || needsRecheck(right))) {
      return exact;
    }
    List<String> conjuncts = new ArrayList<>();
    if (left.stored() != null
        && right.stored() != null
        && left.stored().column().collation().equals(right.stored().column().collation())) {
      conjuncts.add(left.stored().sql() + " = " + right.stored().sql());
    } else {
      addSuperset(conjuncts, left, right);
      addSuperset(conjuncts, right, left);
    }
    conjuncts.add(exact);
    return "(" + String.join(" AND ", conjuncts) + ")";
  }

  /** Returns whether the column's own equality is wider than that of its code points. */
  boolean needsRecheck(Operand operand) {
    return operand.kind().isString()
        && operand.stored() != null
        && !operand.stored().sql().equals(operand.sql());
  }

  private void addSuperset(List<String> conjuncts, Operand target, Operand key) {
    Operand.Stored stored = target.stored();
    if (stored != null && needsRecheck(target)) {
      conjuncts.add(
          "%s = CONVERT(%s USING %s) COLLATE %s"
              .formatted(
                  stored.sql(),
                  key.sql(),
                  Domain.getCharacterSet(stored.column()),
                  MySqlText.quoteIdentifier(stored.column().collation())));
    }
  }

  private static String printList(String sql, String literals) {
    return literals.isEmpty()
        ? "((" + sql + " <=> NULL) AND NULL)"
        : "(" + sql + " IN (" + literals + "))";
  }

  private Domain getDomain(Operand operand) {
    return operand.stored() == null || operand.kind().isString()
        ? Domain.of(operand.kind())
        : operand.stored().domain();
  }

  private String getComparisonSql(Operand operand) {
    return operand.stored() == null ? formatUnindexed(operand, false) : operand.getOrderSql();
  }

  /** The server may also index a column of a derived table. */
  private String formatUnindexed(Operand operand, boolean hasTime) {
    if (operand.kind() == ValueKind.DATE && hasTime) {
      return MySqlText.formatCast(operand.sql(), ValueKind.TIMESTAMP, dialect);
    }
    return operand.kind() == ValueKind.DECIMAL
        ? MySqlText.formatCast(operand.sql(), ValueKind.DECIMAL, dialect)
        : operand.sql();
  }
}
