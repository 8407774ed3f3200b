package io.crosswind.server.catalog;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.ServerEnvironment;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.source.SourceSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RenameHistoryTest {
  private static final TableName ORDERS = new TableName("public", "orders");
  private static final TableName OTHER = new TableName("public", "other");

  @Test
  void restoreThatExchangesOidsAndRenumbersColumnsRenamesNothing() {
    SourceSchema previous =
        createSchema(List.of(createId(ORDERS, 1, 1, 3), createId(OTHER, 2, 1, 2)), "name");
    for (long ordersOid : new long[] {1, 2}) {
      SourceSchema restored =
          createSchema(
              List.of(createId(ORDERS, ordersOid, 1, 2), createId(OTHER, 3 - ordersOid, 1, 2)),
              "name");

      assertThat(RenameHistory.recordRenames(previous, restored)).isEqualTo(restored);
    }
  }

  @Test
  void swapOfEqualTablesIsARename() {
    SourceSchema previous =
        createSchema(List.of(createId(ORDERS, 1, 1, 2), createId(OTHER, 2, 1, 2)), "email");
    SourceSchema swapped =
        createSchema(List.of(createId(ORDERS, 2, 1, 2), createId(OTHER, 1, 1, 2)), "email");

    SourceSchema recorded = RenameHistory.recordRenames(previous, swapped);

    assertThat(recorded.tableOids().getLast().formerNames()).containsExactly(ORDERS);
    assertThat(RenameHistory.recordRenames(recorded, swapped)).isEqualTo(recorded);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void historyFollowsTheNamesThroughARestoreToAnotherServer(boolean isEmptyDatabaseImported) {
    var renamed = createId(OTHER, 2, 1, 2).withRenames(List.of(ORDERS), List.of());
    SourceSchema recorded =
        setSystemId(createSchema(List.of(createId(ORDERS, 1, 1, 2), renamed), "email"), "1");
    SourceSchema restored =
        setSystemId(
            createSchema(List.of(createId(ORDERS, 2, 1, 2), createId(OTHER, 1, 1, 2)), "email"),
            "2");
    if (isEmptyDatabaseImported) {
      recorded =
          RenameHistory.recordRenames(
              recorded, restored.withTables(List.of()).withTableOids(List.of()));
    }

    assertThat(RenameHistory.recordRenames(recorded, restored).tableOids())
        .extracting(SourceSchema.TableOid::formerNames)
        .containsExactly(List.of(), List.of(ORDERS));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 3})
  void returnToAServerWithAGapInItsColumnNumbersRenamesNothing(long restoredOid) {
    SourceSchema restored =
        setSystemId(createSchema(List.of(createId(ORDERS, restoredOid, 1, 2)), "name"), "2");
    SourceSchema original =
        setSystemId(createSchema(List.of(createId(ORDERS, 1, 1, 3)), "name"), "1");

    assertThat(RenameHistory.recordRenames(restored, original).tableOids())
        .isEqualTo(original.tableOids());
  }

  @Test
  void renameDuringAnUpgradeThatKeepsTheOidsIsRecorded() {
    SourceSchema previous =
        createSchema(List.of(createId(ORDERS, 1, 1, 2)), "email")
            .withTables(List.of(createTable(ORDERS, "email")));
    SourceSchema upgraded =
        createSchema(List.of(createId(ORDERS, 2, 1, 2), createId(OTHER, 1, 1, 2)), "email");

    assertThat(
            RenameHistory.recordRenames(setSystemId(previous, "1"), setSystemId(upgraded, "2"))
                .tableOids())
        .extracting(SourceSchema.TableOid::formerNames)
        .containsExactly(List.of(), List.of(ORDERS));
  }

  @Test
  void historySurvivesTheAbsenceOfOverAThousandTables() {
    List<SourceSchema.TableOid> ids =
        new ArrayList<>(List.of(createId(OTHER, 1, 1, 2).withRenames(List.of(ORDERS), List.of())));
    for (int oid = 2; oid < 1_100; oid++) {
      ids.add(createId(new TableName("public", "table" + oid), oid, 1, 2));
    }
    List<SourceTable> tables = ids.stream().map(id -> createTable(id.name(), "email")).toList();
    SourceSchema empty = createSchema(List.of(), "email").withTables(List.of());

    SourceSchema recorded =
        RenameHistory.recordRenames(empty.withTables(tables).withTableOids(ids), empty);

    assertThat(recorded.nameHistory().absentTables())
        .hasSize(1_000)
        .extracting(SourceSchema.AbsentTable::id)
        .contains(ids.getFirst());
  }

  private static SourceSchema setSystemId(SourceSchema schema, String systemId) {
    return schema.withHistory(schema.tableOids(), schema.nameHistory().withSystemId(systemId));
  }

  @Test
  void historySurvivesAnImportWithoutTheTable() {
    SourceSchema imported = createSchema(List.of(createId(OTHER, 1, 1, 2)), "email");
    SourceSchema renamed =
        RenameHistory.recordRenames(
            createSchema(List.of(createId(ORDERS, 1, 1, 2)), "email"), imported);
    SourceSchema unreadable =
        RenameHistory.recordRenames(
            renamed, imported.withTables(List.of()).withTableOids(List.of()));

    assertThat(RenameHistory.recordRenames(unreadable, imported)).isEqualTo(renamed);
  }

  @ParameterizedTest
  @CsvSource({
    "id card note, id old note card, old",
    "id card note, id old card note, old",
    "id card note, id card old note, old",
    "id card note, id note card, note",
    "id card note, id card note added, ''",
    "id card note, added id card note, ''",
    "id card note, card note, ''",
    "id pin card, id old_pin old pin card, old"
  })
  void infersTheNewNamesOfAColumnWithoutIdentity(
      String previousNames, String names, String expectedNames) {
    assertThat(
            PossibleRenames.inferRenames(
                    createColumns(previousNames), createColumns(names), /* canMoveColumns= */ false)
                .stream()
                .filter(rename -> rename.formerName().equals("card"))
                .map(SourceSchema.ColumnRename::name)
                .collect(joining(" ")))
        .isEqualTo(expectedNames);
  }

  @Test
  void infersARenameThatMovesAColumnAndExtendsItsName() {
    assertThat(
            PossibleRenames.inferRenames(
                createColumns("id card note"),
                createColumns("id card note old_card"),
                /* canMoveColumns= */ true))
        .contains(new SourceSchema.ColumnRename("card", "old_card"));
  }

  @Test
  @ExpectedToFail(
      value = "the definitions equal those before and after an ADD COLUMN ... AFTER",
      withExceptions = AssertionError.class)
  void infersThatANameHasPassedToTheFollowingColumn() {
    assertThat(
            PossibleRenames.inferReleasedNames(
                createColumns("id amount note"), createColumns("id net amount note")))
        .contains("amount");
  }

  @Test
  @ExpectedToFail(
      value = "the definitions equal those before and after an ADD COLUMN",
      withExceptions = AssertionError.class)
  void infersARenameThatMovesAColumnAndRefillsItsPosition() {
    assertThat(
            PossibleRenames.inferRenames(
                createColumns("id card note"),
                createColumns("id card note old"),
                /* canMoveColumns= */ true))
        .contains(new SourceSchema.ColumnRename("card", "old"));
  }

  @ParameterizedTest
  @CsvSource({
    "id card note, id note, card",
    "id card note, id old note, card",
    "id card note, id old_card card note, card",
    "id card, id old card, card",
    "id card note, id added card note, ''",
    "id card note, id note card, ''",
    "id card note, id old note card, card",
    "id card note, id card note added, ''"
  })
  void infersThatANameHasLeftItsColumn(String previousNames, String names, String expectedName) {
    assertThat(
            PossibleRenames.inferReleasedNames(createColumns(previousNames), createColumns(names))
                .stream()
                .findFirst()
                .orElse(""))
        .isEqualTo(expectedName);
  }

  private static List<Column> createColumns(String names) {
    return Stream.of(names.split(" ", -1))
        .map(name -> new Column(name, ValueType.of("text"), false))
        .toList();
  }

  private static SourceSchema.TableOid createId(
      TableName name, long oid, Integer... columnNumbers) {
    return new SourceSchema.TableOid(
        name, oid, List.of(oid), List.of(columnNumbers), List.of(), List.of(), 0, List.of());
  }

  private static SourceSchema createSchema(List<SourceSchema.TableOid> ids, String otherColumn) {
    return new SourceSchema(
        18,
        "UTF8",
        new DatabaseLocale("C", "C", null),
        List.of(createTable(ORDERS, "email"), createTable(OTHER, otherColumn)),
        List.of(),
        List.of(),
        ServerEnvironment.UNKNOWN,
        true,
        List.of(),
        List.of(),
        ids,
        List.of());
  }

  private static SourceTable createTable(TableName name, String secondColumn) {
    List<Column> columns = createColumns("id " + secondColumn);
    return new SourceTable("s", name, columns, List.of(), List.of(), true, 0, 0, Map.of());
  }
}
