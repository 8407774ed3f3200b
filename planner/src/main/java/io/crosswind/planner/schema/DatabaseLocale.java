package io.crosswind.planner.schema;

import org.jspecify.annotations.Nullable;

/**
 * The default collation of a UTF-8 database.
 *
 * @param icuLocale the ICU locale, or null if the provider is libc
 */
public record DatabaseLocale(String collate, String ctype, @Nullable String icuLocale) {}
