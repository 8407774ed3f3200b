/** Cancellation shared by every blocking operation of a query. All classes are thread-safe. */
package io.crosswind.server.concurrent;
