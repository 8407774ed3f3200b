/** Evaluates constant expressions: exactly for rewrites, and approximately for estimates. */
package io.crosswind.planner.constant;
