package io.crosswind.server.analysis;

import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.Volatility;
import io.crosswind.planner.schema.ValueType;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Makes explicit the casts and collations that the tree only implies. */
record Coercions(SystemCatalog catalog) {
  /** {@code collation} is null for the default one. */
  static Scalar applyCollation(Scalar operand, @Nullable String collation) {
    if (Objects.equals(operand.type().collation(), collation)) {
      return operand;
    }
    return new TemplateBuilder("(")
        .addOperand(operand)
        .addText(" COLLATE " + Objects.requireNonNullElse(collation, "\"default\"") + ")")
        .build(new ValueType(operand.type().name(), collation));
  }

  /**
   * Gives the operands of one operation its collation. The result then does not depend on which
   * COLLATE clauses are explicit, which changes when a rule replaces a variable with its value.
   */
  List<Scalar> unifyCollations(List<Scalar> operands, long collationOid) {
    String collation = catalog.findCollation(collationOid);
    if (collationOid == 0) {
      return operands.stream().map(Coercions::makeCollationImplicit).toList();
    }
    return operands.stream()
        .map(operand ->
            operand.type().collation() != null || (collation != null && hasDefaultColumn(operand))
                ? applyCollation(operand, collation)
                : operand)
        .toList();
  }

  /**
   * Keeps the conflict between implicit collations that leaves an operation without one. The
   * collation of a field is implicit, whatever value later replaces a variable in {@code operand}.
   */
  private static Scalar makeCollationImplicit(Scalar operand) {
    String collation = operand.type().collation();
    return collation == null
        ? operand
        : new TemplateBuilder("(ROW(")
            .addOperand(operand)
            .addText(" COLLATE " + collation + ")).f1")
            .build(operand.type());
  }

  private boolean hasDefaultColumn(Scalar operand) {
    return catalog.getProperties(operand.type()).isCollatable()
        && Scalars.contains(operand, node -> node instanceof Variable || node instanceof Subquery);
  }

  /** Converts a column of a set operation's input to the operation's type and collation. */
  Scalar convertColumn(Scalar column, ValueType type) {
    return applyCollation(castImplicitly(column, type), type.collation());
  }

  private Scalar castImplicitly(Scalar operand, ValueType type) {
    String source = Types.getBaseName(operand.type());
    String target = Types.getBaseName(type);
    if (source.equals(target) || target.startsWith("record")) {
      return operand;
    }
    String collation = operand.type().collation();
    String baseType = catalog.getProperties(operand.type()).baseType();
    if (baseType != null) {
      Routine relabel = Routine.ofCast(Routine.BINARY_CAST, source, Volatility.IMMUTABLE);
      return castImplicitly(
          new Call(relabel, List.of(operand), new ValueType(baseType, collation)), type);
    }
    Routine routine =
        catalog
            .findCast(source, target)
            .orElse(Routine.ofCast(Routine.ARRAY_CAST, source, Volatility.STABLE));
    boolean takesTypeCollation = collation == null && target.equals("name");
    return new Call(
        routine,
        List.of(operand),
        new ValueType(target, takesTypeCollation ? "pg_catalog.\"C\"" : collation));
  }
}
