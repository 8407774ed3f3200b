package io.crosswind.server.cli;

import io.crosswind.server.config.ConfigException;
import io.crosswind.server.security.Grant;
import io.crosswind.server.security.UsersFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "add-group",
    description = "Adds a group to security.users_file, or replaces its grants.")
final class AddGroupCommand implements Callable<Integer> {
  @Mixin private UserOptions options = new UserOptions();
  @Mixin private GrantOptions grantOptions = new GrantOptions();

  @Override
  public Integer call() throws IOException {
    if (!options.name.matches("[^,\\s\\p{Cntrl}]+")) {
      throw new ConfigException(
          "a group name must not be empty, or contain a comma or white space");
    }
    Path usersFile = options.getUsersFile();
    List<Grant> grants = grantOptions.parseGrants();
    UsersFile.updateAccounts(usersFile, accounts -> accounts.groups().put(options.name, grants));
    System.out.printf(
        "%s: group \"%s\" may read %s. Copy the file to every node; no restart is needed.%n",
        usersFile, options.name, grants);
    grantOptions.warnOfUnknownNames(options.loadConfig());
    return 0;
  }
}
