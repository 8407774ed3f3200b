package io.crosswind.server.local;

import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.ServerEnvironment;
import io.crosswind.planner.schema.SourceProfile;
import io.crosswind.server.local.process.LocalServer;
import io.crosswind.server.postgres.CollationVersions;
import io.crosswind.server.postgres.CommandResult;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Compares the sources with the private PostgreSQL. */
final class LocalProfiles {
  private static final String ZONE_FILES_SQL =
      """
      SELECT md5(string_agg(concat(name, md5(pg_read_binary_file(directory || '/' || name, 0, 100000, true))),
        ',' ORDER BY name COLLATE "C"))
      FROM pg_timezone_names, coalesce(
        (SELECT substring(setting FROM '--with-system-tzdata=([^'']+)') FROM pg_config WHERE name = 'CONFIGURE'),
        (SELECT setting || '/timezone' FROM pg_config WHERE name = 'SHAREDIR')) AS directory
      WHERE name !~ '^(posix|right/|localtime)'\
      """;

  private LocalProfiles() {}

  static String hashZoneFiles(LocalServer server) {
    return server.executeAsOwner(ZONE_FILES_SQL).getFirstRow().getString(0);
  }

  static SourceProfile readProfile(LocalServer server) {
    CommandResult.Row row =
        server
            .executeAsOwner(
                "SELECT %s, %s".formatted(CollationVersions.LIBC_SQL, CollationVersions.ICU_SQL))
            .getFirstRow();
    return new SourceProfile(
        "",
        server.getMajorVersion(),
        true,
        "UTF8",
        new ServerEnvironment(row.getString(0), row.getString(1), Map.of(), true, 0));
  }

  /**
   * Returns the catalog in which a source with another collation version lacks the logical locale.
   */
  static Catalog applyProfile(Catalog catalog, SourceProfile local) {
    Map<String, SourceProfile> sources = new LinkedHashMap<>();
    catalog
        .sources()
        .forEach((name, source) ->
            sources.put(
                name,
                new SourceProfile(
                    name,
                    source.majorVersion(),
                    source.hasLogicalLocale() && hasSameVersion(catalog.locale(), source, local),
                    source.encoding(),
                    source.environment(),
                    source.identity())));
    return new Catalog(
            catalog.schemaVersion(),
            catalog.locale(),
            catalog.tables(),
            Collections.unmodifiableMap(sources),
            catalog.userTypes(),
            catalog.collationDefinitions(),
            catalog.unavailableTables(),
            local,
            catalog.pendingImports())
        .withForeignKeys(catalog.foreignKeys())
        .withNameReuses(catalog.nameReuses());
  }

  /**
   * A server reports its C library's version unless it has no locale but C and C.UTF-8, or the
   * library is not glibc and may sort another locale by bytes.
   */
  private static boolean hasSameVersion(
      DatabaseLocale locale, SourceProfile source, SourceProfile local) {
    if (locale.builtinLocale() != null) {
      return source.majorVersion() == local.majorVersion();
    }
    if (locale.icuLocale() != null) {
      return source.environment().icuVersion().equals(local.environment().icuVersion());
    }
    List<String> versions =
        List.of(source.environment().libcVersion(), local.environment().libcVersion());
    return Stream.of(locale.collate(), locale.ctype()).allMatch(name -> name.matches("C|POSIX"))
        || (versions.contains("")
            && Stream.of(locale.collate(), locale.ctype())
                .allMatch(name -> name.matches("(C|POSIX)([.].*)?")))
        || versions.getFirst().equals(versions.getLast());
  }
}
