package io.crosswind.testbed.wan;

/** A network namespace with one address: a node, or a region's databases, or a region's clients. */
public record Site(String name, String region) {
  public static Site ofDatabases(String region) {
    return new Site(region + "-databases", region);
  }

  /** The site of a region's clients and of any other engine that is compared with Crosswind. */
  public static Site ofClients(String region) {
    return new Site(region + "-clients", region);
  }
}
