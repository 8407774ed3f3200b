package io.crosswind.server.source.postgresql;

/** What a statement on a table has been seen to read, in ascending order of precaution. */
enum TableAccess {
  /** Only the table and its partitions. */
  DIRECT,

  /** Possibly other tables, through the functions of a view or of a row security policy. */
  INDIRECT,

  /** A foreign table, whose remote snapshot belongs to the transaction. */
  FOREIGN
}
