/**
 * The SQL sessions of all nodes, for {@code pg_stat_activity} and the functions that signal them.
 *
 * <p>Invariants: the node of a session decides who may see and signal it.
 *
 * <p>Thread safety: public classes are thread-safe.
 *
 * <p>Dependencies: {@code cluster}, {@code concurrent}, {@code config}, {@code exchange} and {@code
 * query}.
 */
package io.crosswind.server.activity;
