package io.crosswind.server.security;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.config.ConfigException;
import io.crosswind.server.config.YamlValue;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  private final UsersHistory history;
  private String validText = "";
  private String validDigest = "";
  private long loadCount;

  /** The accounts of {@link #validText}, less what a later invalid file revokes. */
  private Map<String, Account> fileAccounts = Map.of();

  private Map<String, Account> validAccounts = Map.of();

  /** The accounts of each node that has replaced {@link #validText} with another file. */
  private final Map<String, List<AccountLimit>> peerLimits = new HashMap<>();

  /** {@link #fileAccounts} within {@link #peerLimits}. */
  private Map<String, Account> accounts = Map.of();

  private Set<Grant> allGrants = Set.of();
  private String fileVersion = "";

  /** Throws ConfigException if {@code file} is not a valid users file. */
  UserDirectory(@Nullable Path file, Supplier<Set<String>> sourceNames) {
    this(file, sourceNames, new UsersHistory(null));
  }

  UserDirectory(@Nullable Path file, Supplier<Set<String>> sourceNames, UsersHistory history) {
    this.history = history;
    this.sourceNames = sourceNames;
    this.file = file;
    if (file != null) {
      if (Files.notExists(file)) {
        throw new ConfigException(
            file + ": no such file; create the first user with crosswind add-user");
      }
      fileVersion = readFileVersion(file);
      loadAccounts(file, YamlValue.readText(file));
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
    return findAccount(name)
        .map(Account::verifier)
        .orElseGet(() ->
            ScramVerifier.createMock(
                name, history.getSaltKey().secret().getBytes(StandardCharsets.UTF_8)));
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

  synchronized UsersComparison.Request describeFile() {
    reloadIfChanged(Objects.requireNonNull(file));
    return new UsersComparison.Request(loadCount, validDigest, history.getSaltKey());
  }

  synchronized UsersComparison.Response compareFile(UsersComparison.Request request) {
    history.mergeSaltKey(request.saltKey());
    boolean isOutdated =
        !request.fileDigest().equals(describeFile().fileDigest())
            && (history.containsDigest(request.fileDigest())
                || UsersFile.replacesDigest(validText, request.fileDigest()));
    return new UsersComparison.Response(
        isOutdated,
        isOutdated
            ? validAccounts.values().stream().map(AccountLimit::fromAccount).toList()
            : List.of());
  }

  synchronized void applyComparison(
      String node, UsersComparison.Request request, UsersComparison.Response response) {
    if (request.loadCount() != describeFile().loadCount()) {
      return;
    }
    if (response.isOutdated()) {
      LOGGER.warn(
          "node {} has replaced this version of {}; applying what its version revokes", node, file);
      peerLimits.put(node, response.limits());
    } else {
      peerLimits.remove(node);
    }
    applyPeerLimits();
  }

  /**
   * Discards the limits of nodes that are not in {@code nodes}, as they can never withdraw them.
   */
  synchronized void retainPeerLimits(List<String> nodes) {
    if (peerLimits.keySet().retainAll(nodes)) {
      applyPeerLimits();
    }
  }

  private void loadAccounts(Path usersFile, String text) {
    validAccounts =
        UsersFile.parseAccounts(YamlValue.parseText(usersFile, text))
            .resolveGrants(sourceNames.get());
    fileAccounts = validAccounts;
    if (!text.equals(validText)) {
      validText = text;
      validDigest = AccountLimit.computeDigest(text);
      history.addDigest(validDigest);
      loadCount++;
      peerLimits.clear();
    }
    applyPeerLimits();
  }

  private void applyPeerLimits() {
    accounts = fileAccounts;
    peerLimits.values().forEach(limits -> accounts = AccountLimit.applyLimits(accounts, limits));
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
    String text = "";
    try {
      text = YamlValue.readText(usersFile);
      loadAccounts(usersFile, text);
      loadError = "";
      LOGGER.info("Loaded {} users from {}", accounts.size(), usersFile);
    } catch (ConfigException failure) {
      nextRetryNanos = System.nanoTime() + RELOAD_RETRY_INTERVAL.toNanos();
      InvalidUsersFile.readLimits(usersFile, text, sourceNames.get())
          .ifPresent(limits -> fileAccounts = AccountLimit.applyLimits(validAccounts, limits));
      applyPeerLimits();
      if (!loadError.equals(failure.getMessage())) {
        loadError = String.valueOf(failure.getMessage());
        LOGGER.error("Keeping the previous users, less what the file revokes: {}", loadError);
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
