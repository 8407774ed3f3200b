package io.crosswind.server.cluster.querylog;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Bytes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The large commands that arrive in parts, and their results. Not thread-safe. */
final class UploadTable {
  private static final long RETENTION_MILLIS = LeaderTasks.CLOCK_INTERVAL.toMillis();

  /**
   * One command.
   *
   * @param clockMillis the log's clock at the last change
   * @param result replaces {@code parts} once the command is executed
   */
  record Upload(long id, long clockMillis, List<byte[]> parts, Command.@Nullable Result result) {}

  private final Map<Long, Upload> uploads = new HashMap<>();

  /** Ignores a part that is not the next one. */
  void appendPart(Command.AppendPart part, long clockMillis) {
    Upload upload = uploads.getOrDefault(part.uploadId(), new Upload(0, 0, List.of(), null));
    if (upload.result() == null && part.index() == upload.parts().size()) {
      List<byte[]> parts =
          ImmutableList.<byte[]>builder().addAll(upload.parts()).add(part.bytes()).build();
      putUpload(new Upload(part.uploadId(), clockMillis, parts, null));
    }
  }

  Command.Result executeParts(
      Command.ExecuteParts command, long clockMillis, Function<byte[], Command.Result> executor) {
    Upload upload = uploads.get(command.uploadId());
    if (upload != null && upload.result() != null) {
      return upload.result();
    }
    if (upload == null || upload.parts().size() != command.partCount()) {
      return Command.Result.of(Command.Outcome.PARTS_MISSING);
    }
    Command.Result result = executor.apply(Bytes.concat(upload.parts().toArray(byte[][]::new)));
    putUpload(new Upload(upload.id(), clockMillis, List.of(), result));
    return result;
  }

  void putUpload(Upload upload) {
    uploads.put(upload.id(), upload);
  }

  List<Upload> listUploads() {
    return List.copyOf(uploads.values());
  }

  void removeExpired(long clockMillis) {
    uploads.values().removeIf(upload -> clockMillis - upload.clockMillis() > RETENTION_MILLIS);
  }

  void clear() {
    uploads.clear();
  }
}
