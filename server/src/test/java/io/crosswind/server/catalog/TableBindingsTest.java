package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.schema.TableName;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TableBindingsTest {
  private static final List<TableName> CANDIDATES =
      Stream.of("public", "ops", "archive")
          .flatMap(schema -> Stream.of("x", "y").map(name -> new TableName(schema, name)))
          .toList();

  @Test
  void configuredNameNeverChangesItsTableAndEveryTableHasAnAlias() {
    var random = new Random(1);
    for (int history = 0; history < 300; history++) {
      TableBindings bindings = TableBindings.EMPTY;
      Set<TableName> boundTables = new HashSet<>();
      for (int step = 0; step < 10; step++) {
        List<TableName> tables = CANDIDATES.stream().filter(_ -> random.nextBoolean()).toList();
        TableBindings previous = bindings;
        bindings = bindings.bindTables(tables, Set.of("x"), step, "db", Map.of());
        Optional.ofNullable(bindings.bindings().get("x"))
            .ifPresent(binding -> boundTables.add(binding.table()));
        assertThat(boundTables).hasSizeLessThan(2);
        assertThat(bindings.bindings().values())
            .extracting(TableBindings.Binding::table)
            .containsAll(tables);
        // A node with an empty disk binds later, and yields to the others.
        TableBindings late =
            TableBindings.EMPTY.bindTables(tables, Set.of("x"), step + 1, "db", Map.of());
        if (previous.bindings().containsKey("x")) {
          assertThat(late.mergeBindings(previous).bindings().get("x").table()).isIn(boundTables);
        }
      }
    }
  }

  @Test
  void missingTableIsReplacedOnlyInAnotherDatabase() {
    var moved = List.of(new TableName("public", "x"));
    TableBindings old =
        TableBindings.EMPTY.bindTables(
            List.of(new TableName("ops", "x")), Set.of("x"), 1, "old", Map.of());
    assertThat(
            old.bindTables(moved, Set.of("x"), 2, "old", Map.of())
                .bindings()
                .get("x")
                .table()
                .schema())
        .isEqualTo("ops");
    TableBindings repointed = old.bindTables(moved, Set.of("x"), 2, "new", Map.of());
    assertThat(
            repointed
                .mergeBindings(old)
                .bindTables(moved, Set.of("x"), 3, "new", Map.of())
                .bindings()
                .get("x")
                .table()
                .schema())
        .isEqualTo("public");
  }

  @ParameterizedTest
  @CsvSource({"sales, public", "public, sales"})
  void ambiguousNameKeepsItsTableThroughAnEmptyImport(String firstSchema, String secondSchema) {
    var first = new TableName(firstSchema, "x");
    var second = new TableName(secondSchema, "x");
    List<List<TableName>> imports =
        List.of(
            List.of(first),
            List.of(first, second),
            List.of(),
            List.of(),
            List.of(second),
            List.of(first, second));
    TableBindings bindings = TableBindings.EMPTY;
    for (List<TableName> tables : imports) {
      bindings = bindings.bindTables(tables, Set.of(), 1, "db", Map.of());
      assertThat(bindings.isBoundToOwnName(second)).isFalse();
    }
    assertThat(bindings.isBoundToOwnName(first)).isTrue();
  }

  @Test
  void nameWaitsForItsTableBesideANewOneInAnotherSchema() {
    var own = new TableName("sales", "x");
    var staged = new TableName("staging", "x");
    var granted = new TableName("public", "x");
    for (List<TableName> next : List.of(List.of(staged), List.of(granted, own))) {
      TableBindings bindings = TableBindings.EMPTY;
      for (var tables : List.of(List.of(own), List.<TableName>of(), next, List.of(own, staged))) {
        bindings = bindings.bindTables(tables, Set.of(), 1, "db", Map.of());
        assertThat(bindings.isBoundToOwnName(staged) || bindings.isBoundToOwnName(granted))
            .isFalse();
      }
      assertThat(bindings.isBoundToOwnName(own)).isTrue();
    }
  }

  /** With a negative {@code delayMillis}, the clock of the later gateway is behind. */
  @ParameterizedTest
  @ValueSource(longs = {1, -1})
  void droppedBindingIsNotRestoredByANodeThatMissedItsRemoval(long delayMillis) {
    var draft = new TableName("staging", "x");
    var report = new TableName("public", "x");
    TableBindings stale =
        TableBindings.EMPTY.bindTables(List.of(draft), Set.of(), 5, "db", Map.of());

    TableBindings current =
        stale
            .bindTables(List.of(), Set.of(), 5 + delayMillis, "db", Map.of())
            .bindTables(List.of(report), Set.of(), 5 + delayMillis, "db", Map.of())
            .bindTables(List.of(report, draft), Set.of(), 5 + delayMillis, "db", Map.of());
    assertThat(current.mergeBindings(stale).isBoundToOwnName(report)).isTrue();
    assertThat(stale.mergeBindings(current).isBoundToOwnName(report)).isTrue();
  }
}
