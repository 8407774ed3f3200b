package io.crosswind.testbed.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query's complete result, with values in PostgreSQL's text format.
 *
 * @param columnTypeOids empty if the client does not report PostgreSQL's type OIDs
 */
public record Answer(
    List<String> columnNames, List<Integer> columnTypeOids, List<List<@Nullable String>> rows) {}
