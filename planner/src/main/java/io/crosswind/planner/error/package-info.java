/** Errors that reach clients, identified by SQLSTATE. This package has no dependencies. */
package io.crosswind.planner.error;
