package io.crosswind.testbed.differential;

import java.util.List;

/** The generators of random queries. */
enum GeneratorKind {
  GENERAL,
  PRECONDITIONS,
  SPECIAL_VALUES,
  MEMORY,
  PUSHDOWN,
  INTERACTIONS,
  FAN_OUT,
  /** Its queries run beside an {@link OverrunInjector}. */
  OVERRUNS;

  Fragment generateQuery(List<TestTable> tables, long seed) {
    return switch (this) {
      case GENERAL -> QueryGenerator.generateQuery(tables, seed);
      case PRECONDITIONS -> GrammarGenerator.generateQuery("QUERY", tables, seed);
      case SPECIAL_VALUES -> GrammarGenerator.generateQuery("VALUE_QUERY", tables, seed);
      case PUSHDOWN -> PushdownGenerator.generateQuery(tables, seed);
      case MEMORY -> GrammarGenerator.generateQuery("MEMORY_QUERY", tables, seed);
      case INTERACTIONS -> GrammarGenerator.generateQuery("INTERACTION_QUERY", tables, seed);
      case FAN_OUT -> GrammarGenerator.generateQuery("FAN_OUT_QUERY", tables, seed);
      case OVERRUNS -> GrammarGenerator.generateQuery("OVERRUN_QUERY", tables, seed);
    };
  }
}
