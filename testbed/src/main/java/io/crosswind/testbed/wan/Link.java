package io.crosswind.testbed.wan;

/** One direction between two regions. Equal regions name the network inside that region. */
public record Link(String fromRegion, String toRegion) {
  public Link reverse() {
    return new Link(toRegion, fromRegion);
  }

  public boolean crossesRegions() {
    return !fromRegion.equals(toRegion);
  }
}
