package io.crosswind.server.analysis;

import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Template;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.Volatility;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The relations of the private PostgreSQL itself, such as {@code pg_class}. Each reference is a
 * template inside {@code (SELECT columns FROM reference)}, which a later step may replace.
 */
public final class SystemRelations {
  private static final String MARKER_NAME = "pg_relation";

  private SystemRelations() {}

  /** {@code name} is quoted and qualified. No source can evaluate the result. */
  static Template createReference(String name, @Nullable Template sample) {
    var reference =
        new TemplateBuilder(name)
            .addRoutine(
                new Routine(
                    Routine.Syntax.FUNCTION,
                    MARKER_NAME,
                    name,
                    List.of(),
                    Volatility.STABLE,
                    false));
    return (sample == null ? reference : reference.addText(" ").addOperand(sample))
        .build(Types.RECORD);
  }

  /** Returns the qualified name of the relation if {@code node} is a reference to one. */
  public static Optional<String> findName(Scalar node) {
    return Scalars.listRoutines(node).stream()
        .filter(routine -> routine.name().equals(MARKER_NAME))
        .map(Routine::implementation)
        .findFirst();
  }
}
