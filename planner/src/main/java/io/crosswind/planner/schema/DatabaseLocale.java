package io.crosswind.planner.schema;

import org.jspecify.annotations.Nullable;

/**
 * The definition of a collation, or the default collation of a UTF-8 database.
 *
 * @param icuLocale the ICU locale, or null if the provider is not ICU
 * @param icuRules additional ICU rules, which need PostgreSQL 16
 * @param builtinLocale the locale of the built-in provider, which needs PostgreSQL 17; null for
 *     other providers
 */
public record DatabaseLocale(
    String collate,
    String ctype,
    @Nullable String icuLocale,
    @Nullable String icuRules,
    @Nullable String builtinLocale) {

  /** Creates a libc locale, or an ICU locale without rules. */
  public DatabaseLocale(String collate, String ctype, @Nullable String icuLocale) {
    this(collate, ctype, icuLocale, null, null);
  }
}
