package io.crosswind.planner.plan;

/** Where a stage runs. */
public sealed interface Site {
  /** Returns the node that runs the stage and holds its output. */
  String node();

  /**
   * Returns how many times this attempt has discarded the site's earlier work. The optimizer passes
   * 0, and {@link ExecutionProgress#bindPlan} assigns the current value.
   */
  int generation();

  /** Returns the name that reports show. */
  default String getName() {
    return switch (this) {
      case Server server -> server.server();
      case Node node -> node.node();
    };
  }

  default Site withGeneration(int newGeneration) {
    return switch (this) {
      case Server server ->
          new Server(server.source(), server.server(), server.node(), newGeneration);
      case Node node -> new Node(node.node(), newGeneration);
    };
  }

  /** One snapshot on a primary or replica, reached through the gateway {@code node}. */
  record Server(String source, String server, String node, int generation) implements Site {}

  /** A node's Java operators and private PostgreSQL. */
  record Node(String node, int generation) implements Site {}
}
