package io.crosswind.server.source.postgresql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosswind.planner.cost.ResultFormat;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.postgres.ArrayArguments;
import io.crosswind.server.postgres.ArrayLiterals;
import io.crosswind.server.postgres.PackedArray;
import io.crosswind.server.source.SourceStatement;
import java.util.List;
import java.util.Optional;

/** Chooses the form in which a statement's inputs and page range cross the path to its server. */
final class StatementArguments {
  private StatementArguments() {}

  /**
   * The expansion of an array needs the fixed {@code search_path}, which a view does not get. A
   * pooler may rename a prepared statement, so that {@code EXECUTE} would not find it.
   */
  static ArrayArguments encodeArguments(
      SourceStatement statement, PostgresSession session, boolean allowsPacking) {
    double roundTripSeconds = session.getRoundTripSeconds();
    boolean canPack =
        allowsPacking
            && !session.isPooled()
            && (statement.isChunk() || ResultFormat.canHoldResult(statement.expectedByteCount()))
            && statement.tables().stream().noneMatch(table -> table.traits().isView());
    var arguments = new ArrayArguments();
    for (SourceStatement.Input input : statement.inputs()) {
      List<byte[]> literals = ArrayLiterals.encodeColumns(input.batches(), input.columnCount());
      for (int column = 0; column < literals.size(); column++) {
        byte[] literal = literals.get(column);
        Optional<PackedArray> packed =
            canPack && ResultFormat.isArrayPacked(literal.length, roundTripSeconds)
                ? packColumn(input, column)
                : Optional.empty();
        packed.ifPresentOrElse(arguments::addPacked, () -> arguments.addText(literal));
      }
    }
    statement.range().forEach(address -> arguments.addText(address.getBytes(UTF_8)));
    return arguments;
  }

  private static Optional<PackedArray> packColumn(SourceStatement.Input input, int column) {
    return PackedArray.packValues(
        Batch.concatenateColumn(input.batches(), column).toText(),
        input.types().get(column),
        input.isKeySet() && input.columnCount() == 1);
  }
}
