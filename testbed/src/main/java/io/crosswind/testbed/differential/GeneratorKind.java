package io.crosswind.testbed.differential;

import java.util.List;

/** The generators of random queries. */
enum GeneratorKind {
  GENERAL,
  PRECONDITIONS;

  Fragment generateQuery(List<TestTable> tables, long seed) {
    return switch (this) {
      case GENERAL -> QueryGenerator.generateQuery(tables, seed);
      case PRECONDITIONS -> PreconditionGenerator.generateQuery(tables, seed);
    };
  }
}
