/**
 * Cancellation, periodic tasks, and the fair sharing of threads and permits among users. All
 * classes are thread-safe.
 */
package io.crosswind.server.concurrent;
