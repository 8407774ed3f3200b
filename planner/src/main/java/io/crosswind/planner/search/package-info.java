/** Searches the physical plans of a query for the one with the lowest predicted cost. */
package io.crosswind.planner.search;
