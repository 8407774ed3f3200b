package io.crosswind.testbed.benchmark;

import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.wan.Link;
import io.crosswind.testbed.wan.LinkConditions;

/** A degradation of one source or link during an interval, in seconds from the trace's start. */
public record Disturbance(double startSeconds, double endSeconds, Effect effect) {

  /** What a disturbance changes. */
  public sealed interface Effect {
    void applyTo(Fleet fleet);

    void revertOn(Fleet fleet);
  }

  /** Background queries that make a server {@code factor} times slower. */
  public record SourceSlowdown(String serverName, double factor) implements Effect {
    @Override
    public void applyTo(Fleet fleet) {
      fleet.getSourceServer(serverName).setSlowdown(factor);
    }

    @Override
    public void revertOn(Fleet fleet) {
      fleet.getSourceServer(serverName).setSlowdown(1);
    }
  }

  /** Other conditions in both directions of a link. */
  public record LinkDegradation(Link link, LinkConditions conditions) implements Effect {
    @Override
    public void applyTo(Fleet fleet) {
      fleet.getNetwork().setLink(link.fromRegion(), link.toRegion(), conditions);
    }

    @Override
    public void revertOn(Fleet fleet) {
      new LinkDegradation(link, fleet.getSpec().topology().getConditions(link)).applyTo(fleet);
    }
  }
}
