package io.crosswind.planner.physical;

import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.dataflow.Dataset;
import java.util.List;

/** The inputs of a join with their equal keys, as columns that hash alike. */
record KeyedInputs(
    Dataset left, Dataset right, List<Variable> leftKeys, List<Variable> rightKeys) {}
