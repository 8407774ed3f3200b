package io.crosswind.testbed.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Generates small tables with many duplicate and NULL keys, and large ones with skewed keys, and
 * spreads them over sources.
 */
final class SchemaGenerator {
  private static final int SMALL_TABLE_COUNT = 14;
  private static final int LARGE_TABLE_COUNT = 7;

  private final Choices choices;

  /** Joins of the tables that have this placement can run within their partitions. */
  private final Placement sharedPlacement;

  /** {@code declaredColumn} is the index of the partition column, or -1. */
  private record Placement(List<String> sources, int declaredColumn) {}

  SchemaGenerator(long seed) {
    choices = new Choices(seed);
    sharedPlacement = generatePlacement(0, 100);
  }

  List<TestTable> generateTables() {
    return generateTables(ColumnType.ALL, ColumnType.KEY_TYPES);
  }

  List<TestTable> generateTables(List<ColumnType> allTypes, List<ColumnType> allKeyTypes) {
    // Few types in one schema make joins on each of them likely.
    List<ColumnType> types = choices.shuffleItems(allTypes).subList(0, 12);
    List<ColumnType> keyTypes = choices.shuffleItems(allKeyTypes).subList(0, 5);
    return IntStream.range(0, SMALL_TABLE_COUNT + LARGE_TABLE_COUNT)
        .mapToObj(index ->
            generateTable(
                index == 0 ? "Odd \"T\".0" : "t" + index,
                index < SMALL_TABLE_COUNT ? types : keyTypes,
                allTypes.stream().filter(type -> type.kind() == ValueKind.INT).toList()))
        .toList();
  }

  private Placement generatePlacement(int singleSourcePercent, int declaredPercent) {
    int partitionCount = choices.drawChance(singleSourcePercent) ? 1 : choices.drawInt(2, 4);
    List<String> sources =
        choices.shuffleItems(
            choices.drawChance(55) ? TestCluster.ALL_SOURCES : TestCluster.PLAIN_SOURCES);
    boolean isDeclared = partitionCount > 1 && choices.drawChance(declaredPercent);
    return new Placement(
        sources.subList(0, partitionCount), isDeclared ? choices.drawInt(2, 3) : -1);
  }

  private TestTable generateTable(
      String name, List<ColumnType> types, List<ColumnType> integerTypes) {
    List<TestTable.Column> columns = new ArrayList<>();
    boolean isLarge = types.getFirst().isKey();
    columns.add(generateColumn("id", isLarge ? ColumnType.INTEGER_KEY : ColumnType.INTEGER));
    columns.add(
        generateColumn(
            "k", choices.pickItem(isLarge ? ColumnType.KEY_TYPES.subList(0, 2) : integerTypes)));
    columns.add(generateColumn("g", ColumnType.INTEGER));
    columns.add(generateColumn("region", ColumnType.REGION));
    for (ColumnType type :
        choices.shuffleItems(types).subList(0, choices.drawInt(2, isLarge ? 4 : 6))) {
      columns.add(generateColumn(choices.drawChance(10) ? "My " + type.name() : type.name(), type));
    }
    Placement placement = choices.drawChance(35) ? sharedPlacement : generatePlacement(60, 40);
    List<String> sources = placement.sources();
    int partitionCount = sources.size();
    int declaredColumn = placement.declaredColumn();
    boolean hasPrimaryKey = choices.drawChance(60);
    boolean reusesIds = choices.drawChance(50);
    int maxRowCount =
        choices.pickItem(
                    isLarge ? List.of(400, 1500, 3000, 3000, 12_000) : List.of(3, 12, 24, 24, 48))
                / partitionCount
            + 1;
    TestTable.Storage usualStorage =
        choices.drawChance(60)
            ? choices.pickItem(
                List.of(
                    isLarge ? TestTable.Storage.INDEXED : TestTable.Storage.ANALYZED,
                    TestTable.Storage.INFLATED))
            : choices.pickItem(List.of(TestTable.Storage.values()));
    int firstId = 0;
    List<TestTable.Partition> partitions = new ArrayList<>();
    for (int index = 0; index < partitionCount; index++) {
      List<String> declaredValues = new ArrayList<>();
      if (declaredColumn >= 0) {
        List<String> values = columns.get(declaredColumn).type().values();
        for (int value = index; value < values.size(); value += partitionCount) {
          declaredValues.add(values.get(value));
        }
      }
      int rowCount = choices.drawChance(8) ? 0 : choices.drawInt(maxRowCount / 2, maxRowCount);
      List<List<@Nullable String>> rows = new ArrayList<>();
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        List<@Nullable String> row = generateRow(columns);
        if (hasPrimaryKey) {
          row.set(0, Integer.toString(firstId + rowIndex));
        }
        if (declaredColumn >= 0) {
          row.set(declaredColumn, choices.pickItem(declaredValues));
        }
        rows.add(row);
      }
      firstId += reusesIds ? 0 : rowCount;
      partitions.add(
          new TestTable.Partition(
              sources.get(index),
              declaredValues,
              choices.drawChance(75)
                  ? usualStorage
                  : choices.pickItem(List.of(TestTable.Storage.values())),
              choices.drawChance(30) ? choices.shuffleItems(columns) : columns,
              rows));
    }
    String partitionColumn = declaredColumn < 0 ? null : columns.get(declaredColumn).name();
    return new TestTable(name, columns, hasPrimaryKey, partitionColumn, partitions);
  }

  private List<@Nullable String> generateRow(List<TestTable.Column> columns) {
    List<@Nullable String> row = new ArrayList<>();
    for (TestTable.Column column : columns) {
      row.add(
          column.isNullable() && choices.drawChance(column.type().isKey() ? 2 : 12)
              ? null
              : pickValue(column.type()));
    }
    return row;
  }

  private TestTable.Column generateColumn(String name, ColumnType type) {
    return new TestTable.Column(name, type, choices.drawChance(75));
  }

  /** The first keys are far more frequent than the others. */
  private String pickValue(ColumnType type) {
    return choices.pickItem(
        type.isKey() && choices.drawChance(3) ? type.values().subList(0, 8) : type.values());
  }
}
