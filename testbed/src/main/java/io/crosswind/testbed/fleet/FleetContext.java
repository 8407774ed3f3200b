package io.crosswind.testbed.fleet;

import io.crosswind.testbed.process.ManagedProcess;
import io.crosswind.testbed.process.PortAllocator;
import io.crosswind.testbed.process.ProcessScope;
import io.crosswind.testbed.wan.Network;
import io.crosswind.testbed.wan.Site;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** The resources that all servers and nodes of one fleet share. */
record FleetContext(
    FleetSpec spec, ProcessScope scope, PortAllocator ports, Network network, Path logDirectory) {

  ManagedProcess startProcess(
      String name, Site site, List<String> command, Map<String, String> environment) {
    return scope.startProcess(
        name, network.wrapCommand(site, command), environment, getLogFile(name));
  }

  Path getLogFile(String processName) {
    return logDirectory.resolve(processName + ".log");
  }

  Site getClientSite() {
    return Site.ofClients(spec.topology().getHomeRegion());
  }
}
