package io.crosswind.server.pgwire;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.query.ResultColumn;
import io.crosswind.server.session.LocalEvaluator;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Converts between PostgreSQL's text and binary formats. Frequent types are converted in Java, and
 * all others by the private PostgreSQL.
 */
final class BinaryFormat {
  private static final int INT8 = 20;
  private static final int INT2 = 21;
  private static final int INT4 = 23;

  /** name, text, json, pg_node_tree, unknown, bpchar, varchar and void. */
  private static final Set<Integer> TEXT_TYPE_OIDS =
      Set.of(19, 25, 114, 194, 705, 1042, 1043, 2278);

  /** bool, the integers, oid and numeric. Under some settings, the text of other types is lossy. */
  private static final Set<Integer> SETTING_INDEPENDENT_TYPE_OIDS =
      Set.of(16, INT8, INT2, INT4, 26, 1700);

  private final LocalEvaluator evaluator;

  BinaryFormat(LocalEvaluator evaluator) {
    this.evaluator = evaluator;
  }

  /** Returns whether the type's binary format is its text. */
  static boolean isText(int typeOid) {
    return TEXT_TYPE_OIDS.contains(typeOid);
  }

  String decodeParameter(int typeOid, byte[] value, SessionSettings settings) {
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
    }
    return evaluator.convertToText(typeOid, value, settings);
  }

  /** Returns the rows from {@code startRow} up to {@code endRow} in binary format. */
  TextColumn encodeColumn(
      ResultColumn definition,
      TextColumn text,
      int startRow,
      int endRow,
      SessionSettings settings) {
    if (!settings.equals(settings.toPortable())
        && !SETTING_INDEPENDENT_TYPE_OIDS.contains(definition.typeOid())) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "binary results of type %s require DateStyle ISO and extra_float_digits of at least 1"
              .formatted(definition.type().name()));
    }
    var encoder = new ColumnEncoder(text, startRow, endRow);
    Optional<TextColumn> encoded = encoder.encodeValues(definition.typeOid());
    if (encoded.isPresent()) {
      return encoded.get();
    }
    List<String> values =
        IntStream.range(startRow, endRow)
            .mapToObj(text::getString)
            .filter(Objects::nonNull)
            .toList();
    Iterator<byte[]> converted =
        evaluator.convertToBinary(definition.type(), values, settings).iterator();
    return encoder.collectValues(() -> encoder.appendBytes(converted.next()));
  }
}
