package io.crosswind.server.engine.aggregate;

import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.LongVector;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.batch.Vectors;
import io.crosswind.server.engine.key.Keys;
import io.crosswind.server.value.Decimals;
import io.crosswind.server.value.Floats;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code min} and {@code max}. A group's best value is a word or, if it does not fit, a vector. */
final class ExtremumAccumulator implements Accumulator {
  private final VectorType type;
  private final boolean isPrintable;

  /** The sign of a comparison in which the first value is the better one. */
  private final int betterSign;

  private final BitSet hasWord = new BitSet();
  private long[] words = new long[0];

  /** Empty until a value is kept as text. */
  private @Nullable TextValue[] texts = new TextValue[0];

  private long textByteCount;

  /** One value, and its key. */
  private record TextValue(TextColumn text, Keys key) {
    long getHeapByteCount() {
      return 64 + 2 * text.getHeapByteCount();
    }
  }

  /** Unless {@code isPrintable}, the result is the text of an input value. */
  ExtremumAccumulator(VectorType type, boolean isPrintable, boolean isMax) {
    this.type = type;
    this.isPrintable = isPrintable;
    betterSign = isMax ? 1 : -1;
  }

  @Override
  public void ensureCapacity(int groupCount) {
    if (groupCount > words.length) {
      words = Arrays.copyOf(words, Accumulators.computeCapacity(words.length, groupCount));
    }
  }

  @Override
  public void addValues(int[] groups, ColumnVector values) {
    switch (isPrintable ? Vectors.convert(values, type) : values.toText()) {
      case LongVector vector -> {
        long[] candidates = vector.getValues();
        for (int row = 0; row < groups.length; row++) {
          if (candidates[row] != 0 || !vector.isNull(row)) {
            addWord(groups[row], candidates[row]);
          }
        }
      }
      case ColumnVector other -> {
        TextColumn text = other.toText();
        Keys keys = Keys.encodeValues(text, type);
        for (int row = 0; row < groups.length; row++) {
          if (!text.isNull(row) && improvesText(groups[row], keys, row)) {
            setText(groups[row], new TextValue(text.gather(new int[] {row}, 1), keys.copyRow(row)));
          }
        }
      }
    }
  }

  @Override
  public void mergeGroup(int group, Accumulator source, int sourceGroup) {
    var other = (ExtremumAccumulator) source;
    if (other.hasWord.get(sourceGroup)) {
      addWord(group, other.words[sourceGroup]);
    }
    TextValue value = other.findText(sourceGroup);
    if (value != null && improvesText(group, value.key(), 0)) {
      setText(group, value);
    }
  }

  @Override
  public ColumnVector computeResults(int start, int end) {
    BitSet nulls = hasWord.get(start, end);
    nulls.flip(0, end - start);
    ColumnVector bestWords =
        type.isTextual() || !isPrintable
            ? Vectors.createNulls(VectorType.OPAQUE, end - start)
            : new LongVector(type, Arrays.copyOfRange(words, start, end), nulls);
    if (texts.length == 0) {
      return bestWords;
    }
    Keys wordKeys = Keys.encodeValues(bestWords, type);
    List<ColumnVector> candidates = new ArrayList<>(List.of(bestWords.toText()));
    int[] choices = Vectors.listRows(0, end - start);
    for (int row = 0; row < choices.length; row++) {
      TextValue value = findText(start + row);
      if (value != null
          && (nulls.get(row) || value.key().compareRows(0, wordKeys, row) == betterSign)) {
        choices[row] = choices.length + candidates.size() - 1;
        candidates.add(value.text());
      }
    }
    return Vectors.concatenate(candidates).gather(choices, choices.length);
  }

  @Override
  public long getHeapByteCount() {
    return (long) Long.BYTES * (words.length + texts.length) + textByteCount;
  }

  @Override
  public long estimateGrowth(long rowByteCount) {
    boolean mayKeepText =
        type.isTextual()
            || !isPrintable
            || type == VectorType.DECIMAL
            || type == VectorType.INTERVAL;
    return mayKeepText ? 512 + 2 * rowByteCount : Accumulator.super.estimateGrowth(rowByteCount);
  }

  /** Of equal values, such as 1.0 and 1.00, PostgreSQL keeps the last. */
  private void addWord(int group, long word) {
    if (!hasWord.get(group)) {
      hasWord.set(group);
      words[group] = word;
    } else if (compareWords(words[group], word) != betterSign) {
      words[group] = word;
    }
  }

  private int compareWords(long first, long second) {
    if (type.isFloat()) {
      return Long.compare(
          Floats.toSortableBits(Double.longBitsToDouble(first)),
          Floats.toSortableBits(Double.longBitsToDouble(second)));
    }
    return type == VectorType.DECIMAL
        ? Decimals.compare(first, second)
        : Long.compare(first, second);
  }

  private boolean improvesText(int group, Keys keys, int row) {
    TextValue best = findText(group);
    return best == null || keys.compareRows(row, best.key(), 0) == betterSign;
  }

  private void setText(int group, TextValue value) {
    TextValue previous = findText(group);
    if (group >= texts.length) {
      texts = Arrays.copyOf(texts, words.length);
    }
    textByteCount +=
        value.getHeapByteCount() - (previous == null ? 0 : previous.getHeapByteCount());
    texts[group] = value;
  }

  private @Nullable TextValue findText(int group) {
    return group < texts.length ? texts[group] : null;
  }
}
