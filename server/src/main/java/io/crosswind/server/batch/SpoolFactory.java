package io.crosswind.server.batch;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Creates spools that share a node's memory and disk budgets. Thread-safe. */
public final class SpoolFactory {
  private final Path spillDirectory;
  private final ByteBudget memoryBudget;
  private final ByteBudget diskBudget;

  /** Creates {@code spillDirectory} if it is missing. Spill files vanish with the process. */
  public SpoolFactory(Path spillDirectory, long maxMemoryBytes, long maxDiskBytes) {
    try {
      this.spillDirectory = Files.createDirectories(spillDirectory);
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot create spill directory " + spillDirectory, failure);
    }
    memoryBudget = new ByteBudget(maxMemoryBytes);
    diskBudget = new ByteBudget(maxDiskBytes);
  }

  public Spool createSpool() {
    return new Spool(memoryBudget, new SpillFile(spillDirectory, diskBudget));
  }

  public ByteBudget getMemoryBudget() {
    return memoryBudget;
  }

  public ByteBudget getDiskBudget() {
    return diskBudget;
  }
}
