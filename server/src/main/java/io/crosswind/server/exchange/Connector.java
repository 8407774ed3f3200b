package io.crosswind.server.exchange;

import io.crosswind.server.config.ConfigException;
import io.crosswind.server.config.NodeCertificate;
import io.crosswind.server.config.NodeConfig;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Listens and dials. Of two nodes, the one with the smaller ID dials. */
final class Connector {
  private static final int CONNECT_TIMEOUT_MILLIS = 3_000;
  static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 30_000;
  private static final int KEEPALIVE_IDLE_SECONDS = 60;

  private record DialKey(String node, int connectionIndex) {}

  private final Transport transport;
  private final EventLoopGroup eventLoop;
  private final @Nullable SslContext clientTls;
  private final @Nullable SslContext serverTls;
  private final Map<DialKey, CompletableFuture<Boolean>> openDials = new ConcurrentHashMap<>();

  Connector(Transport transport, EventLoopGroup eventLoop, Optional<NodeCertificate> certificate) {
    this.transport = transport;
    this.eventLoop = eventLoop;
    clientTls = certificate.map(files -> files.createPeerContext(true)).orElse(null);
    serverTls = certificate.map(files -> files.createPeerContext(false)).orElse(null);
  }

  void bindListener(NodeConfig node) {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoop)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(createInitializer(serverTls, null, 0))
            .bind(node.listenHost(), node.clusterPort())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new ConfigException(
          "cannot listen on cluster_port %s:%d: %s"
              .formatted(node.listenHost(), node.clusterPort(), binding.cause()),
          binding.cause());
    }
  }

  /** Dials the control connection and, once that is established, the others. */
  void dialMissingConnections(Link link) {
    NodeConfig peer = link.getPeer();
    if (transport.isSuspended()) {
      return;
    }
    if (transport.getLocalNode().compareTo(peer.id()) > 0) {
      if (!link.hasConnection(LinkConnection.CONTROL)) {
        // The peer does not dial while it is connected to another process with this node's ID.
        var _ = transport.probeAddress(link);
      }
      return;
    }
    int connectionCount = link.hasConnection(LinkConnection.CONTROL) ? LinkConnection.COUNT : 1;
    for (int index = 0; index < connectionCount; index++) {
      if (!link.hasConnection(index)) {
        var _ = startDial(peer, index);
      }
    }
  }

  /**
   * Completes when the connection closes. Shares an open connection for {@code connectionIndex}.
   */
  CompletableFuture<Boolean> startDial(NodeConfig peer, int connectionIndex) {
    DialKey key = new DialKey(peer.id(), connectionIndex);
    var closeFuture = new CompletableFuture<Boolean>();
    CompletableFuture<Boolean> existing = openDials.putIfAbsent(key, closeFuture);
    if (existing != null) {
      return existing;
    }
    Runnable onClose =
        () -> {
          openDials.remove(key);
          closeFuture.complete(true);
        };
    // Name resolution blocks, so it must not run on the event loop.
    Thread.startVirtualThread(() -> dialConnection(peer, connectionIndex, onClose));
    return closeFuture;
  }

  private void dialConnection(NodeConfig peer, int connectionIndex, Runnable onClose) {
    InetSocketAddress address = new InetSocketAddress(peer.host(), peer.clusterPort());
    if (address.isUnresolved() || eventLoop.isShuttingDown()) {
      onClose.run();
      return;
    }
    new Bootstrap()
        .group(eventLoop)
        .channel(EpollSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(createInitializer(clientTls, peer.id(), connectionIndex))
        .connect(address)
        .channel()
        .closeFuture()
        .addListener(_ -> onClose.run());
  }

  private ChannelInitializer<Channel> createInitializer(
      @Nullable SslContext tls, @Nullable String dialedNode, int connectionIndex) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
        channel
            .config()
            .setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MILLIS);
        if (tls != null) {
          channel.pipeline().addLast(tls.newHandler(channel.alloc()));
        }
        channel.pipeline().addLast(new ConnectionHandler(transport, dialedNode, connectionIndex));
      }
    };
  }
}
