package io.crosswind.testbed.fleet;

import io.crosswind.testbed.process.ManagedProcess;
import io.crosswind.testbed.process.PortAllocator;
import io.crosswind.testbed.process.ProcessScope;
import io.crosswind.testbed.wan.Network;
import io.crosswind.testbed.wan.Site;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The resources that all servers and nodes of one fleet share. */
record FleetContext(
    FleetSpec spec, ProcessScope scope, PortAllocator ports, Network network, Path logDirectory) {

  ManagedProcess startProcess(
      String name, Site site, List<String> command, Map<String, String> environment) {
    // With autogroup scheduling, a session gets one share of the CPU. In the testbed's session, all
    // nodes together would weigh as much as one PostgreSQL backend, which has its own.
    List<String> sessionCommand = Stream.concat(Stream.of("setsid"), command.stream()).toList();
    return scope.startProcess(
        name, network.wrapCommand(site, sessionCommand), environment, getLogFile(name));
  }

  Path getLogFile(String processName) {
    return logDirectory.resolve(processName + ".log");
  }

  Site getClientSite() {
    return Site.ofClients(spec.topology().getHomeRegion());
  }
}
