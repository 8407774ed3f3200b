package io.crosswind.server.source.mysql;

import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;

/**
 * Gives the driver the socket of the current login. The driver can end a running statement only
 * through a further connection, whereas that socket closes at once.
 */
public final class LoginSocketFactory extends SocketFactory {
  static final ScopedValue<Socket> SOCKET = ScopedValue.newInstance();

  @Override
  public Socket createSocket() {
    return SOCKET.get();
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw createRefusal();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localAddress, int localPort) {
    throw createRefusal();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw createRefusal();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localAddress, int localPort) {
    throw createRefusal();
  }

  private static UnsupportedOperationException createRefusal() {
    return new UnsupportedOperationException("the driver connects an unconnected socket itself");
  }
}
