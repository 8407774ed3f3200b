/**
 * Key transfer: the rows of one subtree reduce another to the rows that can match them.
 *
 * <p>Invariant: a key filter is optional. Adding or removing rows that fail it leaves the query's
 * result unchanged, whichever other key filters apply, so a plan may apply any subset.
 */
package io.crosswind.planner.transfer;
