package io.crosswind.planner.physical;

/** Decides between the valid alternatives for a part of a plan. */
public interface Chooser {
  /** The cost of an option that is valid, and was not worth costing. */
  double UNCOSTED = 1e30;

  double INVALID = Double.POSITIVE_INFINITY;

  /**
   * Returns the index of an option that is not {@link #INVALID}.
   *
   * @param key identifies the decision in all plans of a query
   * @param costs the seconds of each option, as far as they are known at this point
   */
  int chooseOption(long key, double[] costs);
}
