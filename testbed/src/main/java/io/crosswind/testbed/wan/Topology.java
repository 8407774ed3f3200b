package io.crosswind.testbed.wan;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Regions, of which the first is the clients' home, and the conditions of every directed link. */
public record Topology(List<String> regions, Map<Link, LinkConditions> links) {
  private static final LinkConditions IN_REGION = new LinkConditions(2, 0, 0, 10_000);
  private static final List<String> FIVE_REGIONS =
      List.of("us-east", "us-west", "eu", "sa", "apac");
  private static final int[][] FIVE_REGION_RTT_MILLIS = {
    {}, {65}, {85, 140}, {120, 170, 175}, {180, 110, 160, 180}
  };

  public Topology {
    checkArgument(
        !regions.isEmpty() && regions.size() <= 16, "expected 1 to 16 regions, got %s", regions);
    regions = List.copyOf(regions);
    links = ImmutableMap.copyOf(links);
  }

  /** Returns regions with 2 ms inside each, and {@code betweenRegions} on all other links. */
  public static Topology createUniform(List<String> regions, LinkConditions betweenRegions) {
    var links = new LinkedHashMap<Link, LinkConditions>();
    for (String from : regions) {
      for (String to : regions) {
        links.put(new Link(from, to), from.equals(to) ? IN_REGION : betweenRegions);
      }
    }
    return new Topology(regions, links);
  }

  /** Returns us-east, us-west, eu, sa and apac, 65 to 180 ms apart, at 100 Mbit/s without loss. */
  public static Topology createFiveRegions() {
    var conditions = new LinkConditions(0, 0, 0, 100);
    Topology topology = createUniform(FIVE_REGIONS, conditions);
    for (int row = 0; row < FIVE_REGIONS.size(); row++) {
      for (int column = 0; column < row; column++) {
        topology =
            topology.withLink(
                FIVE_REGIONS.get(row),
                FIVE_REGIONS.get(column),
                conditions.withRttMillis(FIVE_REGION_RTT_MILLIS[row][column]));
      }
    }
    return topology;
  }

  public String getHomeRegion() {
    return regions.getFirst();
  }

  public LinkConditions getConditions(Link link) {
    LinkConditions conditions = links.get(link);
    if (conditions == null) {
      throw new IllegalArgumentException(
          "no link from %s to %s; the regions are %s"
              .formatted(link.fromRegion(), link.toRegion(), regions));
    }
    return conditions;
  }

  /** Returns a copy with {@code conditions} in both directions between two regions. */
  public Topology withLink(String firstRegion, String secondRegion, LinkConditions conditions) {
    var link = new Link(firstRegion, secondRegion);
    return withDirectedLink(link, conditions).withDirectedLink(link.reverse(), conditions);
  }

  public Topology withDirectedLink(Link link, LinkConditions conditions) {
    var _ = getConditions(link);
    var changedLinks = new LinkedHashMap<>(links);
    changedLinks.put(link, conditions);
    return new Topology(regions, changedLinks);
  }
}
