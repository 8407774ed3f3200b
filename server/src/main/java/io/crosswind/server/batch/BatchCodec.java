package io.crosswind.server.batch;

import com.github.luben.zstd.Zstd;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Converts batches to and from compressed bytes. */
public final class BatchCodec {
  private BatchCodec() {}

  /** Encodes a batch. {@code level} is the zstd level; 0 disables compression. */
  public static byte[] encodeBatch(Batch batch, int level) {
    int rowCount = batch.rowCount();
    var buffer =
        ByteBuffer.allocate(
            Math.toIntExact(9 + batch.getByteCount() + 3L * rowCount * batch.columns().size()));
    buffer.put((byte) 0).putInt(rowCount).putInt(batch.columns().size());
    for (TextColumn column : batch.columns()) {
      for (int row = 0; row < rowCount; row++) {
        buffer.putInt(column.isNull(row) ? -1 : column.getLength(row));
      }
      buffer.put(
          column.getBytes(), column.getOffset(0), column.getOffset(rowCount) - column.getOffset(0));
    }
    return level == 0 ? buffer.array() : Zstd.compress(buffer.array(), level);
  }

  public static Batch decodeBatch(byte[] encoded) {
    var buffer =
        ByteBuffer.wrap(
            encoded[0] == 0
                ? encoded
                : Zstd.decompress(encoded, Math.toIntExact(Zstd.getFrameContentSize(encoded))));
    int rowCount = buffer.position(1).getInt();
    int columnCount = buffer.getInt();
    List<TextColumn> columns = new ArrayList<>(columnCount);
    for (int column = 0; column < columnCount; column++) {
      int[] offsets = new int[rowCount + 1];
      var nulls = new BitSet();
      for (int row = 0; row < rowCount; row++) {
        int length = buffer.getInt();
        nulls.set(row, length < 0);
        offsets[row + 1] = offsets[row] + Math.max(0, length);
      }
      byte[] bytes = new byte[offsets[rowCount]];
      buffer.get(bytes);
      columns.add(new TextColumn(bytes, offsets, nulls));
    }
    return new Batch(rowCount, columns);
  }
}
