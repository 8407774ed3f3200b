package io.crosswind.server.security;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.crosswind.server.config.YamlValue;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Reads and writes the YAML file that lists the users. */
public final class UsersFile {
  private static final int FORMAT_VERSION = 1;
  private static final YAMLMapper YAML =
      YAMLMapper.builder()
          .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER, YAMLGenerator.Feature.SPLIT_LINES)
          .build();

  private UsersFile() {}

  /** Returns the accounts by name, in the file's order. Throws ConfigException. */
  static Map<String, Account> readAccounts(Path file) {
    YamlValue root = YamlValue.readFile(file);
    root.checkKeys("version", "users");
    root.findValue("version").ifPresent(version -> version.asInt(1, FORMAT_VERSION));
    Map<String, Account> accounts = new LinkedHashMap<>();
    for (YamlValue entry : root.listItems("users")) {
      entry.checkKeys("name", "password", "admin", "grants");
      boolean isAdmin = entry.findValue("admin").map(YamlValue::asBoolean).orElse(false);
      List<Grant> grants =
          entry.listItems("grants").stream().map(grant -> grant.parseWith(Grant::parse)).toList();
      User user = entry.getValue("name").parseWith(name -> new User(name, isAdmin, grants));
      var account = new Account(user, entry.getValue("password").parseWith(ScramVerifier::parse));
      if (accounts.put(user.name(), account) != null) {
        throw entry.getValue("name").createError("duplicate user \"%s\"".formatted(user.name()));
      }
    }
    return accounts;
  }

  /**
   * Applies {@code change} to the accounts, which it may modify. Concurrent processes take turns.
   */
  public static void updateAccounts(Path file, Consumer<Map<String, Account>> change)
      throws IOException {
    Path lockFile = file.resolveSibling("." + file.getFileName() + ".lock");
    try (var channel =
            FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        var _ = channel.lock()) {
      Map<String, Account> accounts =
          Files.exists(file) && Files.size(file) > 0 ? readAccounts(file) : new LinkedHashMap<>();
      change.accept(accounts);
      writeAccounts(file, accounts.values());
    }
  }

  /** Replaces the file atomically. A new file is readable by its owner only. */
  private static void writeAccounts(Path file, Collection<Account> accounts) throws IOException {
    ObjectNode root = YAML.createObjectNode().put("version", FORMAT_VERSION);
    ArrayNode entries = root.putArray("users");
    for (Account account : accounts) {
      ArrayNode grants =
          entries
              .addObject()
              .put("name", account.user().name())
              .put("password", account.verifier().formatText())
              .put("admin", account.user().isAdmin())
              .putArray("grants");
      account.user().grants().forEach(grant -> grants.add(grant.toString()));
    }
    Path temporaryFile = Files.createTempFile(file.toAbsolutePath().getParent(), ".users", ".tmp");
    if (Files.exists(file)) {
      // Keeps the owner and mode, so that the server can still read a file that root has changed.
      Files.copy(
          file,
          temporaryFile,
          StandardCopyOption.REPLACE_EXISTING,
          StandardCopyOption.COPY_ATTRIBUTES);
    }
    Files.write(
        temporaryFile,
        YAML.writeValueAsBytes(root),
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
