/**
 * Rows in transit: columnar batches of values in PostgreSQL's UTF-8 text format, their compressed
 * encoding, and spools that hold them within a memory budget.
 */
package io.crosswind.server.batch;
