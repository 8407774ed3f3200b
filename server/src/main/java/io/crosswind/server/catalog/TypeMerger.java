package io.crosswind.server.catalog;

import com.google.common.hash.Hashing;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.UserType;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.sql.SqlText;
import io.crosswind.server.source.SourceSchema;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Merges the sources' user-defined types and collations. Identical definitions under one name
 * become one object. A different definition under a name that is taken becomes {@code "NAME#2"}.
 */
final class TypeMerger {
  private static final int MAX_NAME_PREFIX_LENGTH = 12;

  private final Set<TableName> tableNames;
  private final Map<String, UserType> types = new LinkedHashMap<>();
  private final Map<String, String> collationDefinitions = new LinkedHashMap<>();

  /** {@code tableNames} are taken, because each logical table defines a type of its own name. */
  TypeMerger(Set<TableName> tableNames) {
    this.tableNames = tableNames;
  }

  /** Returns a function that merges a type of the source, and returns it with logical names. */
  UnaryOperator<ValueType> addSource(String source, SourceSchema schema) {
    return new SourceTypes(source, schema)::translateType;
  }

  /** Returns the types in dependency order. */
  List<UserType> listTypes() {
    return List.copyOf(types.values());
  }

  List<String> listCollationDefinitions() {
    return List.copyOf(collationDefinitions.values());
  }

  private final class SourceTypes {
    private final String source;
    private final Map<String, SourceSchema.Type> sourceTypes = new HashMap<>();
    private final Map<String, SourceSchema.Collation> sourceCollations = new HashMap<>();
    private final Map<String, String> logicalNames = new HashMap<>();

    SourceTypes(String source, SourceSchema schema) {
      this.source = source;
      schema.types().forEach(type -> sourceTypes.put(type.name(), type));
      schema.collations().forEach(collation -> sourceCollations.put(collation.name(), collation));
    }

    ValueType translateType(ValueType type) {
      String suffix = type.name().endsWith("[]") ? "[]" : "";
      SourceSchema.Type userType =
          sourceTypes.get(type.name().substring(0, type.name().length() - suffix.length()));
      SourceSchema.Collation collation = sourceCollations.get(type.collation());
      return new ValueType(
          userType == null ? type.name() : mergeType(userType) + suffix,
          collation == null ? type.collation() : mergeCollation(collation));
    }

    private String mergeType(SourceSchema.Type type) {
      String known = logicalNames.get(type.name());
      if (known != null) {
        return known;
      }
      List<String> members =
          type.members().stream().map(member -> defineMember(type.kind(), member)).toList();
      for (int number = tableNames.contains(type.unquotedName()) ? 2 : 1; ; number++) {
        String name = numberName(type.name(), type.unquotedName(), number);
        String definition = defineType(type, name, members);
        UserType merged =
            types.computeIfAbsent(name, _ -> new UserType(name, definition, new TreeMap<>()));
        if (merged.definition().equals(definition) && !merged.sourceNames().containsKey(source)) {
          merged.sourceNames().put(source, type.name());
          logicalNames.put(type.name(), name);
          return name;
        }
      }
    }

    private String defineMember(SourceSchema.TypeKind kind, Column member) {
      ValueType type = translateType(member.type());
      String name =
          kind == SourceSchema.TypeKind.COMPOSITE
              ? SqlText.quoteIdentifier(member.name()) + " "
              : "";
      String keyword = kind == SourceSchema.TypeKind.RANGE ? ", COLLATION = " : " COLLATE ";
      return name + type.name() + (type.collation() == null ? "" : keyword + type.collation());
    }
  }

  private String mergeCollation(SourceSchema.Collation collation) {
    DatabaseLocale locale = collation.locale();
    String options =
        locale.icuLocale() != null
            ? "PROVIDER = icu, LOCALE = %s, DETERMINISTIC = %s"
                .formatted(SqlText.quoteLiteral(locale.icuLocale()), collation.isDeterministic())
            : "LC_COLLATE = %s, LC_CTYPE = %s"
                .formatted(
                    SqlText.quoteLiteral(locale.collate()), SqlText.quoteLiteral(locale.ctype()));
    for (int number = 1; ; number++) {
      String name = numberName(collation.name(), collation.unquotedName(), number);
      String definition = "CREATE COLLATION %s (%s)".formatted(name, options);
      if (collationDefinitions.computeIfAbsent(name, _ -> definition).equals(definition)) {
        return name;
      }
    }
  }

  /** A domain gets no constraints: its source enforces them, and an outer join would break them. */
  private static String defineType(SourceSchema.Type type, String name, List<String> members) {
    return switch (type.kind()) {
      case ENUM ->
          "CREATE TYPE %s AS ENUM (%s)"
              .formatted(
                  name,
                  type.labels().stream()
                      .map(SqlText::quoteLiteral)
                      .collect(Collectors.joining(", ")));
      case DOMAIN -> "CREATE DOMAIN %s AS %s".formatted(name, members.getFirst());
      case COMPOSITE -> "CREATE TYPE %s AS (%s)".formatted(name, String.join(", ", members));
      case RANGE ->
          "CREATE TYPE %s AS RANGE (SUBTYPE = %s, MULTIRANGE_TYPE_NAME = %s)"
              .formatted(name, members.getFirst(), nameHelper(type, name, "multirange"));
      // An opaque type passes its text through and has no operators, so nothing is approximated.
      case OPAQUE ->
          """
          CREATE TYPE %1$s;
          CREATE FUNCTION %2$s(cstring) RETURNS %1$s LANGUAGE internal IMMUTABLE STRICT AS 'textin';
          CREATE FUNCTION %3$s(%1$s) RETURNS cstring LANGUAGE internal IMMUTABLE STRICT AS 'textout';
          CREATE TYPE %1$s (INPUT = %2$s, OUTPUT = %3$s, LIKE = text, COLLATABLE = true)\
          """
              .formatted(name, nameHelper(type, name, "input"), nameHelper(type, name, "output"));
    };
  }

  private static String nameHelper(SourceSchema.Type type, String logicalName, String purpose) {
    String name = purpose + "#" + Hashing.murmur3_32_fixed().hashUnencodedChars(logicalName);
    return SqlText.quoteTableName(new TableName(type.unquotedName().schema(), name));
  }

  /** Returns the name as {@code format_type} prints it, which quotes only where necessary. */
  private static String numberName(String quotedName, TableName name, int number) {
    if (number == 1) {
      return quotedName;
    }
    String schema =
        quotedName.startsWith("\"") ? SqlText.quoteIdentifier(name.schema()) : name.schema();
    int prefixLength =
        Math.min(name.name().codePointCount(0, name.name().length()), MAX_NAME_PREFIX_LENGTH);
    String prefix = name.name().substring(0, name.name().offsetByCodePoints(0, prefixLength));
    return schema + "." + SqlText.quoteIdentifier(prefix + "#" + number);
  }
}
