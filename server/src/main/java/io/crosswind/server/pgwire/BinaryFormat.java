package io.crosswind.server.pgwire;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.batch.TextColumnBuilder;
import io.crosswind.server.postgres.BinaryEncoder;
import io.crosswind.server.postgres.BinaryType;
import io.crosswind.server.query.ResultColumn;
import io.crosswind.server.sql.evaluation.LocalEvaluator;
import io.crosswind.server.sql.session.OutputSettings;
import java.nio.ByteBuffer;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Converts between PostgreSQL's text and binary formats. Frequent types are converted in Java, and
 * all others by the private PostgreSQL.
 */
final class BinaryFormat {
  private static final int INT8 = 20;
  private static final int INT2 = 21;
  private static final int INT4 = 23;
  private static final int BOOL = 16;
  private static final int FLOAT8 = 701;
  private static final int DATE = 1082;
  private static final int TIMESTAMP = 1114;
  private static final int TIMESTAMPTZ = 1184;
  private static final LocalDateTime EPOCH = LocalDateTime.of(2000, 1, 1, 0, 0);

  /** name, text, json, pg_node_tree, unknown, bpchar, varchar and void. */
  private static final Set<Integer> TEXT_TYPE_OIDS =
      Set.of(19, 25, 114, 194, 705, 1042, 1043, 2278);

  private final LocalEvaluator evaluator;

  BinaryFormat(LocalEvaluator evaluator) {
    this.evaluator = evaluator;
  }

  /** Returns whether the type's binary format is its text. */
  static boolean isText(int typeOid) {
    return TEXT_TYPE_OIDS.contains(typeOid);
  }

  /** Returns the text of each parameter. {@code formats} is that of a Bind message. */
  List<@Nullable String> decodeParameters(
      List<Integer> typeOids,
      List<byte @Nullable []> values,
      List<Boolean> formats,
      SessionSettings settings) {
    List<@Nullable String> texts = new ArrayList<>();
    Map<Integer, byte[]> unconvertedByIndex = new LinkedHashMap<>();
    for (int index = 0; index < values.size(); index++) {
      byte[] value = values.get(index);
      String text = null;
      if (value != null) {
        boolean isBinary = !formats.isEmpty() && formats.get(index % formats.size());
        text =
            isBinary ? decodeInJava(typeOids.get(index), value) : FrontendMessage.decodeText(value);
        if (text == null) {
          unconvertedByIndex.put(index, value);
        }
      }
      texts.add(text);
    }
    Iterator<String> converted =
        evaluator
            .convertToText(
                unconvertedByIndex.keySet().stream().map(typeOids::get).toList(),
                List.copyOf(unconvertedByIndex.values()),
                settings)
            .iterator();
    unconvertedByIndex.keySet().forEach(index -> texts.set(index, converted.next()));
    return texts;
  }

  /** Returns null for a type that only PostgreSQL converts. */
  private static @Nullable String decodeInJava(int typeOid, byte[] value) {
    if (isText(typeOid)) {
      return FrontendMessage.decodeText(value);
    }
    ByteBuffer bytes = ByteBuffer.wrap(value);
    if (typeOid == INT2 && value.length == Short.BYTES) {
      return Short.toString(bytes.getShort());
    } else if (typeOid == INT4 && value.length == Integer.BYTES) {
      return Integer.toString(bytes.getInt());
    } else if (typeOid == INT8 && value.length == Long.BYTES) {
      return Long.toString(bytes.getLong());
    } else if (typeOid == FLOAT8 && value.length == Double.BYTES) {
      return Double.toString(bytes.getDouble());
    } else if (typeOid == BOOL && value.length == 1) {
      return value[0] == 0 ? "f" : "t";
    } else if (typeOid == DATE && value.length == Integer.BYTES) {
      return formatTime(EPOCH.plusDays(bytes.getInt()), DateTimeFormatter.ISO_LOCAL_DATE, "");
    } else if ((typeOid == TIMESTAMP || typeOid == TIMESTAMPTZ) && value.length == Long.BYTES) {
      return formatTime(
          EPOCH.plus(bytes.getLong(), ChronoUnit.MICROS),
          DateTimeFormatter.ISO_LOCAL_DATE_TIME,
          typeOid == TIMESTAMP ? "" : "+00");
    }
    return null;
  }

  /** Returns null for the infinities, and for years that PostgreSQL spells differently. */
  private static @Nullable String formatTime(
      LocalDateTime time, DateTimeFormatter format, String suffix) {
    return time.getYear() >= 1 && time.getYear() <= 9999 ? format.format(time) + suffix : null;
  }

  /** Returns the rows from {@code startRow} up to {@code endRow} in binary format. */
  TextColumn encodeColumn(
      ResultColumn definition,
      ColumnVector column,
      int startRow,
      int endRow,
      SessionSettings settings) {
    if (!OutputSettings.isLossless(definition.type(), settings)) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "binary results of type %s require DateStyle ISO and extra_float_digits of at least 1"
              .formatted(definition.type().name()));
    }
    ColumnVector values =
        new Batch(column.getRowCount(), List.of(column))
            .sliceRows(startRow, endRow)
            .vectors()
            .getFirst();
    Optional<BinaryType> type = BinaryType.findEncodable(definition.type(), settings);
    if (type.isPresent()) {
      return BinaryEncoder.encodeValues(type.get(), values);
    }
    TextColumn text = values.toText();
    List<String> texts =
        IntStream.range(0, text.getRowCount())
            .mapToObj(text::getString)
            .filter(Objects::nonNull)
            .toList();
    Iterator<byte[]> converted =
        evaluator.convertToBinary(definition.type(), texts, settings).iterator();
    var encoded = new TextColumnBuilder(text.getRowCount());
    for (int row = 0; row < text.getRowCount(); row++) {
      if (text.isNull(row)) {
        encoded.addString(null);
      } else {
        byte[] value = converted.next();
        encoded.appendBytes(value, 0, value.length);
        encoded.finishValue();
      }
    }
    return encoded.build();
  }
}
