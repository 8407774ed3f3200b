package io.crosswind.server.sql.session;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.server.query.ResultColumn;
import io.crosswind.server.sql.evaluation.LocalEvaluator;
import io.crosswind.server.sql.parser.Statement;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Decides which of a new portal's columns its query returns in the binary format. */
final class PortalFormats {
  private PortalFormats() {}

  static void chooseForStatement(Portal portal, SessionObjects objects, Catalog catalog) {
    List<ResultColumn> columns = portal.getColumns();
    BitSet binaryColumns = new BitSet();
    IntStream.range(0, columns.size()).filter(portal::isBinary).forEach(binaryColumns::set);
    portal.forwardsRowText =
        IntStream.range(0, columns.size())
            .filter(portal::isBinary)
            .mapToObj(columns::get)
            .allMatch(
                column -> Integer.toUnsignedLong(column.typeOid()) < LocalEvaluator.FIRST_USER_OID);
    portal.byteaColumns =
        portal.getStatement() instanceof Statement.Fetch fetch
                && !fetch.isMove()
                && !objects.getPortal(fetch.cursor()).includesText
            ? objects.getPortal(fetch.cursor()).byteaColumns
            : BinaryColumnRewriter.selectColumns(columns, binaryColumns, catalog);
    if (!portal.byteaColumns.stream().allMatch(portal::isBinary)) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED, "cannot fetch the row values of a binary cursor as text");
    }
  }

  /** A cursor may be fetched in either format. */
  static void chooseForCursor(Portal cursor, boolean isBinary, Catalog catalog) {
    List<ResultColumn> columns = cursor.getColumns();
    List<Integer> unparsableColumns =
        BinaryColumnRewriter.selectColumns(
            columns, Portal.expandFormats(List.of(true), columns), catalog);
    cursor.includesText =
        !unparsableColumns.isEmpty()
            && BinaryColumnRewriter.canSendAllTypes(cursor.prepared.getQuery());
    cursor.byteaColumns = isBinary || cursor.includesText ? unparsableColumns : List.of();
  }
}
