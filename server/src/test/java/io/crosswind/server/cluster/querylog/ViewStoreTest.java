package io.crosswind.server.cluster.querylog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.crosswind.planner.error.QueryError;
import io.crosswind.server.cluster.TestCluster;
import io.crosswind.server.cluster.view.SavedView;
import io.crosswind.server.cluster.view.ViewStore;
import io.crosswind.server.cluster.view.ViewTable;
import io.crosswind.server.cluster.view.ViewTransaction;
import io.crosswind.server.config.TestConfigs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ViewStoreTest {
  @Test
  void rejectsViewBeyondItsOwnersLimit() {
    var table =
        new ViewTable(
            1,
            IntStream.range(0, SavedView.MAX_COUNT_PER_OWNER)
                .mapToObj(index -> createView("v" + index, 1))
                .toList(),
            1);

    assertThat(table.applyTransaction(createSave(createView("extra", 2), SavedView.ABSENT_VERSION)))
        .isEmpty();
    assertThat(table.applyTransaction(createSave(createView("v0", 2), 1))).isPresent();
  }

  @Test
  void replicatesViewsToEveryNodeAndKeepsThemOverARestart(@TempDir Path directory)
      throws IOException {
    List<String> nodes = List.of("n0", "n1", "n2", "n3");
    var first = new SavedView("first", "ana", "SELECT 1", 11, List.of());
    var second = new SavedView("second", "bob", "SELECT 2", 12, List.of());
    var replacement = new SavedView("first", "ana", "SELECT 3", 13, List.of());
    try (var cluster =
        new TestCluster(
            directory, TestConfigs.createConfig(directory, nodes.size(), "sources: []"))) {
      ViewStore store = cluster.getNode("n1").cluster().getViewStore();
      var changeCount = new AtomicInteger();
      cluster.getNode("n3").cluster().getViewStore().addListener(changeCount::incrementAndGet);
      store.commitTransaction(createSave(first, SavedView.ABSENT_VERSION));
      store.commitTransaction(createSave(second, SavedView.ABSENT_VERSION));
      assertConflict(store, createSave(createView("first", 14), SavedView.ABSENT_VERSION));
      store.commitTransaction(createSave(replacement, first.version()));
      assertThat(store.getSnapshot().views()).containsExactly(replacement, second);
      var oversized = new SavedView("long", "ana", "x".repeat(70_000), 15, List.of());
      assertThatThrownBy(
              () -> store.commitTransaction(createSave(oversized, SavedView.ABSENT_VERSION)))
          .hasMessageContaining("limited to");
      await().atMost(TestCluster.TIMEOUT).until(() -> changeCount.get() > 0);

      nodes.forEach(cluster::stopNode);
      nodes.forEach(cluster::startNode);
      for (String node : nodes) {
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(
                () -> cluster.getNode(node).cluster().getViewStore().getSnapshot().views(),
                List.of(replacement, second)::equals);
      }
    }
  }

  @Test
  void commitsAtomicallyAndOnceAndShowsEachCommitOnOtherNodes(@TempDir Path directory)
      throws IOException {
    try (var cluster =
        new TestCluster(directory, TestConfigs.createConfig(directory, 4, "sources: []"))) {
      ViewStore store = cluster.getNode("n1").cluster().getViewStore();
      ViewStore otherStore = cluster.getNode("n3").cluster().getViewStore();
      ViewTransaction creation = createSave(createView("base", 1), SavedView.ABSENT_VERSION);
      store.commitTransaction(creation);
      assertThat(otherStore.readLatestSnapshot().views()).hasSize(1);
      store.commitTransaction(
          createSave(createView("dependent", 2, "base"), SavedView.ABSENT_VERSION));
      assertThat(otherStore.readLatestSnapshot().views()).hasSize(2);

      assertConflict(
          store,
          new ViewTransaction(
              6, Map.of("base", 1L), List.of("base"), List.of(createView("base", 6))));
      assertConflict(store, createSave(createView("base", 3, "dependent"), 1));
      assertConflict(
          store,
          new ViewTransaction(
              4,
              Map.of("base", 1L, "other", SavedView.ABSENT_VERSION),
              List.of("base"),
              List.of(createView("other", 4))));
      store.commitTransaction(
          new ViewTransaction(
              5, Map.of("base", 1L, "dependent", 2L), List.of("base", "dependent"), List.of()));
      store.commitTransaction(creation);
      assertThat(otherStore.readLatestSnapshot().views()).isEmpty();
    }
  }

  private static void assertConflict(ViewStore store, ViewTransaction transaction) {
    assertThatThrownBy(() -> store.commitTransaction(transaction))
        .extracting(failure -> QueryError.fromThrowable(failure).sqlState())
        .isEqualTo("40001");
  }

  static SavedView createView(String name, long version, String... inputNames) {
    return new SavedView(name, "ana", "SELECT 1", version, List.of(inputNames));
  }

  static ViewTransaction createSave(SavedView view, long expectedVersion) {
    return new ViewTransaction(
        view.version(), Map.of(view.name(), expectedVersion), List.of(), List.of(view));
  }
}
