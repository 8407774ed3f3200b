package io.crosswind.server.cli;

import io.crosswind.server.config.ConfigException;
import io.crosswind.server.security.Account;
import io.crosswind.server.security.User;
import io.crosswind.server.security.UsersFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "remove-group",
    description = "Removes a group from security.users_file and from its members.")
final class RemoveGroupCommand implements Callable<Integer> {
  @Mixin private UserOptions options = new UserOptions();

  @Override
  public Integer call() throws IOException {
    Path usersFile = options.getUsersFile();
    UsersFile.updateAccounts(
        usersFile,
        accounts -> {
          if (accounts.groups().remove(options.name) == null) {
            throw new ConfigException(
                "%s: group \"%s\" does not exist".formatted(usersFile, options.name));
          }
          accounts.users().replaceAll((_, account) -> removeMembership(account));
        });
    System.out.printf(
        "%s: group \"%s\" is removed. Copy the file to every node; no restart is needed.%n",
        usersFile, options.name);
    return 0;
  }

  private Account removeMembership(Account account) {
    User user = account.user();
    List<String> groups =
        user.groups().stream().filter(group -> !group.equals(options.name)).toList();
    return new Account(
        new User(user.name(), user.isAdmin(), user.grants(), groups, user.accountId()),
        account.verifier());
  }
}
