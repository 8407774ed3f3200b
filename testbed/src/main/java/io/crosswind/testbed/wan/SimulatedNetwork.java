package io.crosswind.testbed.wan;

import static com.google.common.base.Preconditions.checkArgument;
import static io.crosswind.testbed.wan.WanProtocol.MAPPER;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.sun.security.auth.module.UnixSystem;
import io.crosswind.testbed.process.Commands;
import io.crosswind.testbed.process.ProcessScope;
import io.crosswind.testbed.process.TestbedException;
import java.io.IOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Starts and controls a {@link WanEmulator} process. */
public final class SimulatedNetwork implements Network {
  private static final int MAX_SITE_COUNT = 256;

  private final List<Site> sites;
  private final Process emulator;
  private final List<WanProtocol.SiteLocation> locations;
  private volatile Topology topology;

  /** Starts the network. It ends with {@code scope}. */
  public SimulatedNetwork(
      ProcessScope scope, Topology topology, List<Site> sites, String congestionControl) {
    checkArgument(sites.size() <= MAX_SITE_COUNT, "expected at most 256 sites, got %s", sites);
    checkArgument(
        congestionControl.matches("\\w+"), "invalid congestion control '%s'", congestionControl);
    this.topology = topology;
    this.sites = List.copyOf(sites);
    List<String> command =
        grantNamespacePrivileges(
            "setsid",
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-XX:+UseZGC",
            "-Xmx1g",
            "-XX:-UsePerfData",
            "-cp",
            getAbsoluteClassPath(),
            WanEmulator.class.getName());
    emulator = scope.startProcess(new ProcessBuilder(command).redirectError(Redirect.INHERIT));
    List<WanProtocol.SetLink> links =
        topology.links().entrySet().stream()
            .map(entry -> new WanProtocol.SetLink(entry.getKey(), entry.getValue()))
            .toList();
    var startup = new WanProtocol.Startup(topology.regions(), sites, links, congestionControl);
    locations = List.of(sendRequest(startup, WanProtocol.SiteLocation[].class));
  }

  /** Returns why this machine cannot create namespaces with TUN devices, if it cannot. */
  public static Optional<String> findUnavailabilityReason() {
    try {
      Commands.runCommand(
          grantNamespacePrivileges("unshare", "--net", "ip", "tuntap", "add", "mode", "tun"), "");
      return Optional.empty();
    } catch (TestbedException e) {
      return Optional.ofNullable(e.getMessage());
    }
  }

  private static List<String> grantNamespacePrivileges(String... command) {
    var result = new ArrayList<String>();
    if (!Commands.isRoot()) {
      result.addAll(List.of("unshare", "--user", "--map-root-user"));
    }
    result.addAll(List.of(command));
    return result;
  }

  private static String getAbsoluteClassPath() {
    return Splitter.on(':')
        .omitEmptyStrings()
        .splitToStream(System.getProperty("java.class.path"))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(":"));
  }

  @Override
  public boolean isSimulated() {
    return true;
  }

  @Override
  public List<Site> getSites() {
    return sites;
  }

  @Override
  public String getAddress(Site site) {
    return locations.get(getSiteIndex(site)).address();
  }

  @Override
  public List<String> wrapCommand(Site site, List<String> command) {
    String directory = locations.get(getSiteIndex(site)).namespaceDirectory();
    var result = new ArrayList<>(List.of("nsenter", "--net=" + directory + "/net"));
    if (!Commands.isRoot()) {
      // The nested user namespace restores the user's own ID: PostgreSQL refuses to run as ID 0.
      var user = new UnixSystem();
      result.addAll(List.of("--user=" + directory + "/user", "--preserve-credentials"));
      result.addAll(
          List.of("unshare", "--map-user=" + user.getUid(), "--map-group=" + user.getGid()));
    }
    result.addAll(command);
    return result;
  }

  @Override
  public int exposePort(Site clientSite, Site serverSite, int port) {
    return sendRequest(
        new WanProtocol.ExposePort(getSiteIndex(clientSite), getAddress(serverSite), port),
        Integer.class);
  }

  @Override
  public Topology getTopology() {
    return topology;
  }

  @Override
  public synchronized void setDirectedLink(Link link, LinkConditions conditions) {
    topology = topology.withDirectedLink(link, conditions);
    sendRequest(new WanProtocol.SetLink(link, conditions), Boolean.class);
  }

  @Override
  public void blockTraffic(Collection<Site> senders, Collection<Site> receivers) {
    sendRequest(
        new WanProtocol.BlockTraffic(
            senders.stream().map(this::getSiteIndex).toList(),
            receivers.stream().map(this::getSiteIndex).toList()),
        Boolean.class);
  }

  @Override
  public void healPartitions() {
    sendRequest(new WanProtocol.HealPartitions(), Boolean.class);
  }

  @Override
  public List<LinkCounters> readCounters() {
    return List.of(sendRequest(new WanProtocol.ReadCounters(), LinkCounters[].class));
  }

  private int getSiteIndex(Site site) {
    int index = sites.indexOf(site);
    checkArgument(index >= 0, "unknown site %s", site);
    return index;
  }

  private synchronized <T> T sendRequest(Object request, Class<T> replyType) {
    try {
      Writer output = emulator.outputWriter(UTF_8);
      output.write(MAPPER.writeValueAsString(request) + "\n");
      output.flush();
      String reply = emulator.inputReader(UTF_8).readLine();
      if (reply == null) {
        throw new TestbedException("the WAN emulator exited; its error is on standard error");
      }
      return MAPPER.readValue(reply, replyType);
    } catch (IOException e) {
      throw new TestbedException("cannot reach the WAN emulator", e);
    }
  }
}
