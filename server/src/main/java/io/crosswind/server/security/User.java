package io.crosswind.server.security;

import io.crosswind.planner.schema.TableName;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * What a user may do.
 *
 * @param isAdmin whether the user reads every table, and sees and cancels every user's queries
 * @param groups the groups whose grants the user has too
 */
public record User(String name, boolean isAdmin, List<Grant> grants, List<String> groups) {
  /** PostgreSQL's limit on an identifier, in bytes. */
  private static final int MAX_NAME_LENGTH = 63;

  public User {
    int length = name.getBytes(StandardCharsets.UTF_8).length;
    if (length == 0 || length > MAX_NAME_LENGTH || !name.matches("[^:\\p{Cntrl}]*")) {
      throw new IllegalArgumentException(
          "a user name must have 1 to %d bytes, and no colon or control character"
              .formatted(MAX_NAME_LENGTH));
    }
  }

  public User(String name, boolean isAdmin, List<Grant> grants) {
    this(name, isAdmin, grants, List.of());
  }

  /**
   * Returns whether a grant names {@code view} itself. A wildcard does not: it never reveals rows
   * of other tables.
   */
  public boolean hasGrantOnView(TableName view) {
    return grants.contains(new Grant(view.schema(), view.name()));
  }

  public boolean canReadAllTables() {
    return isAdmin || grants.contains(Grant.ALL_TABLES);
  }

  public boolean canReadTable(TableName table) {
    return isAdmin || grants.stream().anyMatch(grant -> grant.coversTable(table));
  }

  public boolean canSeeQueriesOf(String userName) {
    return isAdmin || name.equals(userName);
  }
}
