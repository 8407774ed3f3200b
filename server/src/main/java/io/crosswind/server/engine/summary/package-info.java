/**
 * Summaries and sets of keys, which reduce rows before they cross a link.
 *
 * <p>Invariants: a key that is in a summary always passes it. Whether another key passes depends
 * only on the summary's rows, so a probe and its negation split any input exactly.
 */
package io.crosswind.server.engine.summary;
