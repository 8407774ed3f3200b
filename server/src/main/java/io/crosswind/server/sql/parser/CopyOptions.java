package io.crosswind.server.sql.parser;

import java.util.Set;

/**
 * The options of COPY TO, with PostgreSQL's defaults applied.
 *
 * @param forceQuoteColumns the columns whose values are always quoted; {@code *} stands for all
 */
public record CopyOptions(
    Format format,
    boolean hasHeader,
    byte delimiter,
    String nullText,
    byte quote,
    byte escape,
    Set<String> forceQuoteColumns) {

  /** The layout of the rows. */
  public enum Format {
    TEXT,
    CSV,
    BINARY
  }
}
