package io.crosswind.server.security;

import com.google.common.base.Throwables;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.JWKSetCacheRefreshEvaluator;
import com.nimbusds.jose.jwk.source.JWKSetSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.jwk.source.RateLimitReachedException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jose.util.ResourceRetriever;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.BadJWTException;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.config.OidcConfig;
import java.io.IOException;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies an OpenID Connect provider's tokens with the public keys that it publishes. */
final class TokenVerifier {
  private static final Logger LOGGER = LoggerFactory.getLogger(TokenVerifier.class);
  private static final int TIMEOUT_MILLIS = 5_000;
  private static final int MAX_DOCUMENT_BYTE_COUNT = 1 << 20;

  /** A token with an unknown key causes at most two downloads of the keys in this time. */
  private static final Duration KEY_DOWNLOAD_INTERVAL = Duration.ofSeconds(5);

  private static final Set<String> ID_TOKEN_CLAIMS = Set.of("nonce", "at_hash", "c_hash");

  private final OidcConfig config;
  private final ResourceRetriever retriever;
  private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();

  private record Token(String userName, List<String> groups, Instant expiry) implements Identity {
    @Override
    public List<String> getGroups() {
      if (!Instant.now().isBefore(expiry)) {
        throw new QueryException(
            SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
            "the OIDC token expired at %s; log in with a new one".formatted(expiry));
      }
      return groups;
    }
  }

  TokenVerifier(OidcConfig config) {
    this.config = config;
    retriever =
        new DefaultResourceRetriever(
            TIMEOUT_MILLIS,
            TIMEOUT_MILLIS,
            MAX_DOCUMENT_BYTE_COUNT,
            /* disconnectAfterUse= */ true,
            TrustedAuthorities.createSocketFactory(config.authorityFile()));
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT,
            new JOSEObjectType("at+jwt"),
            new JOSEObjectType("application/at+jwt"),
            null));
    processor.setJWSKeySelector(
        new JWSVerificationKeySelector<>(
            JWSAlgorithm.Family.SIGNATURE,
            JWKSourceBuilder.create(new PublishedKeys())
                .refreshAheadCache(false)
                .rateLimited(KEY_DOWNLOAD_INTERVAL.toMillis())
                .build()));
    processor.setJWTClaimsSetVerifier(
        new DefaultJWTClaimsVerifier<>(
            config.audience(),
            new JWTClaimsSet.Builder().issuer(config.issuer()).build(),
            Set.of()));
  }

  /** Returns whether {@code password} has the form of a JWT: a JSON header and two more parts. */
  static boolean isToken(String password) {
    return password.matches("ey[\\w-]{10,}+\\.[\\w-]++\\.[\\w-]*+");
  }

  /** Throws SQLSTATE 28P01 for an invalid token, and 57P03 if the keys are unavailable. */
  Identity verifyToken(String token) {
    try {
      SignedJWT signed = SignedJWT.parse(token);
      JWTClaimsSet claims = processor.process(signed, null);
      if (isIdTokenOfAnotherClient(signed.getHeader().getType(), claims)) {
        throw new BadJWTException("it is an ID token that was issued to another client");
      }
      String userName = claims.getStringClaim(config.userClaim());
      if (userName == null || claims.getExpirationTime() == null) {
        throw new BadJWTException("it needs the claims exp and " + config.userClaim());
      }
      Instant expiry = claims.getExpirationTime().toInstant();
      if (!Instant.now().isBefore(expiry)) {
        throw new BadJWTException("Expired JWT");
      }
      return new Token(userName, listGroups(claims), expiry);
    } catch (RateLimitReachedException failure) {
      throw new QueryException(
          QueryError.ofRefusal(
              SqlState.CANNOT_CONNECT_NOW,
              "the token's key is unknown, and the OIDC issuer was asked for its keys just now",
              KEY_DOWNLOAD_INTERVAL.toMillis()),
          failure);
    } catch (KeySourceException failure) {
      LOGGER.warn("{}", describeFailure(failure));
      throw new QueryException(
          QueryError.of(
              SqlState.CANNOT_CONNECT_NOW,
              "the OIDC issuer's keys are unavailable; the node's log has the cause"),
          failure);
    } catch (ParseException | BadJOSEException | JOSEException failure) {
      throw new QueryException(
          QueryError.of(
              SqlState.INVALID_PASSWORD, "the OIDC token is invalid: " + failure.getMessage()),
          failure);
    }
  }

  /** Returns why the issuer's keys cannot be downloaded. */
  Optional<String> findProblem() {
    try {
      var _ = downloadKeys();
      return Optional.empty();
    } catch (KeySourceException failure) {
      return Optional.of(describeFailure(failure));
    }
  }

  /**
   * An access token's {@code azp} names another client too, but that client is then no audience. An
   * ID token must list its client, and may have claims that bind it to the client's login.
   */
  private boolean isIdTokenOfAnotherClient(@Nullable JOSEObjectType type, JWTClaimsSet claims)
      throws ParseException {
    // RFC 9068 marks an access token in its header, and Keycloak in the claim typ.
    if ((type != null && !type.equals(JOSEObjectType.JWT))
        || "Bearer".equals(claims.getClaim("typ"))) {
      return false;
    }
    boolean hasLoginClaim = !Collections.disjoint(claims.getClaims().keySet(), ID_TOKEN_CLAIMS);
    String client = claims.getStringClaim("azp");
    return client == null
        ? hasLoginClaim && claims.getAudience().size() > 1
        : !client.equals(config.audience())
            && (hasLoginClaim || claims.getAudience().contains(client));
  }

  /** Some providers send a single group as a string. */
  private List<String> listGroups(JWTClaimsSet claims) throws ParseException {
    return claims.getClaim(config.groupsClaim()) instanceof String group
        ? List.of(group)
        : Objects.requireNonNullElse(claims.getStringListClaim(config.groupsClaim()), List.of());
  }

  private JWKSet downloadKeys() throws KeySourceException {
    try {
      Map<String, Object> metadata =
          JSONObjectUtils.parse(
              downloadText(
                  config.issuer().replaceFirst("/$", "") + "/.well-known/openid-configuration"));
      if (!config.issuer().equals(metadata.get("issuer"))) {
        throw new KeySourceException("its metadata names the issuer " + metadata.get("issuer"));
      }
      return JWKSet.parse(downloadText(String.valueOf(metadata.get("jwks_uri"))));
    } catch (IOException | ParseException | IllegalArgumentException failure) {
      throw new KeySourceException(failure);
    }
  }

  private String downloadText(String url) throws IOException {
    return retriever.retrieveResource(OidcConfig.parseHttpsUrl(url).toURL()).getContent();
  }

  private String describeFailure(Exception failure) {
    return "security.oidc: %s: %s".formatted(config.issuer(), Throwables.getRootCause(failure));
  }

  private final class PublishedKeys implements JWKSetSource<SecurityContext> {
    @Override
    public JWKSet getJWKSet(
        JWKSetCacheRefreshEvaluator evaluator, long currentTimeMillis, SecurityContext context)
        throws KeySourceException {
      return downloadKeys();
    }

    @Override
    public void close() {}
  }
}
