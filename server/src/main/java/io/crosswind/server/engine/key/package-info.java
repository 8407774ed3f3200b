/**
 * Canonical keys, and the tables and the sort that work on them.
 *
 * <p>Invariants: a key is a sequence of 64-bit words that depends only on the SQL values, not on
 * their text or on the vector that holds them. Keys are equal if the values are not distinct, and
 * they sort as the values do. Hashes are the same on every node.
 */
package io.crosswind.server.engine.key;
