package io.crosswind.server.history;

import com.github.luben.zstd.Zstd;
import io.crosswind.server.exchange.RecordCodec;
import java.util.List;

/** The entries of one range of the query log, compressed. */
record HistoryBlock(IndexRange range, byte[] compressedEntries) {
  private record Entries(List<HistoryEntry> entries) {}

  static HistoryBlock create(IndexRange range, List<HistoryEntry> entries) {
    return new HistoryBlock(
        range, Zstd.compress(RecordCodec.encodeStored(Entries.class, new Entries(entries))));
  }

  List<HistoryEntry> decodeEntries() {
    byte[] bytes =
        Zstd.decompress(compressedEntries, (int) Zstd.getFrameContentSize(compressedEntries));
    return RecordCodec.decodeStored(Entries.class, bytes).entries();
  }
}
