/** A query to plan and its session's options, as immutable values. */
package io.crosswind.planner.request;
