package io.crosswind.testbed.analyst;

import static io.crosswind.testbed.workload.Distributions.createRowRandom;
import static io.crosswind.testbed.workload.Distributions.drawBoolean;
import static io.crosswind.testbed.workload.Distributions.drawSkewed;
import static java.util.stream.Collectors.joining;

import io.crosswind.testbed.analyst.Entity.Location;
import io.crosswind.testbed.analyst.RowModel.Row;
import io.crosswind.testbed.workload.Table;
import io.crosswind.testbed.workload.Workload;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns entities into tables on sources. The first source of each region holds unpartitioned
 * tables, and its other sources are divided between the two partitionings.
 */
record TableFactory(RowModel model, List<Workload.Source> sources, List<String> regions) {
  private static final List<String> WORDS =
      List.of(
          "checked",
          "pending",
          "manual",
          "review",
          "urgent",
          "second",
          "notice",
          "on",
          "hold",
          "confirmed",
          "by",
          "phone",
          "partial",
          "revised",
          "weekend",
          "standard");

  private record Column(
      String name,
      String type,
      boolean hasIndex,
      BiFunction<Row, RandomGenerator, @Nullable Object> valueGenerator) {}

  Table createTable(Entity entity) {
    List<Column> columns = listColumns(entity);
    var definition =
        new Table.Definition(
            entity.name(),
            columns.stream()
                .map(column -> column.name() + " " + column.type())
                .collect(joining(", ")),
            entity.columns().key(),
            columns.stream().filter(Column::hasIndex).map(Column::name).toList());
    List<String> branchSources =
        IntStream.range(0, model.branchCount())
            .mapToObj(branchIndex -> selectSource(entity.location(), branchIndex))
            .toList();
    List<String> sourceNames = branchSources.stream().distinct().toList();
    int[] partitionIndexes = branchSources.stream().mapToInt(sourceNames::indexOf).toArray();
    int groupCount = model.countGroups(entity);
    Table.Rows rows =
        Table.Rows.generateForIds(
            groupCount,
            (id, sink) -> {
              for (Row row : model.listRows(entity, entity.isEvent() ? groupCount - id : id - 1)) {
                sink.addRow(
                    partitionIndexes[row.branchIndex()], createValues(entity, columns, row));
              }
            });
    if (!entity.location().isPartitioned() || !model.schema().declaresPartitionValues) {
      return Table.createInSources(definition, sourceNames, rows);
    }
    List<Table.Partition> partitions =
        sourceNames.stream()
            .map(name ->
                new Table.Partition(
                    name,
                    IntStream.range(0, branchSources.size())
                        .filter(branchIndex -> branchSources.get(branchIndex).equals(name))
                        .mapToObj(RowModel::formatBranch)
                        .toList()))
            .toList();
    return new Table(definition, model.schema().partitionColumn, partitions, rows);
  }

  private @Nullable Object[] createValues(Entity entity, List<Column> columns, Row row) {
    RandomGenerator random =
        createRowRandom(model.seed(), entity.name() + "_values", row.ordinal());
    var values = new @Nullable Object[columns.size()];
    for (int index = 0; index < values.length; index++) {
      values[index] = columns.get(index).valueGenerator().apply(row, random);
    }
    return values;
  }

  private String selectSource(Location location, int branchIndex) {
    if (!location.isPartitioned()) {
      return sources.get(List.of(Location.values()).indexOf(location)).name();
    }
    String region = regions.get(branchIndex % regions.size());
    List<Workload.Source> candidates =
        sources.stream().filter(source -> source.region().equals(region)).toList();
    if (candidates.size() > 1) {
      candidates = candidates.subList(1, candidates.size());
    }
    if (candidates.size() > 1) {
      int middle = candidates.size() / 2;
      candidates =
          location == Location.FIRST_PARTITIONING
              ? candidates.subList(0, middle)
              : candidates.subList(middle, candidates.size());
    }
    return candidates.get(branchIndex / regions.size() % candidates.size()).name();
  }

  private List<Column> listColumns(Entity entity) {
    Entity.Columns names = entity.columns();
    String keyType = model.schema().keyType.getSqlName();
    var columns = new ArrayList<Column>();
    columns.add(
        new Column(
            names.key(), keyType, false, (row, _) -> model.formatKey(entity, row.ordinal())));
    Entity parent = entity.findParent();
    if (parent != null) {
      columns.add(
          new Column(
              parent.columns().key(),
              keyType + " NOT NULL",
              true,
              (row, _) -> model.formatKey(parent, row.parentOrdinal())));
    }
    Entity referenced = entity.referencedEntity();
    if (referenced != null) {
      columns.add(
          new Column(
              referenced.columns().key(),
              keyType,
              true,
              (row, random) ->
                  drawBoolean(random, 0.005)
                      ? null
                      : model.formatKey(referenced, row.referenceOrdinal())));
    }
    if (entity.selfReferenceColumn() != null) {
      columns.add(
          new Column(
              entity.selfReferenceColumn(),
              keyType,
              true,
              (row, random) -> drawSelfReference(entity, row, random)));
    }
    if (entity.arrayColumn() != null) {
      columns.add(
          new Column(
              entity.arrayColumn(), keyType + "[]", false, (_, random) -> drawKeyArray(random)));
    }
    if (entity.location().isPartitioned()) {
      columns.add(
          new Column(
              model.schema().partitionColumn,
              "text NOT NULL",
              false,
              (row, _) -> RowModel.formatBranch(row.branchIndex())));
    }
    columns.add(
        new Column(
            names.label(),
            "text NOT NULL",
            entity.hasLabelIndex(),
            (row, _) -> RowModel.formatLabel(entity, row.ordinal())));
    columns.add(
        new Column(
            names.category(),
            "text NOT NULL",
            false,
            (_, random) -> drawSkewed(random, RowModel.CATEGORIES)));
    columns.add(
        new Column(
            names.amount(),
            "numeric(12,2)",
            false,
            (_, random) ->
                drawBoolean(random, 0.01)
                    ? null
                    : BigDecimal.valueOf((long) (random.nextExponential() * 50_000), 2)));
    columns.add(
        new Column(names.time(), "timestamp NOT NULL", entity.isEvent(), (row, _) -> row.time()));
    columns.add(
        new Column(
            "remark",
            "text",
            false,
            (_, random) ->
                Stream.generate(() -> drawSkewed(random, WORDS))
                    .limit(random.nextInt(2, 9))
                    .collect(joining(" "))));
    return columns;
  }

  /** An event follows a slightly older one; master data forms trees of up to 20 rows. */
  private @Nullable String drawSelfReference(Entity entity, Row row, RandomGenerator random) {
    if (entity.isEvent()) {
      long ordinal = row.ordinal() + random.nextInt(1, 4_000);
      return drawBoolean(random, 0.7) && ordinal < model.countGroups(entity)
          ? model.formatKey(entity, ordinal)
          : null;
    }
    long treeIndex = row.ordinal() % 20;
    return treeIndex == 0
        ? null
        : model.formatKey(entity, row.ordinal() - treeIndex + (treeIndex - 1) / 2);
  }

  private String drawKeyArray(RandomGenerator random) {
    Entity root = model.schema().getRootEvent();
    return Stream.generate(() -> model.formatKey(root, random.nextInt(model.countGroups(root))))
        .limit(random.nextInt(1, 6))
        .collect(joining(",", "{", "}"));
  }
}
