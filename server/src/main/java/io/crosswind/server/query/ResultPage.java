package io.crosswind.server.query;

import io.crosswind.server.batch.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One page of a stored result. {@code nextCursor} is null on the last page. */
public record ResultPage(
    List<ResultColumn> columns, List<Batch> batches, @Nullable String nextCursor) {}
