package io.crosswind.planner.schema;

/** Quotes names and values, so that they stay text in SQL. */
public final class SqlText {
  private SqlText() {}

  /** Always quotes, because the reserved words differ between server versions. */
  public static String quoteIdentifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  public static String quoteTableName(TableName name) {
    return quoteIdentifier(name.schema()) + "." + quoteIdentifier(name.name());
  }

  /** Returns a literal that does not depend on {@code standard_conforming_strings}. */
  public static String quoteLiteral(String text) {
    String quoted = "'" + text.replace("'", "''") + "'";
    return text.indexOf('\\') < 0 ? quoted : "E" + quoted.replace("\\", "\\\\");
  }
}
