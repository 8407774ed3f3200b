package io.crosswind.server.security;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The current users. Every lookup checks whether the users file has changed. Without a users file,
 * every name is an administrator and needs no password.
 */
final class UserDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(UserDirectory.class);

  private static final Duration RELOAD_RETRY_INTERVAL = Duration.ofSeconds(1);

  private final @Nullable Path file;
  private final Supplier<Set<String>> sourceNames;
  private String loadError = "";
  private long nextRetryNanos;
  private Map<String, Account> accounts = Map.of();
  private Set<Grant> allGrants = Set.of();
  private String fileVersion = "";

  /** Throws ConfigException if {@code file} is not a valid users file. */
  UserDirectory(@Nullable Path file, Supplier<Set<String>> sourceNames) {
    this.sourceNames = sourceNames;
    this.file = file;
    if (file != null) {
      if (Files.notExists(file)) {
        throw new ConfigException(
            file + ": no such file; create the first user with crosswind add-user");
      }
      fileVersion = readFileVersion(file);
      loadAccounts(file);
    }
  }

  boolean requiresPassword() {
    return file != null;
  }

  /** Returns the user's current rights, or throws SQLSTATE 28000 if the user has been removed. */
  User getUser(String name) {
    try {
      return file == null
          ? new User(name, true, List.of())
          : findAccount(name)
              .orElseThrow(
                  () -> new IllegalArgumentException("user \"%s\" does not exist".formatted(name)))
              .user();
    } catch (IllegalArgumentException failure) {
      throw new QueryException(
          QueryError.of(
              SqlState.INVALID_AUTHORIZATION_SPECIFICATION, String.valueOf(failure.getMessage())),
          failure);
    }
  }

  /** Returns the user's verifier, or a mock if there is no such user. */
  ScramVerifier getVerifier(String name) {
    return findAccount(name).map(Account::verifier).orElseGet(() -> ScramVerifier.createMock(name));
  }

  synchronized Optional<Account> findAccount(String name) {
    if (file != null) {
      reloadIfChanged(file);
    }
    return Optional.ofNullable(accounts.get(name));
  }

  /** Returns the grants that any user has. The same object is returned until the file changes. */
  synchronized Set<Grant> listAllGrants() {
    if (file != null) {
      reloadIfChanged(file);
    }
    return allGrants;
  }

  private void loadAccounts(Path usersFile) {
    accounts = UsersFile.readAccounts(usersFile).resolveGrants(sourceNames.get());
    allGrants =
        accounts.values().stream()
            .flatMap(account -> account.user().grants().stream())
            .collect(Collectors.toUnmodifiableSet());
  }

  private void reloadIfChanged(Path usersFile) {
    String currentVersion = readFileVersion(usersFile);
    // A change of the owner or mode makes a file readable without changing its version.
    if (currentVersion.equals(fileVersion)
        && (loadError.isEmpty() || System.nanoTime() - nextRetryNanos < 0)) {
      return;
    }
    fileVersion = currentVersion;
    try {
      loadAccounts(usersFile);
      loadError = "";
      LOGGER.info("Loaded {} users from {}", accounts.size(), usersFile);
    } catch (ConfigException failure) {
      nextRetryNanos = System.nanoTime() + RELOAD_RETRY_INTERVAL.toNanos();
      if (!loadError.equals(failure.getMessage())) {
        loadError = String.valueOf(failure.getMessage());
        LOGGER.error("Keeping the previous users: {}", loadError);
      }
    }
  }

  /** Includes the names of the sources, on which the meaning of a grant depends. */
  private String readFileVersion(Path usersFile) {
    try {
      BasicFileAttributes attributes = Files.readAttributes(usersFile, BasicFileAttributes.class);
      return attributes.fileKey()
          + " "
          + attributes.lastModifiedTime()
          + " "
          + attributes.size()
          + " "
          + sourceNames.get().hashCode();
    } catch (IOException failure) {
      return failure.toString();
    }
  }
}
