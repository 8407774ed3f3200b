package io.crosswind.testbed.multihost;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.crosswind.testbed.workload.Workload;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** Assigns each region's sources to that region's machines in rotation, on consecutive ports. */
final class SourceHosts {
  @Option(
      names = "--source-host",
      required = true,
      split = ",",
      paramLabel = "REGION=HOST",
      description = "A machine for sources. Each region needs at least one.")
  private List<String> hostTexts = List.of();

  @Option(
      names = "--first-port",
      description = "Each machine uses one port for each of its sources, after this one.")
  private int firstPort = 6000;

  /**
   * Returns the port of the fleet's unused reference server, which precedes those of its sources.
   */
  int getFirstPort() {
    return firstPort;
  }

  Map<Workload.Source, HostAndPort> assignSources(Workload workload) {
    Map<String, Integer> sourceCountsByRegion = new HashMap<>();
    Map<String, Integer> sourceCountsByHost = new HashMap<>();
    Map<Workload.Source, HostAndPort> addresses = new LinkedHashMap<>();
    for (Workload.Source source : workload.sources()) {
      String prefix = source.region() + "=";
      List<String> hosts =
          hostTexts.stream()
              .filter(text -> text.startsWith(prefix))
              .map(text -> text.substring(prefix.length()))
              .toList();
      checkArgument(!hosts.isEmpty(), "no --source-host for region %s", source.region());
      String host =
          hosts.get(
              (sourceCountsByRegion.merge(source.region(), 1, Integer::sum) - 1) % hosts.size());
      addresses.put(
          source,
          HostAndPort.fromParts(host, firstPort + sourceCountsByHost.merge(host, 1, Integer::sum)));
    }
    return addresses;
  }
}
