package io.crosswind.server.security;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;

import com.google.common.primitives.Bytes;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.StringPreparation;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A salted password hash in the format of PostgreSQL's {@code pg_authid.rolpassword}. */
public final class ScramVerifier {
  private static final int ITERATION_COUNT = 4096;
  private static final int SALT_LENGTH = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  private static final byte[] DIGEST_KEY = ScramFunctions.salt(32, RANDOM);
  private static final Pattern FORMAT =
      Pattern.compile("SCRAM-SHA-256\\$([1-9]\\d{0,6}):([^$]+)\\$([^:]{44}):(.{44})");

  final int iterationCount;
  final byte[] salt;
  final byte[] storedKey;
  final byte[] serverKey;

  /** A keyed hash of the password once it has matched, which spares deriving the keys again. */
  private volatile byte[] verifiedDigest = new byte[0];

  private ScramVerifier(int iterationCount, byte[] salt, byte[] storedKey, byte[] serverKey) {
    this.iterationCount = iterationCount;
    this.salt = salt;
    this.storedKey = storedKey;
    this.serverKey = serverKey;
  }

  /** Throws IllegalArgumentException if {@code password} is empty after SASLprep. */
  public static ScramVerifier fromPassword(String password) {
    return deriveKeys(password, ScramFunctions.salt(SALT_LENGTH, RANDOM), ITERATION_COUNT);
  }

  static ScramVerifier parse(String text) {
    Matcher parts = FORMAT.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "expected a SCRAM-SHA-256 verifier; set passwords with crosswind add-user");
    }
    Base64.Decoder decoder = Base64.getDecoder();
    return new ScramVerifier(
        Integer.parseInt(parts.group(1)),
        decoder.decode(parts.group(2)),
        decoder.decode(parts.group(3)),
        decoder.decode(parts.group(4)));
  }

  /** Returns a verifier that no password matches, so that an unknown user looks like any other. */
  static ScramVerifier createMock(String userName, byte[] saltKey) {
    byte[] digest =
        ScramFunctions.hmac(SCRAM_SHA_256, saltKey, userName.getBytes(StandardCharsets.UTF_8));
    byte[] key = ScramFunctions.salt(digest.length, RANDOM);
    return new ScramVerifier(ITERATION_COUNT, Arrays.copyOf(digest, SALT_LENGTH), key, key);
  }

  boolean matchesPassword(String password) {
    byte[] digest =
        ScramFunctions.hmac(
            SCRAM_SHA_256,
            DIGEST_KEY,
            Bytes.concat(salt, password.getBytes(StandardCharsets.UTF_8)));
    if (MessageDigest.isEqual(digest, verifiedDigest)) {
      return true;
    }
    boolean isMatch;
    try {
      isMatch =
          MessageDigest.isEqual(storedKey, deriveKeys(password, salt, iterationCount).storedKey);
    } catch (IllegalArgumentException emptyAfterSaslPrep) {
      return false;
    }
    if (isMatch) {
      verifiedDigest = digest;
    }
    return isMatch;
  }

  String formatText() {
    Base64.Encoder encoder = Base64.getEncoder();
    return "SCRAM-SHA-256$%d:%s$%s:%s"
        .formatted(
            iterationCount,
            encoder.encodeToString(salt),
            encoder.encodeToString(storedKey),
            encoder.encodeToString(serverKey));
  }

  private static ScramVerifier deriveKeys(String password, byte[] salt, int iterationCount) {
    byte[] saltedPassword =
        ScramFunctions.saltedPassword(
            SCRAM_SHA_256,
            StringPreparation.POSTGRESQL_PREPARATION,
            password.toCharArray(),
            salt,
            iterationCount);
    return new ScramVerifier(
        iterationCount,
        salt,
        ScramFunctions.storedKey(
            SCRAM_SHA_256, ScramFunctions.clientKey(SCRAM_SHA_256, saltedPassword)),
        ScramFunctions.serverKey(SCRAM_SHA_256, saltedPassword));
  }
}
