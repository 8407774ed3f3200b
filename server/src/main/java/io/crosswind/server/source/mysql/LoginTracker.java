package io.crosswind.server.source.mysql;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.source.LoginSettings;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Remembers a rejected password, whose repetition could lock the account. Thread-safe. */
final class LoginTracker {
  private final MySqlConnector connector;
  private volatile @Nullable String rejectedPassword;
  private volatile boolean hasLastLoginFailed;

  LoginTracker(MySqlConnector connector) {
    this.connector = connector;
  }

  MySqlConnection openConnection() {
    String password = null;
    try {
      password = readPassword();
      MySqlConnection connection = connector.openConnection();
      hasLastLoginFailed = false;
      rejectedPassword = null;
      return connection;
    } catch (QueryException failure) {
      hasLastLoginFailed = true;
      if (failure.getError().sqlState().equals(SqlState.INVALID_PASSWORD)) {
        rejectedPassword = password;
      }
      throw failure;
    }
  }

  boolean hasLastLoginFailed() {
    return hasLastLoginFailed;
  }

  /** Returns whether the server has rejected the current password, and accepted no login since. */
  boolean isPasswordRejected() {
    String rejected = rejectedPassword;
    try {
      return rejected != null && rejected.equals(readPassword());
    } catch (QueryException _) {
      // The file is being replaced.
      return true;
    }
  }

  private String readPassword() {
    return Objects.requireNonNullElse(
        LoginSettings.readPassword(connector.server(), connector.environment()), "");
  }
}
