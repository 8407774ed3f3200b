package io.crosswind.planner.schema;

/**
 * A source table with the definition that a plan assumes.
 *
 * @param definitionHash the source's hash of the table's kind, columns, types, keys, constraints
 *     and views; 0, which matches no table, if it is unknown
 */
public record TableVersion(TableName name, long definitionHash, TableTraits traits) {
  /** The schema of a partition whose source has not described it yet. No source has it. */
  public static final String PLACEHOLDER_SCHEMA = "pg_not_imported";

  /** Returns whether the last import of the table's source did not find it. */
  public boolean expectsMissingTable() {
    return definitionHash == 0 && !name.schema().equals(PLACEHOLDER_SCHEMA);
  }

  /** Creates the version of a stored table. */
  public TableVersion(TableName name, long definitionHash) {
    this(name, definitionHash, TableTraits.STORED);
  }
}
