package io.crosswind.planner.schema;

import java.util.Set;

/**
 * The properties of a database that decide which expressions mean the same there.
 *
 * @param hasLogicalLocale whether its encoding, its default collation and that collation's version
 *     are those of the logical schema
 * @param identity as of the configuration that the catalog was built from
 */
public record SourceProfile(
    String name,
    int majorVersion,
    boolean hasLogicalLocale,
    String encoding,
    ServerEnvironment environment,
    Identity identity) {

  /**
   * What a source's name means in one configuration file.
   *
   * @param address the primary's host, port and database
   * @param tablesHash a hash of the file's {@code tables}
   */
  public record Identity(String address, String role, int tablesHash) {}

  /** Creates the profile of a database that is not a configured source. */
  public SourceProfile(
      String name,
      int majorVersion,
      boolean hasLogicalLocale,
      String encoding,
      ServerEnvironment environment) {
    this(name, majorVersion, hasLogicalLocale, encoding, environment, new Identity("", "", 0));
  }

  /** Creates a profile whose environment has not been read from a server. */
  public SourceProfile(String name, int majorVersion, boolean hasLogicalLocale, String encoding) {
    this(name, majorVersion, hasLogicalLocale, encoding, ServerEnvironment.UNKNOWN);
  }

  /** Returns whether two different texts in its encoding can convert to the same text in UTF-8. */
  public boolean hasAmbiguousEncoding() {
    return Set.of("EUC_JP", "EUC_JIS_2004", "EUC_TW").contains(encoding);
  }

  public boolean isImported() {
    return majorVersion > 0;
  }
}
