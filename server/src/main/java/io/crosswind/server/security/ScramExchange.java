package io.crosswind.server.security;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;
import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256_PLUS;

import com.google.common.primitives.Bytes;
import com.ongres.scram.common.ScramFunctions;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The server's side of one SCRAM-SHA-256 authentication (RFC 5802, RFC 7677). */
public final class ScramExchange {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int NONCE_LENGTH = 24;
  private static final Pattern CLIENT_FIRST =
      Pattern.compile("((n|y|p=tls-server-end-point),,)(n=[^,]*,r=([^,]+)(?:,.*)?)");
  private static final Pattern CLIENT_FINAL = Pattern.compile("(.*),p=([A-Za-z0-9+/]{43}=)");

  private final ScramVerifier verifier;
  private final byte @Nullable [] certificateHash;
  private String transcript = "";
  private String expectedPrefix = "";

  /** {@code certificateHash} is the tls-server-end-point binding, or null without TLS. */
  public ScramExchange(ScramVerifier verifier, byte @Nullable [] certificateHash) {
    this.verifier = verifier;
    this.certificateHash = certificateHash;
  }

  public List<String> listMechanisms() {
    return certificateHash == null
        ? List.of(SCRAM_SHA_256.getName())
        : List.of(SCRAM_SHA_256_PLUS.getName(), SCRAM_SHA_256.getName());
  }

  /** Returns the server-first-message. */
  public String processFirstMessage(String mechanism, String message) {
    Matcher parts = matchMessage(CLIENT_FIRST, message);
    boolean isBound = parts.group(2).startsWith("p");
    // "y" says that the client was not offered channel binding; under TLS, that is a downgrade.
    boolean isDowngraded = parts.group(2).equals("y") && certificateHash != null;
    if (!listMechanisms().contains(mechanism)
        || isBound != mechanism.equals(SCRAM_SHA_256_PLUS.getName())
        || isDowngraded) {
      throw new QueryException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "SCRAM mechanism or channel binding was not offered; expected one of "
              + listMechanisms());
    }
    byte[] binding = parts.group(1).getBytes(StandardCharsets.US_ASCII);
    if (isBound) {
      binding = Bytes.concat(binding, Objects.requireNonNull(certificateHash));
    }
    String nonce = parts.group(4) + ScramFunctions.nonce(NONCE_LENGTH, RANDOM);
    String response =
        "r=%s,s=%s,i=%d".formatted(nonce, encodeBase64(verifier.salt), verifier.iterationCount);
    transcript = parts.group(3) + "," + response;
    expectedPrefix = "c=%s,r=%s,".formatted(encodeBase64(binding), nonce);
    return response;
  }

  /** Returns the server-final-message, or empty if the client's proof is wrong. */
  public Optional<String> processFinalMessage(String message) {
    Matcher parts = matchMessage(CLIENT_FINAL, message);
    String authenticationMessage = transcript + "," + parts.group(1);
    byte[] proof = Base64.getDecoder().decode(parts.group(2));
    if (!message.startsWith(expectedPrefix)
        || !ScramFunctions.verifyClientProof(
            SCRAM_SHA_256, proof, verifier.storedKey, authenticationMessage)) {
      return Optional.empty();
    }
    byte[] signature =
        ScramFunctions.serverSignature(SCRAM_SHA_256, verifier.serverKey, authenticationMessage);
    return Optional.of("v=" + encodeBase64(signature));
  }

  private static Matcher matchMessage(Pattern pattern, String message) {
    Matcher parts = pattern.matcher(message);
    if (!parts.matches()) {
      throw new QueryException(SqlState.PROTOCOL_VIOLATION, "malformed SCRAM message");
    }
    return parts;
  }

  private static String encodeBase64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }
}
