package io.crosswind.server.admission;

import io.crosswind.planner.plan.Site;

/** A site or a directed link at which queries can wait. */
sealed interface Resource {
  /** Returns the text that names the resource in a refusal. */
  String formatName();

  /** A server's gateway queues its statements, so a query need not wait for it before its start. */
  default boolean isServer() {
    return this instanceof SiteResource(Site.Server _);
  }

  /** {@code site} is at generation 0. */
  record SiteResource(Site site) implements Resource {
    @Override
    public String formatName() {
      return "%s \"%s\"".formatted(site instanceof Site.Server ? "server" : "node", site.getName());
    }
  }

  /** The endpoints are regions, whose nodes and servers share a link, or sites of one region. */
  record LinkResource(String sender, String receiver) implements Resource {
    @Override
    public String formatName() {
      return "the link from \"%s\" to \"%s\"".formatted(sender, receiver);
    }
  }
}
