package io.crosswind.server.source;

import io.crosswind.planner.schema.TableName;

/**
 * What a source knows about a table's changes without reading its rows. The counts of a partitioned
 * table or an inheritance parent include its children.
 *
 * @param pageCount the size of the table's files
 * @param recordedRowCount the row count in the catalog; negative if there is none
 * @param changedRowCount the rows inserted, updated or deleted since the last ANALYZE
 * @param analyzeTimeMillis 0 if there was no ANALYZE since the counters were reset, as by a crash
 * @param indexCount the valid indexes of any kind
 */
public record TableChanges(
    TableName name,
    long pageCount,
    double recordedRowCount,
    long changedRowCount,
    long analyzeTimeMillis,
    int indexCount) {}
