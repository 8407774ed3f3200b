package io.crosswind.server.cli;

import io.crosswind.server.security.UsersFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "remove-user", description = "Removes a user from security.users_file.")
final class RemoveUserCommand implements Callable<Integer> {
  @Mixin private UserOptions options = new UserOptions();

  @Override
  public Integer call() throws IOException {
    Path usersFile = options.getUsersFile();
    UsersFile.updateAccounts(
        usersFile,
        accounts -> {
          if (accounts.users().remove(options.name) == null) {
            throw options.createUnknownUserError();
          }
        });
    System.out.printf(
        "%s: user \"%s\" is removed. Copy the file to every node; no restart is needed.%n",
        usersFile, options.name);
    return 0;
  }
}
