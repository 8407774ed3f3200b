package io.crosswind.server.catalog;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.SourceConfig;
import io.crosswind.server.source.SourceSchema;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the logical schema's default collation, and compares those of sources with it. */
final class Locales {
  private static final DatabaseLocale C_LOCALE = new DatabaseLocale("C", "C", null);
  private static final Pattern LIBC_NAME_PATTERN = Pattern.compile("C|POSIX|.*[._].*");

  /** Such as {@code English_United States.1252}, {@code German_Germany.utf8} or {@code en-US}. */
  private static final Pattern WINDOWS_NAME_PATTERN =
      Pattern.compile("(?!POSIX$)\\p{Lu}[^_.]+_.*|.*\\.\\d+|[a-z]{2,3}-.*");

  private static final String BUILTIN_UNICODE_NAME = "PG_UNICODE_FAST";

  private Locales() {}

  /**
   * Returns the configured locale, or else the most common one among UTF-8 sources. A name such as
   * {@code en_US.UTF-8} is a libc locale, and one such as {@code en-US} an ICU locale.
   */
  static DatabaseLocale chooseLocale(
      @Nullable String configuredName, Collection<SourceSchema> schemas) {
    if (BUILTIN_UNICODE_NAME.equalsIgnoreCase(configuredName)) {
      return new DatabaseLocale("C", "C.UTF-8", null, null, BUILTIN_UNICODE_NAME);
    }
    if (configuredName != null) {
      return LIBC_NAME_PATTERN.matcher(configuredName).matches()
          ? new DatabaseLocale(configuredName, configuredName, null)
          : chooseIcuLocale(configuredName, schemas);
    }
    Map<String, List<DatabaseLocale>> groups =
        schemas.stream()
            .filter(Locales::canSupplyLocale)
            .map(SourceSchema::locale)
            .collect(
                Collectors.groupingBy(
                    Locales::normalizeLocale, LinkedHashMap::new, Collectors.toList()));
    return groups.values().stream()
        .max(Comparator.comparingInt(List::size))
        .map(List::getFirst)
        .orElse(C_LOCALE);
  }

  /**
   * Returns the sources that are missing from {@code schemas} if they can change the result of
   * {@link #chooseLocale}, and otherwise none. A tie goes to the source that is listed first.
   */
  static List<String> listDecidingSources(ClusterConfig config, Map<String, SourceSchema> schemas) {
    List<String> sources = config.sources().stream().map(SourceConfig::name).toList();
    List<String> missing = sources.stream().filter(source -> !schemas.containsKey(source)).toList();
    if (config.postgres().locale() != null || missing.isEmpty()) {
      return List.of();
    }

    Map<String, String> locales =
        Maps.transformValues(
            Maps.filterValues(schemas, Locales::canSupplyLocale),
            schema -> normalizeLocale(schema.locale()));
    String chosen = normalizeLocale(chooseLocale(null, schemas.values()));
    for (String assumed : Sets.union(Set.copyOf(locales.values()), Set.of("another locale"))) {
      List<String> votes =
          sources.stream()
              .flatMap(source ->
                  Stream.ofNullable(schemas.containsKey(source) ? locales.get(source) : assumed))
              .toList();
      if (!Collections.max(votes, Comparator.comparingInt(HashMultiset.create(votes)::count))
          .equals(chosen)) {
        return missing;
      }
    }
    return List.of();
  }

  /** Text search and {@code ltree} classify characters by {@code LC_CTYPE}, also under ICU. */
  private static DatabaseLocale chooseIcuLocale(String name, Collection<SourceSchema> schemas) {
    var unicode = new DatabaseLocale("C", "C.UTF-8", name);
    return Stream.of(unicode, new DatabaseLocale("C", "C", name))
        .filter(locale -> schemas.stream().anyMatch(schema -> hasLocale(schema, locale)))
        .findFirst()
        .orElse(unicode);
  }

  /** No node has the locales of Windows. */
  private static boolean canSupplyLocale(SourceSchema schema) {
    return isUtf8(schema)
        && Stream.of(schema.locale().collate(), schema.locale().ctype())
            .noneMatch(WINDOWS_NAME_PATTERN.asMatchPredicate());
  }

  static boolean hasLocale(SourceSchema schema, DatabaseLocale locale) {
    return isUtf8(schema) && normalizeLocale(schema.locale()).equals(normalizeLocale(locale));
  }

  /**
   * Returns the most common locale as {@code postgres.locale} names it, or null if every source has
   * it or no name denotes it.
   */
  static @Nullable String findMajorityName(Collection<SourceSchema> schemas) {
    DatabaseLocale locale = chooseLocale(null, schemas);
    if (schemas.stream().allMatch(schema -> hasLocale(schema, locale))) {
      return null;
    }
    String name =
        Objects.requireNonNullElse(
            locale.builtinLocale(),
            locale.icuLocale() == null ? locale.collate() : locale.icuLocale().replace('_', '-'));
    return normalizeLocale(chooseLocale(name, schemas)).equals(normalizeLocale(locale))
        ? name
        : null;
  }

  static String describeLocale(DatabaseLocale locale) {
    if (locale.builtinLocale() != null) {
      return "builtin " + locale.builtinLocale();
    }
    return locale.icuLocale() != null ? "ICU " + locale.icuLocale() : locale.collate();
  }

  private static boolean isUtf8(SourceSchema schema) {
    return schema.encoding().equals("UTF8");
  }

  private static String normalizeLocale(DatabaseLocale locale) {
    String name =
        locale.icuLocale() != null
            ? "icu " + locale.icuLocale() + " " + locale.ctype().matches("C|POSIX")
            : locale.collate() + " " + locale.ctype();
    return name.toLowerCase(Locale.ROOT)
            .replace("posix", "c")
            .replace("utf-8", "utf8")
            .replace('_', '-')
        + " "
        + locale.builtinLocale()
        + " "
        + locale.icuRules();
  }
}
