package io.crosswind.server.security;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.config.ConfigException;
import io.crosswind.server.config.ConfigFile;
import io.crosswind.server.config.OverwriteDetector;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The current users. Every lookup checks whether the users file has changed. Without a users file,
 * every name is an administrator and needs no password.
 */
final class UserDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(UserDirectory.class);

  /**
   * A local user's account ID is empty or a number, so a local user never has the same owner key.
   */
  private static final String DIRECTORY_ACCOUNT_ID = "directory";

  private static final Duration RELOAD_RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final Duration COPY_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration COPY_POLL_INTERVAL = Duration.ofMillis(5);

  private final @Nullable Path file;
  private final Supplier<Set<String>> sourceNames;
  private String loadError = "";

  /** Whether the file has no readable entry, so that it may have removed any user. */
  private boolean isUnreadable;

  private long nextRetryNanos;
  private final UsersHistory history;
  private final OverwriteDetector overwriteDetector = new OverwriteDetector();
  private String validText = "";
  private String validDigest = "";
  private long loadCount;

  /** The accounts of {@link #validText}, less what a later invalid file revokes. */
  private Map<String, Account> fileAccounts = Map.of();

  private Map<String, Account> validAccounts = Map.of();

  /** The accounts of each node whose other file may be newer than {@link #validText}. */
  private final Map<String, UsersComparison.Response> peerLimits = new HashMap<>();

  /** {@link #fileAccounts} within {@link #peerLimits}. */
  private Map<String, Account> accounts = Map.of();

  /** The groups' grants, which are limited in the same steps as the accounts. */
  private Map<String, List<Grant>> validGroups = Map.of();

  private Map<String, List<Grant>> fileGroups = Map.of();
  private Map<String, List<Grant>> groups = Map.of();

  /** Whether a group may have members that the file does not list. */
  private final boolean hasDirectoryUsers;

  private Set<Grant> allGrants = Set.of();
  private String fileVersion = "";

  /** Throws ConfigException if {@code file} is not a valid users file. */
  UserDirectory(@Nullable Path file, Supplier<Set<String>> sourceNames) {
    this(file, sourceNames, /* dataDirectory= */ null, /* hasDirectoryUsers= */ false);
  }

  /** With a null {@code dataDirectory}, nothing is stored. */
  UserDirectory(
      @Nullable Path file,
      Supplier<Set<String>> sourceNames,
      @Nullable Path dataDirectory,
      boolean hasDirectoryUsers) {
    this.hasDirectoryUsers = hasDirectoryUsers;
    history =
        new UsersHistory(
            dataDirectory == null ? null : dataDirectory.resolve("users-history.json"));
    this.sourceNames = sourceNames;
    this.file = file;
    if (file != null) {
      if (Files.notExists(file)) {
        throw new ConfigException(
            file + ": no such file; create the first user with crosswind add-user");
      }
      ConfigFile.awaitWriter(file);
      fileVersion = readFileVersion(file);
      String text = YamlValue.readText(file);
      overwriteDetector.recordText(file, text);
      if (dataDirectory != null) {
        overwriteDetector.checkFirstText(file, dataDirectory.resolve("users-fingerprint.json"));
      }
      ConfigFile contents = ConfigFile.parseText(file, text);
      loadAccounts(contents, text);
      contents.checkSecuredStart();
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

  /**
   * Returns the rights of an identity provider's user. Throws SQLSTATE 28000 if {@code name} is
   * invalid or belongs to a user of the file.
   */
  synchronized User createDirectoryUser(String name, List<String> directoryGroups) {
    if (findAccount(name).isPresent() || !User.isValidName(name)) {
      throw new QueryException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "the identity provider's user name \"%s\" is invalid, or is that of a local user"
              .formatted(name));
    }
    List<String> knownGroups =
        directoryGroups.stream()
            .filter(group -> group != null && groups.containsKey(group))
            .distinct()
            .sorted()
            .toList();
    return new User(
        name,
        false,
        knownGroups.stream()
            .flatMap(group -> groups.getOrDefault(group, List.of()).stream())
            .distinct()
            .toList(),
        knownGroups,
        DIRECTORY_ACCOUNT_ID);
  }

  /** Returns the user's verifier, or a mock if there is no such user. */
  ScramVerifier getVerifier(String name) {
    return findAccount(name)
        .map(Account::verifier)
        .orElseGet(() ->
            ScramVerifier.createMock(
                name, history.getSaltKey().secret().getBytes(StandardCharsets.UTF_8)));
  }

  /** Throws SQLSTATE 57P03 while {@link #findProblem} is present. */
  synchronized Optional<Account> findAccount(String name) {
    Optional<String> problem = findProblem();
    if (problem.isPresent()) {
      throw new QueryException(SqlState.CANNOT_CONNECT_NOW, problem.get());
    }
    return Optional.ofNullable(accounts.get(name));
  }

  /** Returns why this node refuses every user. Unauthenticated clients see the text. */
  synchronized Optional<String> findProblem() {
    if (file != null) {
      reloadIfChanged(file);
    }
    return Optional.of("this node's users file has no readable entry; its log has the cause")
        .filter(_ -> isUnreadable);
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
    boolean isDifferent = !request.fileDigest().equals(describeFile().fileDigest());
    return new UsersComparison.Response(
        isDifferent && hasReplaced(request.fileDigest()),
        isDifferent
            ? validAccounts.values().stream().map(AccountLimit::fromAccount).toList()
            : List.of(),
        validDigest,
        isDifferent ? validGroups : Map.of());
  }

  /** Returns whether {@code digest} is that of the current file or of one of its predecessors. */
  private boolean hasReplaced(String digest) {
    return history.containsDigest(digest) || UsersFile.replacesDigest(validText, digest);
  }

  synchronized void applyComparison(
      String node, UsersComparison.Request request, UsersComparison.Response response) {
    if (request.loadCount() != describeFile().loadCount()) {
      return;
    }
    if (response.isOutdated()) {
      LOGGER.warn(
          "node {} has replaced this version of {}; applying what its version revokes", node, file);
      peerLimits.put(node, response);
    } else if (!hasReplaced(response.fileDigest())) {
      LOGGER.warn(
          "node {} has another version of {}, and neither is known to be newer; applying only what both allow until one is copied over the other",
          node,
          file);
      peerLimits.put(node, response);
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

  private void loadAccounts(ConfigFile contents, String text) {
    Accounts parsed = UsersFile.parseAccounts(contents.root());
    validAccounts = parsed.resolveGrants(sourceNames.get());
    validGroups = Accounts.resolveGroups(parsed.groups(), sourceNames.get());
    fileGroups = validGroups;
    fileAccounts = validAccounts;
    if (!text.equals(validText)) {
      validText = text;
      validDigest = AccountLimit.computeDigest(text);
      // The peer may be down, and an earlier text of this node replaces none that came after it.
      boolean isNew = !history.containsDigest(validDigest);
      peerLimits
          .values()
          .removeIf(peer ->
              peer.fileDigest().equals(validDigest)
                  || (isNew
                      ? hasReplaced(peer.fileDigest())
                      : UsersFile.replacesDigest(text, peer.fileDigest())));
      history.addDigest(validDigest);
      loadCount++;
    }
    applyPeerLimits();
  }

  private void applyPeerLimits() {
    accounts = fileAccounts;
    groups = fileGroups;
    for (UsersComparison.Response response : peerLimits.values()) {
      RightsLimit limit = response.toLimit();
      accounts = AccountLimit.applyLimits(accounts, limit.accounts());
      groups = limit.limitGroups(groups);
    }
    allGrants =
        Stream.concat(
                accounts.values().stream().map(account -> account.user().grants()),
                groups.values().stream().filter(_ -> hasDirectoryUsers))
            .flatMap(List::stream)
            .collect(Collectors.toUnmodifiableSet());
  }

  private void reloadIfChanged(Path usersFile) {
    // A change of the owner or mode makes a file readable without changing its version.
    if (readFileVersion(usersFile).equals(fileVersion)
        && (loadError.isEmpty() || System.nanoTime() - nextRetryNanos < 0)) {
      return;
    }
    String text = "";
    try {
      text = readCompleteText(usersFile, loadError.isEmpty() ? COPY_TIMEOUT : Duration.ZERO);
      overwriteDetector.recordText(usersFile, text);
      ConfigFile contents = ConfigFile.parseText(usersFile, text);
      if (!text.equals(validText)) {
        contents.checkChange();
        overwriteDetector.checkLastText(usersFile);
      }
      loadAccounts(contents, text);
      loadError = "";
      isUnreadable = false;
      LOGGER.info("Loaded {} users from {}", accounts.size(), usersFile);
    } catch (ConfigException failure) {
      nextRetryNanos = System.nanoTime() + RELOAD_RETRY_INTERVAL.toNanos();
      Optional<RightsLimit> limits =
          InvalidUsersFile.readLimits(
              usersFile,
              text.isEmpty() ? YamlValue.readTextLeniently(usersFile) : text,
              sourceNames.get());
      isUnreadable = limits.isEmpty();
      limits.ifPresent(limit -> {
        fileAccounts = AccountLimit.applyLimits(validAccounts, limit.accounts());
        fileGroups = limit.limitGroups(validGroups);
      });
      applyPeerLimits();
      if (!loadError.equals(failure.getMessage())) {
        loadError = String.valueOf(failure.getMessage());
        LOGGER.error(
            "{}: {}",
            isUnreadable
                ? "Refusing every user"
                : "Keeping the previous users, less what the file revokes",
            loadError);
      }
    }
  }

  /**
   * Sets {@link #fileVersion} and returns the file's text. {@code cp} empties a file before it
   * writes it, and editors rename it first, so an incomplete file is read again until {@code
   * timeout}.
   */
  private String readCompleteText(Path usersFile, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      boolean isLastAttempt = System.nanoTime() - deadlineNanos >= 0;
      fileVersion = readFileVersion(usersFile);
      try {
        String text = YamlValue.readText(usersFile);
        if (isLastAttempt || text.equals(validText) || ConfigFile.isCopyComplete(usersFile, text)) {
          return text;
        }
      } catch (ConfigException failure) {
        if (isLastAttempt) {
          throw failure;
        }
      }
      Uninterruptibles.sleepUninterruptibly(COPY_POLL_INTERVAL);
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
