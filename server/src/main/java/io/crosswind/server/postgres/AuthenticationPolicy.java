package io.crosswind.server.postgres;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a client demands of the server's authentication request.
 *
 * @param allowedMethods as in libpq's {@code require_auth}, without negation; null allows any
 */
public record AuthenticationPolicy(
    ChannelBinding channelBinding, @Nullable List<String> allowedMethods) {
  static final AuthenticationPolicy DEFAULT = new AuthenticationPolicy(ChannelBinding.PREFER, null);

  /** The values of libpq's {@code channel_binding}. */
  public enum ChannelBinding {
    DISABLE,
    PREFER,
    REQUIRE
  }
}
