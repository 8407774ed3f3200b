package io.crosswind.server.source;

import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.ForeignKey;
import io.crosswind.planner.schema.ServerEnvironment;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.UserType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The readable tables of one source database, with type and collation names as they are there.
 *
 * @param types the user-defined types that {@code tables} and {@code functions} use, directly or
 *     not
 * @param collations the user-defined collations that {@code tables} and {@code types} may use
 * @param hasStandardMoney whether {@code money} has the scale and the text that it has on a node
 * @param childTables the tables whose rows are also those of a readable parent table
 * @param lockedViews the views whose clock definition could not be read because of a lock
 */
public record SourceSchema(
    int majorVersion,
    String encoding,
    DatabaseLocale locale,
    List<SourceTable> tables,
    List<Type> types,
    List<Collation> collations,
    ServerEnvironment environment,
    boolean hasStandardMoney,
    List<TableName> childTables,
    List<TableName> lockedViews,
    List<TableOid> tableOids,
    List<ForeignKey> foreignKeys,
    List<ExtensionFunction> functions,
    NameHistory nameHistory) {

  /**
   * A table's OID, which stays when it moves to another schema.
   *
   * @param originOids the table, its ancestors, and what the views and materialized views among
   *     them read; empty if it may have the rows of any table
   * @param columnNumbers for each column, a number that a rename keeps; empty if unknown
   * @param formerNames the names that earlier imports saw
   * @param columnRenames the same for its columns
   * @param lastColumnNumber the highest column number, also of a dropped column; 0 if unknown
   * @param formerColumns the columns that have been renamed or dropped since an earlier import
   */
  public record TableOid(
      TableName name,
      long oid,
      List<Long> originOids,
      List<Integer> columnNumbers,
      List<TableName> formerNames,
      List<ColumnRename> columnRenames,
      int lastColumnNumber,
      List<FormerColumn> formerColumns) {
    /** A stored record may lack the lists, and a new import lacks those of its history. */
    public TableOid {
      formerColumns = Objects.requireNonNullElse(formerColumns, List.of());
      originOids = Objects.requireNonNullElse(originOids, List.of());
      columnNumbers = Objects.requireNonNullElse(columnNumbers, List.of());
      formerNames = Objects.requireNonNullElse(formerNames, List.of());
      columnRenames = Objects.requireNonNullElse(columnRenames, List.of());
    }

    /** Creates the record of a table that shares no rows. */
    public static TableOid ofPlainTable(TableName name, long oid) {
      return new TableOid(name, oid, List.of(oid), List.of(), List.of(), List.of(), 0, List.of());
    }

    public TableOid withRenames(List<TableName> names, List<ColumnRename> renames) {
      return new TableOid(
          name, oid, originOids, columnNumbers, names, renames, lastColumnNumber, formerColumns);
    }

    /** Returns the record for another server, on which the column numbers are unknown. */
    public TableOid withOid(long newOid) {
      return new TableOid(
          name,
          newOid,
          originOids,
          List.of(),
          formerNames,
          columnRenames,
          lastColumnNumber,
          formerColumns);
    }

    public TableOid withFormerColumns(List<FormerColumn> columns) {
      return new TableOid(
          name,
          oid,
          originOids,
          columnNumbers,
          formerNames,
          columnRenames,
          lastColumnNumber,
          columns);
    }
  }

  public record ColumnRename(String formerName, String name) {}

  /** The column {@code number} of the table {@code tableOid} once had {@code name}. */
  public record FormerColumn(String name, long tableOid, int number) {}

  /**
   * What earlier imports saw, and {@link TableOid} cannot record.
   *
   * @param absentTables the tables that were dropped or became unreadable, oldest first
   * @param systemId the system identifier of the server whose OIDs the last import saw; empty if it
   *     is unknown
   */
  public record NameHistory(
      List<AbsentTable> absentTables,
      List<PossibleTableRename> tableRenames,
      List<PossibleColumnRename> columnRenames,
      String systemId) {
    public static final NameHistory EMPTY = new NameHistory(List.of(), List.of(), List.of());

    /** A stored history may lack {@code systemId}. */
    public NameHistory {
      systemId = Objects.requireNonNullElse(systemId, "");
    }

    /** Creates the history of an unknown server. */
    public NameHistory(
        List<AbsentTable> absentTables,
        List<PossibleTableRename> tableRenames,
        List<PossibleColumnRename> columnRenames) {
      this(absentTables, tableRenames, columnRenames, "");
    }

    public NameHistory withAbsentTables(List<AbsentTable> tables) {
      return new NameHistory(tables, tableRenames, columnRenames, systemId);
    }

    public NameHistory withSystemId(String newSystemId) {
      return new NameHistory(absentTables, tableRenames, columnRenames, newSystemId);
    }

    /** Returns false if either server is unknown. */
    public boolean isOfOtherServer(NameHistory other) {
      return !systemId.isEmpty() && !other.systemId.isEmpty() && !systemId.equals(other.systemId);
    }
  }

  public record AbsentTable(TableOid id, List<Column> columns) {}

  public record PossibleTableRename(TableName formerName, TableName name) {}

  public record PossibleColumnRename(TableName table, ColumnRename rename) {}

  /** A stored schema may lack the last five components. */
  public SourceSchema {
    nameHistory = Objects.requireNonNullElse(nameHistory, NameHistory.EMPTY);
    lockedViews = Objects.requireNonNullElse(lockedViews, List.of());
    tableOids = Objects.requireNonNullElse(tableOids, List.of());
    foreignKeys = Objects.requireNonNullElse(foreignKeys, List.of());
    functions = Objects.requireNonNullElse(functions, List.of());
  }

  /** Creates a schema without functions. */
  public SourceSchema(
      int majorVersion,
      String encoding,
      DatabaseLocale locale,
      List<SourceTable> tables,
      List<Type> types,
      List<Collation> collations,
      ServerEnvironment environment,
      boolean hasStandardMoney,
      List<TableName> childTables,
      List<TableName> lockedViews,
      List<TableOid> tableOids,
      List<ForeignKey> foreignKeys) {
    this(
        majorVersion,
        encoding,
        locale,
        tables,
        types,
        collations,
        environment,
        hasStandardMoney,
        childTables,
        lockedViews,
        tableOids,
        foreignKeys,
        List.of(),
        NameHistory.EMPTY);
  }

  /** An {@code OPAQUE} type is a base type, or a range with its own functions. */
  public enum TypeKind {
    ENUM,
    DOMAIN,
    COMPOSITE,
    RANGE,
    OPAQUE,
    MULTIRANGE
  }

  /**
   * A user-defined type.
   *
   * @param name quoted, and qualified unless it is in {@code pg_catalog}
   * @param labels the values of an enum, in order
   * @param members the attributes of a composite, the base type of a domain, a range's subtype or a
   *     multirange's range
   * @param constraints the CONSTRAINT clauses of a domain that every stored value and NULL satisfy
   *     on any server
   * @param hasOmittedConstraint whether a domain has any other constraint
   * @param extension the extension that the type belongs to
   * @param hasJsonCast whether {@code to_json} calls a cast instead of quoting the value's text
   * @param localeConstraints those of {@code constraints} that depend on the encoding or locale
   * @param casts see {@link UserType#casts}
   * @param labelIds for each of {@code labels}, an ID that RENAME VALUE does not change
   * @param defaultSql see {@link UserType#defaults}; null if it has no default
   * @param isNotNull whether it is a domain with NOT NULL
   * @param writeConstraints see {@link UserType#writeConstraints}
   * @param attributeIds for each attribute of a composite, its relation's OID, a dot and its number
   * @param delimiter what separates the elements of an array of the type
   */
  public record Type(
      String name,
      TableName unquotedName,
      TypeKind kind,
      List<String> labels,
      List<Column> members,
      List<String> constraints,
      boolean hasOmittedConstraint,
      @Nullable String extension,
      boolean hasJsonCast,
      List<String> localeConstraints,
      List<UserType.Cast> casts,
      List<String> labelIds,
      @Nullable String defaultSql,
      boolean isNotNull,
      List<UserType.Constraint> writeConstraints,
      List<String> attributeIds,
      String delimiter) {
    private static final Pattern CONSTRAINT_CLAUSE =
        Pattern.compile("(?s)^CONSTRAINT ((?:\"[^\"]*+\")++|\\S+) CHECK \\((.*)\\)$");

    /** A stored type may lack the last eight components. */
    public Type {
      delimiter = Objects.requireNonNullElse(delimiter, ",");
      attributeIds = Objects.requireNonNullElse(attributeIds, List.of());
      localeConstraints = Objects.requireNonNullElse(localeConstraints, List.of());
      casts = Objects.requireNonNullElse(casts, List.of());
      labelIds = Objects.requireNonNullElse(labelIds, List.of());
      writeConstraints = Objects.requireNonNullElse(writeConstraints, List.of());
    }

    private Type omitLocaleConstraints() {
      return localeConstraints.isEmpty() && writeConstraints.isEmpty()
          ? this
          : new Type(
              name,
              unquotedName,
              kind,
              labels,
              members,
              constraints.stream().filter(clause -> !localeConstraints.contains(clause)).toList(),
              true,
              extension,
              hasJsonCast,
              List.of(),
              casts,
              labelIds,
              defaultSql,
              isNotNull,
              Stream.concat(
                      writeConstraints.stream(),
                      localeConstraints.stream().map(Type::parseLocaleConstraint))
                  .toList(),
              attributeIds,
              delimiter);
    }

    private static UserType.Constraint parseLocaleConstraint(String clause) {
      MatchResult match = CONSTRAINT_CLAUSE.matcher(clause).results().findFirst().orElseThrow();
      String name = match.group(1).replaceAll("^\"|\"$", "").replace("\"\"", "\"");
      return new UserType.Constraint(name, match.group(2), true);
    }
  }

  /**
   * A user-defined collation.
   *
   * @param name quoted and qualified
   */
  public record Collation(
      String name, TableName unquotedName, DatabaseLocale locale, boolean isDeterministic) {}

  public SourceSchema withTables(List<SourceTable> newTables) {
    return new SourceSchema(
        majorVersion,
        encoding,
        locale,
        newTables,
        types,
        collations,
        environment,
        hasStandardMoney,
        childTables,
        lockedViews,
        tableOids,
        foreignKeys,
        functions,
        nameHistory);
  }

  public SourceSchema withTableOids(List<TableOid> newTableOids) {
    return withHistory(newTableOids, nameHistory);
  }

  public SourceSchema withHistory(List<TableOid> newTableOids, NameHistory newNameHistory) {
    return new SourceSchema(
        majorVersion,
        encoding,
        locale,
        tables,
        types,
        collations,
        environment,
        hasStandardMoney,
        childTables,
        lockedViews,
        newTableOids,
        foreignKeys,
        functions,
        newNameHistory);
  }

  /** Takes the definition of each locked view from {@code previous}, if the view is unchanged. */
  public SourceSchema restoreLockedViews(SourceSchema previous) {
    List<TableName> missingViews = new ArrayList<>();
    List<SourceTable> restored = new ArrayList<>();
    for (SourceTable table : tables) {
      Optional<SourceTable> complete =
          !lockedViews.contains(table.name())
              ? Optional.of(table)
              : previous
                  .findTable(table.name())
                  .filter(known ->
                      known.definitionHash() == table.definitionHash()
                          && !previous.lockedViews.contains(table.name()));
      restored.add(complete.orElse(table));
      if (complete.isEmpty()) {
        missingViews.add(table.name());
      }
    }
    return new SourceSchema(
        majorVersion,
        encoding,
        locale,
        restored,
        types,
        collations,
        environment,
        hasStandardMoney,
        childTables,
        missingViews,
        tableOids,
        foreignKeys,
        functions,
        nameHistory);
  }

  /**
   * Returns the schema without the domain constraints that mean something else under another
   * locale.
   */
  public SourceSchema omitLocaleConstraints() {
    return new SourceSchema(
        majorVersion,
        encoding,
        locale,
        tables,
        types.stream().map(Type::omitLocaleConstraints).toList(),
        collations,
        environment,
        hasStandardMoney,
        childTables,
        lockedViews,
        tableOids,
        foreignKeys,
        functions,
        nameHistory);
  }

  public Optional<SourceTable> findTable(TableName name) {
    return tables.stream().filter(table -> table.name().equals(name)).findFirst();
  }
}
