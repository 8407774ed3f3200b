package io.crosswind.testbed.wan;

import static io.crosswind.testbed.wan.WanProtocol.MAPPER;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * The process that holds the namespaces and forwards packets. It is separate from the testbed's JVM
 * so that it can run in a user namespace, and so that a load generator's pauses do not delay
 * packets.
 */
public final class WanEmulator {
  /** Holds the propagation delay and the full buffer of a 1 Gbit/s link at 180 ms. */
  private static final long RING_BYTES = 40L << 20;

  private final List<SiteNamespace> namespaces = new ArrayList<>();
  private final Map<Link, LinkQueue> queues = new LinkedHashMap<>();
  private final AtomicIntegerArray blockedPairs;

  private WanEmulator(WanProtocol.Startup startup) {
    for (Site site : startup.sites()) {
      int regionIndex = startup.regions().indexOf(site.region());
      namespaces.add(
          new SiteNamespace(site, regionIndex, namespaces.size(), startup.congestionControl()));
    }
    blockedPairs = new AtomicIntegerArray(namespaces.size() * namespaces.size());
    for (WanProtocol.SetLink entry : startup.links()) {
      var random = new SplittableRandom(queues.size());
      var ring = Libc.allocateUninitialized(RING_BYTES);
      queues.put(entry.link(), new LinkQueue(entry.link(), entry.conditions(), ring, random));
    }
    for (String region : startup.regions()) {
      List<LinkQueue> outgoingQueues =
          startup.sites().stream().map(site -> getQueue(new Link(region, site.region()))).toList();
      Thread.ofPlatform()
          .name("forward-" + region)
          .start(new RegionForwarder(region, namespaces, outgoingQueues, blockedPairs));
    }
  }

  /** Serves {@link WanProtocol} on the standard streams, and exits when the input closes. */
  public static void main(String[] arguments) throws IOException {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
      System.err.println("The WAN emulator failed: " + failure);
      Runtime.getRuntime().halt(1);
    });
    prioritizeSession();
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    var emulator = new WanEmulator(MAPPER.readValue(input.readLine(), WanProtocol.Startup.class));
    writeReply(emulator.namespaces.stream().map(SiteNamespace::getLocation).toList());
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      writeReply(emulator.handleRequest(MAPPER.readValue(line, WanProtocol.Request.class)));
    }
    System.exit(0);
  }

  /** With autogroup scheduling, a thread's priority counts only within its own session. */
  private static void prioritizeSession() {
    try {
      Files.writeString(Path.of("/proc/self/autogroup"), "-20");
    } catch (IOException _) {
      // The kernel has no autogroups, or the user is not root.
    }
  }

  private static void writeReply(Object reply) throws IOException {
    System.out.println(MAPPER.writeValueAsString(reply));
  }

  private Object handleRequest(WanProtocol.Request request) throws IOException {
    switch (request) {
      case WanProtocol.SetLink(Link link, LinkConditions conditions) ->
          getQueue(link).setConditions(conditions);
      case WanProtocol.BlockTraffic(List<Integer> senders, List<Integer> receivers) -> {
        for (int sender : senders) {
          receivers.forEach(receiver -> blockedPairs.set(sender * namespaces.size() + receiver, 1));
        }
      }
      case WanProtocol.HealPartitions _ -> {
        for (int index = 0; index < blockedPairs.length(); index++) {
          blockedPairs.set(index, 0);
        }
      }
      case WanProtocol.ExposePort(int clientSiteIndex, String address, int port) -> {
        return new PortRelay(namespaces.get(clientSiteIndex), new InetSocketAddress(address, port))
            .startListening();
      }
      case WanProtocol.ReadCounters _ -> {
        return queues.values().stream().map(LinkQueue::readCounters).toList();
      }
    }
    return true;
  }

  private LinkQueue getQueue(Link link) {
    return Objects.requireNonNull(queues.get(link));
  }
}
