package io.crosswind.server.catalog;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.UserType;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.source.ExtensionFunction;
import io.crosswind.server.source.SourceSchema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Merges the sources' user-defined types and collations. Identical definitions under one name
 * become one object, as do enums that differ only by added labels. A different definition under a
 * name that is taken becomes {@code "NAME#2"}.
 */
final class TypeMerger {
  private static final int MAX_NAME_PREFIX_LENGTH = 12;
  private static final String PUBLIC_SCHEMA = "public";
  private static final Pattern PADDED_TYPE_PATTERN = Pattern.compile("character\\((\\d+)\\)");

  private final Set<TableName> reservedNames;
  private final Map<String, SourceTypes> sources = new HashMap<>();
  private final Map<String, Set<List<String>>> enumLabels = new HashMap<>();
  private final Map<String, UserType> types = new LinkedHashMap<>();

  /** By the name of its range at a source, a multirange that keeps its own name. */
  private final Map<String, String> reservedMultiranges = new HashMap<>();

  /** By the logical name of a range, that of its multirange. */
  private final Map<String, String> multirangeNames = new HashMap<>();

  private final Map<String, String> domainBases = new HashMap<>();
  private final Map<String, String> collationDefinitions = new LinkedHashMap<>();

  /** {@code tableNames} are taken, because each logical table defines a type of its own name. */
  TypeMerger(Map<String, SourceSchema> schemas, Set<TableName> tableNames) {
    reservedNames = new HashSet<>(tableNames);
    schemas.forEach((source, schema) -> {
      sources.put(source, new SourceTypes(source, schema));
      for (SourceSchema.Type type : schema.types()) {
        if (type.kind() == SourceSchema.TypeKind.ENUM) {
          enumLabels.computeIfAbsent(type.name(), _ -> new LinkedHashSet<>()).add(type.labels());
        } else if (type.kind() == SourceSchema.TypeKind.MULTIRANGE) {
          reserveMultirange(type, schema);
        } else if (TypeDefinitions.findExtension(type).isPresent()) {
          reservedNames.add(new TableName(PUBLIC_SCHEMA, type.unquotedName().name()));
        }
      }
    });
  }

  /** A range is created with its multirange, so only the range's schema is certain to exist. */
  private void reserveMultirange(SourceSchema.Type multirange, SourceSchema schema) {
    String rangeName = multirange.members().getFirst().type().name();
    TableName location = multirange.unquotedName();
    boolean isInSchemaOfRange =
        schema.types().stream()
            .anyMatch(type ->
                type.name().equals(rangeName)
                    && relocateName(type.unquotedName()).schema().equals(location.schema()));
    if (isInSchemaOfRange
        && !reservedMultiranges.containsKey(rangeName)
        && reservedNames.add(location)) {
      reservedMultiranges.put(rangeName, multirange.name());
    }
  }

  /**
   * Adds the signatures of the sources' functions. Call it last, so that the tables' types keep
   * their names.
   */
  void mergeFunctions() {
    var stubs = new ExtensionStubs();
    for (SourceTypes source : new TreeMap<>(sources).values()) {
      for (ExtensionFunction function : source.schema.functions()) {
        stubs.addFunction(function, name -> source.translateType(ValueType.of(name)).name());
      }
    }
    stubs.listTypes().forEach(type -> types.put(type.name(), type));
  }

  SourceTypes getSourceTypes(String source) {
    return requireNonNull(sources.get(source));
  }

  /** Returns the types in dependency order. */
  List<UserType> listTypes() {
    return List.copyOf(types.values());
  }

  List<String> listCollationDefinitions() {
    return List.copyOf(collationDefinitions.values());
  }

  /** Returns the user-defined type, or the element type of an array, by its logical name. */
  Optional<UserType> findType(String name) {
    return Optional.ofNullable(types.get(removeSuffix(name)));
  }

  Optional<String> findSourceName(String name, String source) {
    return findType(name)
        .map(type -> type.sourceNames().get(source))
        .map(found -> found + getSuffix(name));
  }

  /** Returns the logical type with every domain replaced by its base type. */
  String getBaseType(String name) {
    String base = domainBases.get(removeSuffix(name));
    // An array of a domain over an array has no equivalent without the domain.
    return base == null || (name.endsWith("[]") && base.endsWith("[]"))
        ? name
        : getBaseType(base + getSuffix(name));
  }

  static boolean isSubsequence(List<String> part, List<String> whole) {
    return whole.stream().filter(Set.copyOf(part)::contains).toList().equals(part);
  }

  /** Translates the types of one source. */
  final class SourceTypes {
    private final String source;
    private final SourceSchema schema;
    private final Map<String, SourceSchema.Type> sourceTypes = new HashMap<>();
    private final Map<String, SourceSchema.Collation> sourceCollations = new HashMap<>();
    private final Map<String, String> logicalNames = new HashMap<>();

    /** The logical types that have values which their counterpart here lacks. */
    private final Set<String> widerTypes = new HashSet<>();

    private SourceTypes(String source, SourceSchema schema) {
      this.source = source;
      this.schema = schema;
      schema.types().forEach(type -> sourceTypes.put(type.name(), type));
      schema.collations().forEach(collation -> sourceCollations.put(collation.name(), collation));
    }

    /**
     * Returns the column whose values {@code sql} computes, in a form whose text means the same on
     * a node. {@code money} of another currency becomes {@code numeric}, and {@code char(n)} in
     * SQL_ASCII, which is padded to n bytes, is padded to n characters.
     */
    StoredPartition.Field createField(
        String sql, ValueType type, boolean isNotNull, @Nullable String storedName) {
      ValueType logical = translateType(type);
      String base = getBaseType(logical.name());
      if (!schema.hasStandardMoney() && containsMoney(type.name())) {
        String name = removeSuffix(base).equals("money") ? "numeric" + getSuffix(base) : "text";
        return new StoredPartition.Field(sql + "::" + name, ValueType.of(name), isNotNull, null);
      }
      Matcher padded = PADDED_TYPE_PATTERN.matcher(base);
      if (schema.encoding().equals("SQL_ASCII") && padded.matches()) {
        String paddedSql =
            ("(%1$s::text || pg_catalog.repeat(' ', %2$s - pg_catalog.length("
                    + "pg_catalog.convert_to(%1$s::text, 'SQL_ASCII'), 'UTF8')))::bpchar")
                .formatted(sql, padded.group(1));
        return new StoredPartition.Field(paddedSql, logical, isNotNull, null);
      }
      return new StoredPartition.Field(sql, logical, isNotNull, storedName);
    }

    /** Returns whether {@link #createField} leaves {@code type} as it is, and merges nothing. */
    boolean isUnaffected(ValueType type) {
      return schema.hasStandardMoney()
          && !schema.encoding().equals("SQL_ASCII")
          && !sourceTypes.containsKey(removeSuffix(type.name()))
          && !sourceCollations.containsKey(type.collation());
    }

    private boolean containsMoney(String name) {
      SourceSchema.Type type = sourceTypes.get(removeSuffix(name));
      return type == null
          ? removeSuffix(name).equals("money")
          : type.members().stream().anyMatch(member -> containsMoney(member.type().name()));
    }

    private ValueType translateType(ValueType type) {
      SourceSchema.Type userType = sourceTypes.get(removeSuffix(type.name()));
      SourceSchema.Collation collation = sourceCollations.get(type.collation());
      return new ValueType(
          userType == null ? type.name() : mergeType(userType) + getSuffix(type.name()),
          collation == null ? type.collation() : mergeCollation(collation));
    }

    private String mergeType(SourceSchema.Type type) {
      String name = logicalNames.get(type.name());
      if (name == null) {
        name =
            TypeDefinitions.findExtension(type)
                .map(extension -> mergeExtensionType(type, extension))
                .orElseGet(() ->
                    type.kind() == SourceSchema.TypeKind.MULTIRANGE
                        ? mergeMultirange(type)
                        : mergeCachedMultirange(type).orElseGet(() -> mergeDefinedType(type)));
        logicalNames.put(type.name(), name);
      }
      return name;
    }

    private String mergeExtensionType(SourceSchema.Type type, String extension) {
      String name = PUBLIC_SCHEMA + "." + type.unquotedName().name();
      String definition = TypeDefinitions.defineExtension(extension);
      types.putIfAbsent(
          name,
          new UserType(name, definition, new TreeMap<>(), List.of(), extension, false, Set.of()));
      if (schema.environment().extensionSchemas().containsKey(extension)) {
        requireNonNull(types.get(name)).sourceNames().put(source, type.name());
      }
      return name;
    }

    private String mergeMultirange(SourceSchema.Type type) {
      String rangeName = translateType(type.members().getFirst().type()).name();
      String name = requireNonNull(multirangeNames.get(rangeName));
      String definition =
          TypeDefinitions.defineType(type, type.unquotedName().schema(), name, List.of(rangeName));
      UserType merged =
          types.computeIfAbsent(
              name,
              _ ->
                  new UserType(
                      name,
                      definition,
                      new TreeMap<>(),
                      List.of(),
                      null,
                      false,
                      new LinkedHashSet<>()));
      merged.casts().addAll(type.casts());
      if (widerTypes.contains(rangeName)) {
        widerTypes.add(name);
      } else {
        merged.sourceNames().put(source, type.name());
      }
      return name;
    }

    /**
     * A cached schema of version 2 or 3 has a multirange as an opaque type without members. Returns
     * the logical name of another source's multirange with the name of such a {@code type}.
     */
    private Optional<String> mergeCachedMultirange(SourceSchema.Type type) {
      if (type.kind() != SourceSchema.TypeKind.OPAQUE || !type.members().isEmpty()) {
        return Optional.empty();
      }
      for (SourceTypes other : new TreeMap<>(sources).values()) {
        SourceSchema.Type imported = other.sourceTypes.get(type.name());
        if (imported != null
            && imported.kind() == SourceSchema.TypeKind.MULTIRANGE
            && Objects.equals(imported.extension(), type.extension())) {
          String name = other.mergeType(imported);
          if (other.widerTypes.contains(name)) {
            widerTypes.add(name);
          } else {
            requireNonNull(types.get(name)).sourceNames().put(source, type.name());
          }
          return Optional.of(name);
        }
      }
      return Optional.empty();
    }

    private Map<String, String> mapLabelsById(SourceSchema.Type type) {
      Map<String, String> labelsById = new TreeMap<>();
      for (int index = 0; index < type.labelIds().size(); index++) {
        labelsById.put(source + "." + type.labelIds().get(index), type.labels().get(index));
      }
      for (int index = 0; index < type.attributeIds().size(); index++) {
        labelsById.put(
            source + "." + type.attributeIds().get(index), type.members().get(index).name());
      }
      return labelsById;
    }

    private String mergeDefinedType(SourceSchema.Type type) {
      List<ValueType> memberTypes =
          type.members().stream().map(member -> translateType(member.type())).toList();
      List<String> labels =
          enumLabels.getOrDefault(type.name(), Set.of()).stream()
              .filter(other ->
                  type.kind() == SourceSchema.TypeKind.ENUM && isSubsequence(type.labels(), other))
              .max(Comparator.comparingInt(List::size))
              .orElse(List.of());
      List<String> members = new ArrayList<>(labels);
      for (int index = 0; index < memberTypes.size(); index++) {
        members.add(
            defineMember(type.kind(), type.members().get(index).name(), memberTypes.get(index)));
      }
      boolean isIdentical =
          labels.equals(type.labels())
              && memberTypes.stream()
                  .noneMatch(member -> widerTypes.contains(removeSuffix(member.name())));
      TableName location = relocateName(type.unquotedName());
      for (int number = reservedNames.contains(location) ? 2 : 1; ; number++) {
        String name = numberName(type.name(), type.unquotedName(), number);
        List<String> parts =
            type.kind() == SourceSchema.TypeKind.RANGE
                ? List.of(members.getFirst(), nameMultirange(type, name))
                : members;
        String definition = TypeDefinitions.defineType(type, location.schema(), name, parts);
        UserType merged =
            types.computeIfAbsent(
                name,
                _ ->
                    new UserType(
                        name,
                        definition,
                        new TreeMap<>(),
                        labels,
                        null,
                        type.hasOmittedConstraint(),
                        new LinkedHashSet<>(),
                        new LinkedHashMap<>(),
                        listMembers(type, memberTypes),
                        new TreeSet<>(),
                        type.isNotNull(),
                        new ArrayList<>(type.writeConstraints())));
        if (merged.definition().equals(definition)
            && merged.hasOmittedConstraint() == type.hasOmittedConstraint()
            && !logicalNames.containsValue(name)) {
          merged.casts().addAll(type.casts());
          merged.labelsById().putAll(mapLabelsById(type));
          if (isIdentical) {
            merged.sourceNames().put(source, type.name());
          } else {
            widerTypes.add(name);
          }
          if (type.kind() == SourceSchema.TypeKind.DOMAIN) {
            domainBases.put(name, memberTypes.getFirst().name());
            merged.defaults().add(Objects.requireNonNullElse(type.defaultSql(), "NULL"));
            List<String> expressions =
                type.writeConstraints().stream().map(UserType.Constraint::expression).toList();
            merged.writeConstraints().removeIf(each -> !expressions.contains(each.expression()));
          } else if (type.kind() == SourceSchema.TypeKind.RANGE) {
            multirangeNames.put(name, parts.getLast());
          }
          return name;
        }
      }
    }
  }

  private String nameMultirange(SourceSchema.Type range, String logicalName) {
    String reservedName = reservedMultiranges.get(range.name());
    return reservedName != null && logicalName.equals(range.name())
        ? reservedName
        : qualifyName(
            range.name(),
            range.unquotedName(),
            "multirange#%08x".formatted(logicalName.hashCode()));
  }

  private static List<UserType.Member> listMembers(
      SourceSchema.Type type, List<ValueType> memberTypes) {
    return switch (type.kind()) {
      case DOMAIN -> List.of(new UserType.Member("", memberTypes.getFirst()));
      case COMPOSITE ->
          IntStream.range(0, memberTypes.size())
              .mapToObj(index ->
                  new UserType.Member(type.members().get(index).name(), memberTypes.get(index)))
              .toList();
      default -> List.of();
    };
  }

  private static String defineMember(SourceSchema.TypeKind kind, String name, ValueType type) {
    String prefix =
        kind == SourceSchema.TypeKind.COMPOSITE ? SqlText.quoteIdentifier(name) + " " : "";
    String keyword = kind == SourceSchema.TypeKind.RANGE ? ", COLLATION = " : " COLLATE ";
    return prefix + type.name() + (type.collation() == null ? "" : keyword + type.collation());
  }

  private String mergeCollation(SourceSchema.Collation collation) {
    for (int number = 1; ; number++) {
      String name = numberName(collation.name(), collation.unquotedName(), number);
      String definition = TypeDefinitions.defineCollation(collation, name);
      if (collationDefinitions.computeIfAbsent(name, _ -> definition).equals(definition)) {
        return name;
      }
    }
  }

  /** In the logical schema, only built-in objects are in {@code pg_catalog}. */
  private static TableName relocateName(TableName name) {
    return name.schema().equals("pg_catalog") ? new TableName(PUBLIC_SCHEMA, name.name()) : name;
  }

  /** Returns the name as {@code format_type} prints it, which quotes only where necessary. */
  private static String numberName(String quotedName, TableName name, int number) {
    boolean isRelocated = !relocateName(name).equals(name);
    if (number == 1) {
      return isRelocated
          ? PUBLIC_SCHEMA + "." + quotedName.replaceFirst("^pg_catalog\\.", "")
          : quotedName;
    }
    int prefixLength =
        Math.min(name.name().codePointCount(0, name.name().length()), MAX_NAME_PREFIX_LENGTH);
    String prefix = name.name().substring(0, name.name().offsetByCodePoints(0, prefixLength));
    return qualifyName(quotedName, name, prefix + "#" + number);
  }

  /** Returns {@code localName}, which needs quotes, in the logical schema of {@code name}. */
  private static String qualifyName(String quotedName, TableName name, String localName) {
    String schema =
        relocateName(name).equals(name) && quotedName.startsWith("\"")
            ? SqlText.quoteIdentifier(name.schema())
            : relocateName(name).schema();
    return schema + "." + SqlText.quoteIdentifier(localName);
  }

  /** Returns {@code []} for an array type. */
  static String getSuffix(String name) {
    return name.endsWith("[]") ? "[]" : "";
  }

  static String removeSuffix(String name) {
    return name.substring(0, name.length() - getSuffix(name).length());
  }

  /** Returns whether {@code type} is an enum that may be an input of one of {@code enums}. */
  static boolean mayBeMergedInto(SourceSchema.Type type, Set<UserType> enums) {
    return type.kind() == SourceSchema.TypeKind.ENUM
        && enums.stream()
            .anyMatch(merged ->
                merged.sourceNames().containsValue(type.name())
                    && isSubsequence(type.labels(), merged.labels()));
  }
}
