/**
 * The dialect of MySQL and MariaDB sources. See journal/source-mysql.md.
 *
 * <p>Invariants: only what {@code Allowlist} accepts is printed. Each expression has the value that
 * PostgreSQL computes over the mapped rows, and none overflows or rounds. Text has a binary
 * collation without padding; a column's own collation only finds a superset through an index. A
 * stored column is compared only with literals that it could hold, because an index lookup rounds
 * any other.
 *
 * <p>Thread safety: a {@link io.crosswind.planner.dialect.mysql.MySqlDialect} is thread-safe, and a
 * printer serves one statement.
 *
 * <p>Dependencies: {@code algebra}, {@code dialect}, {@code error}, {@code plan} and {@code
 * schema}.
 */
package io.crosswind.planner.dialect.mysql;
