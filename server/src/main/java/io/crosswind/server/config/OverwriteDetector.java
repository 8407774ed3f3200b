package io.crosswind.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes what scp leaves if it dies midway: it writes whole blocks over the previous text and
 * truncates last, so the file keeps its inode, its size and its end. An edit in place that keeps
 * the length looks the same, and is refused too. Not thread-safe.
 */
public final class OverwriteDetector {
  /** The smallest block that scp writes. */
  private static final int BLOCK_BYTE_COUNT = 16_384;

  private static final int SUFFIX_LENGTH = 64;

  private record Extent(@Nullable Object fileKey, long byteCount, String suffix) {}

  private @Nullable Extent lastExtent;
  private String lastText = "";
  private boolean mayBeMixed;

  /** Takes each {@code text} that is read from {@code path}, whether or not it is applied. */
  public void recordText(Path path, String text) {
    Extent extent;
    try {
      BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
      extent =
          new Extent(
              attributes.fileKey(),
              attributes.size(),
              text.substring(Math.max(0, text.length() - SUFFIX_LENGTH)));
    } catch (IOException failure) {
      throw new ConfigException(path + ": " + failure, failure);
    }
    mayBeMixed =
        extent.equals(lastExtent)
            && extent.byteCount() > BLOCK_BYTE_COUNT
            && (mayBeMixed || !text.equals(lastText));
    lastExtent = extent;
    lastText = text;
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
}
