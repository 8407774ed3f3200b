package io.crosswind.server.query;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a stored result, whose batches are not empty. {@code nextCursor} is null on the last
 * page.
 */
public record ResultPage(
    List<ResultColumn> columns, List<byte[]> encodedBatches, @Nullable String nextCursor) {}
