package io.crosswind.server.telemetry;

import io.crosswind.planner.cost.Correction;
import io.crosswind.planner.cost.WorkModel;
import io.crosswind.server.exchange.RecordCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the work model across restarts. A lost or damaged file only means learning again. */
final class WorkModelFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkModelFile.class);
  private static final int FORMAT_VERSION = 3;

  record Contents(int formatVersion, List<Correction> corrections) {}

  private final Path path;
  private final WorkModel workModel;

  WorkModelFile(Path path, WorkModel workModel) {
    this.path = path;
    this.workModel = workModel;
  }

  void loadModel() {
    if (!Files.exists(path)) {
      return;
    }
    // The gzip trailer's checksum detects a file that a crash left incomplete.
    try (var input = new GZIPInputStream(Files.newInputStream(path))) {
      Contents contents = RecordCodec.decodeValue(Contents.class, input.readAllBytes());
      if (contents.formatVersion() != FORMAT_VERSION) {
        throw new IOException("format version is " + contents.formatVersion());
      }
      contents.corrections().forEach(workModel::mergeCorrection);
    } catch (IOException | RuntimeException failure) {
      LOGGER.warn("ignoring the work model in {}: {}", path, failure.toString());
    }
  }

  synchronized void saveModel() {
    Path temporaryPath = path.resolveSibling(path.getFileName() + ".tmp");
    try {
      try (var output = new GZIPOutputStream(Files.newOutputStream(temporaryPath))) {
        output.write(
            RecordCodec.encodeValue(
                Contents.class, new Contents(FORMAT_VERSION, workModel.listCorrections())));
      }
      Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException failure) {
      LOGGER.warn("cannot save the work model to {}: {}", path, failure.toString());
    }
  }
}
