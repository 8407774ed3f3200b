package io.crosswind.testbed.wan;

import io.crosswind.testbed.process.Commands;
import io.crosswind.testbed.process.TestbedException;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * One site's network namespace, with the address {@code 10.REGION_INDEX.SITE_INDEX.1} on a TUN
 * device. A thread of this process holds it and it has no name, so it needs no cleanup.
 */
final class SiteNamespace {
  static final int SITE_OCTET_INDEX = 2;
  static final int IN_REGION_MTU = 9000;
  private static final int WAN_MTU = 1500;

  private final Site site;
  private final String address;
  private final ExecutorService namespaceThread = Executors.newSingleThreadExecutor();
  private final int tunDescriptor;

  SiteNamespace(Site site, int regionIndex, int siteIndex, String congestionControl) {
    this.site = site;
    address = "10.%d.%d.1".formatted(regionIndex, siteIndex);
    tunDescriptor =
        callInNamespace(() -> {
          Libc.enterNewNetworkNamespace();
          int descriptor = Libc.openTunDevice("wan0");
          configureNetwork(regionIndex, congestionControl);
          return descriptor;
        });
  }

  private void configureNetwork(int regionIndex, String congestionControl) throws IOException {
    // A namespace's default algorithm is limited to the host's allowed list; a route's is not.
    Commands.runCommand(
        List.of("ip", "-batch", "-"),
        """
        link set lo up
        link set wan0 addrgenmode none
        link set wan0 mtu %3$d txqueuelen 20000 up
        address add %1$s/32 dev wan0
        route add 10.%2$d.0.0/16 dev wan0 congctl %5$s
        route add 10.0.0.0/8 dev wan0 mtu %4$d congctl %5$s
        """
            .formatted(address, regionIndex, IN_REGION_MTU, WAN_MTU, congestionControl));
    // Cached metrics would carry one scenario's conditions into the next.
    Files.writeString(Path.of("/proc/sys/net/ipv4/tcp_no_metrics_save"), "1");
  }

  Site getSite() {
    return site;
  }

  int getTunDescriptor() {
    return tunDescriptor;
  }

  WanProtocol.SiteLocation getLocation() {
    Path threadDirectory = callInNamespace(() -> Path.of("/proc/thread-self").toRealPath());
    return new WanProtocol.SiteLocation(address, threadDirectory + "/ns");
  }

  /** Returns an unconnected socket that belongs to this namespace, whichever thread uses it. */
  SocketChannel openSocket() {
    return callInNamespace(() -> SocketChannel.open(StandardProtocolFamily.INET));
  }

  private <T> T callInNamespace(Callable<T> action) {
    try {
      return namespaceThread.submit(action).get();
    } catch (ExecutionException | InterruptedException e) {
      throw new TestbedException("failure in the namespace of " + site.name(), e);
    }
  }
}
