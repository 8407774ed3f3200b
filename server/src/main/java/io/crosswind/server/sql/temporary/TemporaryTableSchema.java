package io.crosswind.server.sql.temporary;

import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.dependency.Dependencies;
import io.crosswind.server.local.process.LocalSettings;
import io.crosswind.server.local.process.PipelineExecutor;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.query.QueryContext;
import io.crosswind.server.sql.parser.WriteParser;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A temporary table's definition as PostgreSQL's catalog describes it. Unlike the client's DDL, its
 * statements mean the same at any time and under any settings, given {@link
 * LocalSettings#DEFINITION_SEARCH_PATH}.
 *
 * @param columnTypes with the schema of each imported type, and without modifiers
 * @param creationStatements create the empty table
 * @param constraintStatements run after the rows are loaded, which may violate a NOT VALID
 *     constraint
 * @param sequences the quoted names of its sequences
 * @param hasUniqueKey whether a new row must be checked against the others
 */
public record TemporaryTableSchema(
    QueryContext.TableDefinition definition,
    List<ValueType> columnTypes,
    List<String> creationStatements,
    List<String> constraintStatements,
    List<String> generatedColumns,
    List<String> sequences,
    List<String> indexNames,
    boolean hasUniqueKey) {
  private static final String COLUMNS_SQL =
      """
      SELECT attname, format_type(atttypid, atttypmod)
          || CASE WHEN attcollation <> typcollation THEN ' COLLATE ' || attcollation::regcollation ELSE '' END,
        concat(
          CASE WHEN attgenerated = 's' THEN ' GENERATED ALWAYS AS (' || pg_get_expr(adbin, adrelid) || ') STORED'
            WHEN attgenerated = 'v' THEN ' GENERATED ALWAYS AS (' || pg_get_expr(adbin, adrelid) || ') VIRTUAL'
            WHEN attidentity <> '' THEN (
              SELECT format(' GENERATED %s AS IDENTITY (SEQUENCE NAME pg_temp.%I INCREMENT %s MINVALUE %s MAXVALUE %s START %s %s CYCLE)',
                CASE attidentity WHEN 'a' THEN 'ALWAYS' ELSE 'BY DEFAULT' END, relname,
                seqincrement, seqmin, seqmax, seqstart, CASE WHEN NOT seqcycle THEN 'NO' END)
              FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid
              WHERE seqrelid = pg_get_serial_sequence($1, attname)::regclass)
            ELSE ' DEFAULT (' || pg_get_expr(adbin, adrelid) || ')' END,
          CASE WHEN attnotnull AND not_null.convalidated IS NOT FALSE
            THEN concat(' CONSTRAINT ' || quote_ident(not_null.conname), ' NOT NULL') END),
        attgenerated <> '',
        EXISTS (SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype = 'p' AND NOT condeferrable AND attnum = ANY (conkey)),
        EXISTS (SELECT FROM pg_index WHERE indrelid = attrelid AND (indisunique OR indisexclusion)),
        concat(CASE WHEN typnamespace = 'public'::regnamespace AND pg_type_is_visible(atttypid) THEN 'public.' END, format_type(atttypid, NULL))
      FROM pg_attribute JOIN pg_type t ON t.oid = atttypid LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
        LEFT JOIN pg_constraint not_null ON not_null.conrelid = attrelid AND not_null.contype = 'n' AND not_null.conkey = ARRAY[attnum]
      WHERE attrelid = to_regclass($1) AND attnum > 0 AND NOT attisdropped ORDER BY attnum\
      """;

  /** The second column is the column of a serial type that owns the sequence. */
  private static final String SEQUENCES_SQL =
      """
      SELECT format('pg_temp.%I', relname), CASE WHEN deptype = 'a' THEN quote_ident(attname) END
      FROM pg_depend JOIN pg_class c ON classid = 'pg_class'::regclass AND c.oid = objid AND relkind = 'S'
        JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
      WHERE refclassid = 'pg_class'::regclass AND refobjid = to_regclass($1) ORDER BY attnum\
      """;

  private static final String CONSTRAINTS_SQL =
      """
      SELECT format('ALTER TABLE %s ADD CONSTRAINT %I %s', $1::text, conname, pg_get_constraintdef(oid)), oid
        FROM pg_constraint WHERE conrelid = to_regclass($1) AND NOT (contype = 'n' AND convalidated)
      UNION ALL SELECT pg_get_indexdef(indexrelid), indexrelid FROM pg_index WHERE indrelid = to_regclass($1)
        AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = indrelid AND conindid = indexrelid AND contype <> 'f')
      UNION ALL SELECT format('ALTER TABLE %s INHERIT %s', $1, inhparent::regclass), inhparent
        FROM pg_inherits WHERE inhrelid = to_regclass($1)
      ORDER BY 2\
      """;

  private static final String INDEXES_SQL =
      "SELECT relname FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = to_regclass($1)";

  static TemporaryTableSchema createUndefined(String name) {
    return new TemporaryTableSchema(
        new QueryContext.TableDefinition(
            name, List.of(), List.of(), List.of(), Map.of(), Map.of(), List.of()),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        false);
  }

  /** Reads the table {@code name} through {@code pipeline}, which must print portable values. */
  static TemporaryTableSchema readSchema(String name, PipelineExecutor pipeline, Catalog catalog) {
    String table = TemporaryTable.formatSqlName(name);
    List<CommandResult> results =
        pipeline.executePipeline(
            Stream.of(COLUMNS_SQL, SEQUENCES_SQL, CONSTRAINTS_SQL, INDEXES_SQL)
                .map(sql -> Command.of(sql, table))
                .toList());
    List<CommandResult.Row> columns = results.get(0).getRows();
    if (columns.isEmpty()) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED, "a temporary table must have a column");
    }
    List<String> creationStatements = new ArrayList<>();
    creationStatements.add(
        columns.stream()
            .map(column ->
                SqlText.quoteIdentifier(column.getString(0))
                    + " "
                    + column.getString(1)
                    + WriteParser.restoreStatementTimestamp(column.getString(2)))
            .collect(Collectors.joining(", ", "CREATE TABLE " + table + " (", ")")));
    List<CommandResult.Row> sequences = results.get(1).getRows();
    for (CommandResult.Row sequence : sequences) {
      if (sequence.getNullableString(1) != null) {
        creationStatements.addFirst("CREATE SEQUENCE " + sequence.getString(0));
        creationStatements.add(
            "ALTER SEQUENCE %s OWNED BY %s.%s"
                .formatted(sequence.getString(0), table, sequence.getString(1)));
      }
    }
    Dependencies dependencies = Dependencies.readTable(pipeline::executePipeline, table, catalog);
    return new TemporaryTableSchema(
        new QueryContext.TableDefinition(
            name,
            listValues(columns, 0),
            listValues(columns, 1),
            listFlaggedColumns(columns, 4),
            dependencies.enumLabels(),
            dependencies.attributeNames(),
            dependencies.typeBindings()),
        listValues(columns, 6).stream().map(ValueType::of).toList(),
        creationStatements,
        listValues(results.get(2).getRows(), 0).stream()
            .map(WriteParser::restoreStatementTimestamp)
            .toList(),
        listFlaggedColumns(columns, 3),
        listValues(sequences, 0),
        listValues(results.get(3).getRows(), 0),
        columns.getFirst().getBoolean(5));
  }

  /** Returns this schema with the labels that its enums have gained, which new rows may contain. */
  TemporaryTableSchema addEnumLabels(Catalog catalog) {
    if (columnTypes.stream().noneMatch(Types::isUserDefined)) {
      return this;
    }
    return new TemporaryTableSchema(
        new QueryContext.TableDefinition(
            definition.name(),
            definition.columns(),
            definition.types(),
            definition.primaryKey(),
            Dependencies.of(definition).addNewLabels(catalog),
            definition.attributeNames(),
            definition.typeBindings()),
        columnTypes,
        creationStatements,
        constraintStatements,
        generatedColumns,
        sequences,
        indexNames,
        hasUniqueKey);
  }

  /** Returns the statements that create the empty table with its constraints. */
  List<String> listStatements() {
    return Stream.concat(creationStatements.stream(), constraintStatements.stream()).toList();
  }

  private static List<String> listValues(List<CommandResult.Row> rows, int columnIndex) {
    return rows.stream().map(row -> row.getString(columnIndex)).toList();
  }

  private static List<String> listFlaggedColumns(List<CommandResult.Row> columns, int flagIndex) {
    return listValues(columns.stream().filter(column -> column.getBoolean(flagIndex)).toList(), 0);
  }
}
