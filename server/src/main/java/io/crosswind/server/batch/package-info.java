/**
 * Rows in transit: columnar batches of typed words, dictionary codes or PostgreSQL's UTF-8 text,
 * their compressed encoding, and spools that hold them within a memory budget.
 */
package io.crosswind.server.batch;
