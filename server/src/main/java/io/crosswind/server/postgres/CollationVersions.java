package io.crosswind.server.postgres;

/** Expressions for the versions of a server's collation libraries; empty for one that it lacks. */
public final class CollationVersions {
  /** The C library has one version for all locales, and none for C, POSIX and C.UTF-8. */
  public static final String LIBC_SQL =
      """
      coalesce((SELECT pg_collation_actual_version(oid) FROM pg_collation
        WHERE collprovider = 'c' AND collcollate !~* '^(C|POSIX)($|[.])' ORDER BY oid LIMIT 1), '')\
      """;

  public static final String ICU_SQL =
      """
      coalesce((SELECT pg_collation_actual_version(oid) FROM pg_collation
        WHERE collname = 'und-x-icu' ORDER BY oid LIMIT 1), '')\
      """;

  private CollationVersions() {}
}
