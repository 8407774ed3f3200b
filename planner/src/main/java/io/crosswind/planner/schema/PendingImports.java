package io.crosswind.planner.schema;

import java.util.List;
import java.util.Map;

/**
 * The parts of a catalog that are provisional, because a source has never described itself.
 *
 * @param localeSources the sources that together can change the default locale; empty if it is
 *     decided
 * @param sourcesByTable for each table whose column types can still widen, the sources that can
 *     widen them
 */
public record PendingImports(
    List<String> localeSources, Map<TableName, List<String>> sourcesByTable) {
  public static final PendingImports NONE = new PendingImports(List.of(), Map.of());
}
