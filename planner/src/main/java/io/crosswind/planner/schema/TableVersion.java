package io.crosswind.planner.schema;

/**
 * A source table with the definition that a plan assumes.
 *
 * @param definitionHash the source's hash of the table's kind, columns, types, keys, constraints
 *     and views; 0, which matches no table, if it is unknown
 */
public record TableVersion(TableName name, long definitionHash, TableTraits traits) {
  /** Creates the version of a stored table. */
  public TableVersion(TableName name, long definitionHash) {
    this(name, definitionHash, TableTraits.STORED);
  }
}
