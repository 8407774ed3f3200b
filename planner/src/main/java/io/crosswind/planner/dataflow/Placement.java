package io.crosswind.planner.dataflow;

import io.crosswind.planner.plan.Site;

/**
 * One stage of a fragment.
 *
 * @param share its expected fraction of the fragment's rows and work
 * @param destination the node whose consumer reads it under {@link Routing#SAME_NODE}
 */
public record Placement(Site site, double share, String destination) {
  public Placement(Site site, double share) {
    this(site, share, site.node());
  }

  public static Placement ofNode(String node, double share) {
    return new Placement(new Site.Node(node, 0), share);
  }

  public String node() {
    return site.node();
  }
}
