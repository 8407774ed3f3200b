package io.crosswind.server.config;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.hash.Hashing;
import io.crosswind.server.storage.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recognizes what scp leaves if it dies midway: it writes whole blocks over the previous text and
 * truncates last, so the file keeps its inode, its size and its end. An edit in place that keeps
 * the length looks the same, and is refused too. Not thread-safe.
 */
public final class OverwriteDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(OverwriteDetector.class);
  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);
  private static final int FORMAT_VERSION = 1;

  /** The smallest block that scp writes. */
  private static final int BLOCK_BYTE_COUNT = 16_384;

  private static final int SUFFIX_LENGTH = 64;

  /** A file that replaces another can get its inode number, but not its {@code creationTime}. */
  record Extent(long inode, String creationTime, long byteCount, String suffixDigest) {}

  record Reading(int version, Extent extent, String textDigest) {}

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
    recordReading(new Reading(FORMAT_VERSION, extent, computeDigest(text)));
  }

  /**
   * Throws {@link ConfigException} if the first text of {@code path} may be a mixture with the one
   * that the previous process recorded in {@code newStateFile}, which is kept current from now on.
   */
  public void checkFirstText(Path path, Path newStateFile) {
    Reading firstReading = Objects.requireNonNull(intactReading);
    intactReading = loadReading(newStateFile);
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
