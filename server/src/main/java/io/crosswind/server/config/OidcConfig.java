package io.crosswind.server.config;

import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * An OpenID Connect provider whose signed tokens identify users.
 *
 * @param issuer equal to the claim {@code iss}, character by character
 * @param authorityFile null for the JDK's certificate authorities
 */
public record OidcConfig(
    String issuer,
    @Nullable Path authorityFile,
    String audience,
    String userClaim,
    String groupsClaim) {
  static OidcConfig parseSection(YamlValue section) {
    section.checkKeys("issuer", "ca_file", "audience", "user_claim", "groups_claim");
    return new OidcConfig(
        section.getValue("issuer").parseWith(text -> parseHttpsUrl(text).toString()),
        section.findValue("ca_file").map(YamlValue::asPath).orElse(null),
        section.getValue("audience").asString(),
        section.findValue("user_claim").map(YamlValue::asString).orElse("sub"),
        section.findValue("groups_claim").map(YamlValue::asString).orElse("groups"));
  }

  /** Throws IllegalArgumentException. */
  public static URI parseHttpsUrl(String text) {
    URI url = URI.create(text);
    if (!"https".equals(url.getScheme()) || url.getHost() == null) {
      throw new IllegalArgumentException("expected an https:// URL, got \"%s\"".formatted(text));
    }
    return url;
  }
}
