/**
 * Builds one physical plan for a normalized query, from the root down. Key filters and the expected
 * reduction of the output travel down, and datasets come back up.
 *
 * <p>Every choice between valid alternatives goes through a {@link
 * io.crosswind.planner.physical.Chooser}, so a plan is a function of its choices. A search varies
 * them, a review repeats them, and a test draws them at random.
 */
package io.crosswind.planner.physical;
