package io.crosswind.server.batch;

/**
 * A batch in the form of {@link BatchCodec}, with the sizes that are needed without decoding it.
 *
 * @param textByteCount the batch's {@link Batch#getByteCount}
 */
public record EncodedBatch(int rowCount, long textByteCount, byte[] bytes) {
  /** {@code level} is that of {@link BatchCodec#encodeBatch}. */
  public static EncodedBatch encode(Batch batch, int level) {
    return new EncodedBatch(
        batch.rowCount(), batch.getByteCount(), BatchCodec.encodeBatch(batch, level));
  }

  public Batch decode() {
    return BatchCodec.decodeBatch(bytes);
  }
}
