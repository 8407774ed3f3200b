package io.crosswind.server.sql.temporary;

import java.util.UUID;

/**
 * The value of one sequence of a temporary table.
 *
 * @param storageId is the same in all versions of the table that share the value. As in PostgreSQL,
 *     a rollback undoes a replacement of the storage, such as RESTART, but no {@code nextval}.
 */
public record SequenceState(UUID storageId, long lastValue, boolean isCalled) {}
