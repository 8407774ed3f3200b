package io.crosswind.testbed.wan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import java.util.List;

/** The requests to the emulator process. Each request and each reply is one line of JSON. */
final class WanProtocol {
  static final ObjectMapper MAPPER =
      new ObjectMapper().disable(SerializationFeature.FAIL_ON_EMPTY_BEANS);

  private WanProtocol() {}

  /** The first line. The reply lists a {@link SiteLocation} per site, in the same order. */
  record Startup(
      List<String> regions, List<Site> sites, List<SetLink> links, String congestionControl) {}

  /** A site's address and the {@code /proc} directory of its namespaces. */
  record SiteLocation(String address, String namespaceDirectory) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.CLASS)
  sealed interface Request {}

  record SetLink(Link link, LinkConditions conditions) implements Request {}

  record BlockTraffic(List<Integer> senderIndexes, List<Integer> receiverIndexes)
      implements Request {}

  record HealPartitions() implements Request {}

  /** The reply is the host's port. */
  record ExposePort(int clientSiteIndex, String address, int port) implements Request {}

  /** The reply is a list of {@link LinkCounters}. */
  record ReadCounters() implements Request {}
}
