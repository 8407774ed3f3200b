package io.crosswind.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.crosswind.server.config.TestConfigs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ViewStoreTest {
  @Test
  void replicatesViewsToEveryNodeAndKeepsThemOverARestart(@TempDir Path directory)
      throws IOException {
    List<String> nodes = List.of("n0", "n1", "n2", "n3");
    var first = new SavedView("first", "ana", "SELECT 1");
    var second = new SavedView("second", "bob", "SELECT 2");
    var replacement = new SavedView("first", "ana", "SELECT 3");
    try (var cluster =
        new TestCluster(
            directory, TestConfigs.createConfig(directory, nodes.size(), "sources: []"))) {
      ViewStore store = cluster.getNode("n1").cluster().getViewStore();
      var changeCount = new AtomicInteger();
      cluster.getNode("n3").cluster().getViewStore().addListener(changeCount::incrementAndGet);
      assertThat(store.compareAndSetView("first", null, first)).isTrue();
      assertThat(store.compareAndSetView("second", null, second)).isTrue();
      assertThat(store.compareAndSetView("first", null, replacement)).isFalse();
      assertThat(store.compareAndSetView("first", first, replacement)).isTrue();
      assertThat(store.listViews()).containsExactly(replacement, second);
      assertThatThrownBy(() ->
              store.compareAndSetView(
                  "long", null, new SavedView("long", "ana", "x".repeat(70_000))))
          .hasMessageContaining("limited to");
      await().atMost(TestCluster.TIMEOUT).until(() -> changeCount.get() > 0);

      nodes.forEach(cluster::stopNode);
      nodes.forEach(cluster::startNode);
      for (String node : nodes) {
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(
                cluster.getNode(node).cluster().getViewStore()::listViews,
                List.of(replacement, second)::equals);
      }
    }
  }
}
