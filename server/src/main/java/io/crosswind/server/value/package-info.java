/**
 * Single values of PostgreSQL's numeric, date and time types: their text, their arithmetic and
 * their errors, as PostgreSQL defines them.
 *
 * <p>Text is read and written under {@code DateStyle = ISO}, {@code IntervalStyle = postgres} and a
 * positive {@code extra_float_digits}. A {@code timestamptz} is read with any offset and written in
 * UTC.
 *
 * <p>Thread safety: the package has no mutable state.
 */
package io.crosswind.server.value;
