package io.crosswind.server.config;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.hash.Hashing;
import io.crosswind.server.storage.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recognizes what scp leaves if it dies midway: it writes whole blocks over the previous text and
 * truncates last, so the file keeps its inode, its size and its end. An edit in place that keeps
 * the length looks the same, and a running node refuses it too. Not thread-safe.
 */
public final class OverwriteDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(OverwriteDetector.class);
  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);
  private static final int FORMAT_VERSION = 1;

  /** The smallest block that scp writes. */
  private static final int BLOCK_BYTE_COUNT = 16_384;

  private static final int SUFFIX_LENGTH = 64;
  private static final int WINDOW_BYTE_COUNT = 256;

  /** A file that replaces another can get its inode number, but not its {@code creationTime}. */
  record Extent(long inode, String creationTime, long byteCount, String suffixDigest) {}

  /** The checksums of one block, and of each of its last two windows. */
  record Block(int checksum, List<Integer> windowChecksums) {}

  record Reading(int version, Extent extent, String textDigest, List<Block> blocks) {}

  /** The last reading that cannot be a mixture. */
  private @Nullable Reading intactReading;

  private @Nullable Path stateFile;
  private boolean mayBeMixed;

  /** Takes each {@code text} that is read from {@code path}, whether or not it is applied. */
  public void recordText(Path path, String text) {
    Map<String, Object> attributes;
    try {
      attributes = Files.readAttributes(path, "unix:ino,size,creationTime");
    } catch (IOException failure) {
      throw new ConfigException(path + ": " + failure, failure);
    }
    var extent =
        new Extent(
            (Long) Objects.requireNonNull(attributes.get("ino")),
            String.valueOf(attributes.get("creationTime")),
            (Long) Objects.requireNonNull(attributes.get("size")),
            computeDigest(text.substring(Math.max(0, text.length() - SUFFIX_LENGTH))));
    recordReading(new Reading(FORMAT_VERSION, extent, computeDigest(text), computeBlocks(text)));
  }

  /**
   * Throws {@link ConfigException} if the first text of {@code path} may be a mixture with the one
   * that the previous process recorded in {@code newStateFile}, which is kept current from now on.
   */
  public void checkFirstText(Path path, Path newStateFile) {
    Reading firstReading = Objects.requireNonNull(intactReading);
    Reading storedReading = loadReading(newStateFile);
    // An edit by hand must not prevent a start.
    intactReading =
        storedReading != null && hasSeam(storedReading.blocks(), firstReading.blocks())
            ? storedReading
            : null;
    stateFile = newStateFile;
    recordReading(firstReading);
    checkLastText(path);
  }

  /** Throws {@link ConfigException} if the last text may be a mixture of two. */
  public void checkLastText(Path path) {
    if (mayBeMixed) {
      throw new ConfigException(
          path
              + ": the file may be half copied, because it was overwritten in place and kept its size and its end;"
              + " copy it under another name, and rename it");
    }
  }

  private void recordReading(Reading reading) {
    mayBeMixed =
        intactReading != null
            && reading.extent().equals(intactReading.extent())
            && reading.extent().byteCount() > BLOCK_BYTE_COUNT
            && !reading.textDigest().equals(intactReading.textDigest());
    if (mayBeMixed || reading.equals(intactReading)) {
      return;
    }
    intactReading = reading;
    if (stateFile != null) {
      try {
        DurableFiles.writeFile(stateFile, JSON.writeValueAsBytes(reading));
      } catch (IOException failure) {
        LOGGER.warn("cannot save {}: {}", stateFile, failure.toString());
      }
    }
  }

  /**
   * Returns whether the changes extend to the end of a block, and stop there. An insertion or a
   * deletion shifts all the copied text that follows it.
   */
  private static boolean hasSeam(List<Block> oldBlocks, List<Block> newBlocks) {
    if (oldBlocks.size() != newBlocks.size()) {
      return false;
    }
    for (int index = newBlocks.size() - 1; index >= 0; index--) {
      Block block = newBlocks.get(index);
      if (!block.equals(oldBlocks.get(index))) {
        return index < newBlocks.size() - 1
            && Collections.disjoint(
                block.windowChecksums(), oldBlocks.get(index).windowChecksums());
      }
    }
    return false;
  }

  private static List<Block> computeBlocks(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    List<Block> blocks = new ArrayList<>();
    for (int start = 0; start < bytes.length; start += BLOCK_BYTE_COUNT) {
      int end = start + BLOCK_BYTE_COUNT;
      blocks.add(
          new Block(
              computeChecksum(bytes, start, end),
              List.of(
                  computeChecksum(bytes, end - 2 * WINDOW_BYTE_COUNT, end - WINDOW_BYTE_COUNT),
                  computeChecksum(bytes, end - WINDOW_BYTE_COUNT, end))));
    }
    return blocks;
  }

  /** Ignores the part of the range that is beyond {@code bytes}. */
  private static int computeChecksum(byte[] bytes, int start, int end) {
    int offset = Math.min(start, bytes.length);
    return Hashing.crc32c().hashBytes(bytes, offset, Math.min(end, bytes.length) - offset).asInt();
  }

  private static @Nullable Reading loadReading(Path file) {
    if (Files.notExists(file)) {
      return null;
    }
    try {
      Reading reading = JSON.readValue(file.toFile(), Reading.class);
      return reading != null && reading.version() == FORMAT_VERSION ? reading : null;
    } catch (IOException failure) {
      LOGGER.warn("ignoring {}: {}", file, failure.toString());
      return null;
    }
  }

  private static String computeDigest(String text) {
    return Hashing.sha256().hashString(text, StandardCharsets.UTF_8).toString();
  }
}
