package io.crosswind.planner.dataflow;

import io.crosswind.planner.algebra.Relation;
import java.util.List;

/** Which operators each engine evaluates with PostgreSQL's result. */
public interface Capabilities {
  boolean canEvaluateAtSources(Relation operator, List<String> sources);

  boolean canEvaluateInJava(Relation operator);
}
