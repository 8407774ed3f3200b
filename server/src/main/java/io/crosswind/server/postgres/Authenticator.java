package io.crosswind.server.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.ongres.scram.client.ScramClient;
import com.ongres.scram.common.ClientFirstMessage;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.ServerFirstMessage;
import com.ongres.scram.common.StringPreparation;
import com.ongres.scram.common.exception.ScramException;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;

/** Answers the server's authentication requests: trust, cleartext, MD5 and SCRAM-SHA-256. */
record Authenticator(ConnectionOptions options, MessageReader reader, MessageWriter writer) {
  private static final int OK = 0;
  private static final int CLEARTEXT = 3;
  private static final int MD5 = 5;
  private static final int SASL = 10;
  private static final int SASL_CONTINUE = 11;
  private static final int SASL_FINAL = 12;
  private static final String SCRAM_MECHANISM = "SCRAM-SHA-256";

  private static final String SCRAM_USER = "*";
  private static final int NONCE_LENGTH = 24;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** A derivation takes thousands of hashes, and a burst opens many connections to each server. */
  private static final LoadingCache<Derivation, byte[]> SALTED_PASSWORDS =
      Caffeine.newBuilder()
          .maximumSize(4_096)
          .executor(Runnable::run)
          .build(Derivation::saltPassword);

  private record Derivation(String password, String base64Salt, int iterationCount) {
    byte[] saltPassword() {
      return ScramFunctions.saltedPassword(
          ScramMechanism.SCRAM_SHA_256,
          StringPreparation.POSTGRESQL_PREPARATION,
          password.toCharArray(),
          Base64.getDecoder().decode(base64Salt),
          iterationCount);
    }
  }

  /** Returns once the server has sent AuthenticationOk. */
  void authenticateUser() throws IOException {
    int method = readRequest();
    switch (method) {
      case OK -> {
        return;
      }
      case CLEARTEXT -> sendResponse(writer.startMessage('p').writeString(getPassword()));
      case MD5 -> {
        String secret = hashMd5((getPassword() + options.user()).getBytes(UTF_8));
        String digest = hashMd5(Bytes.concat(secret.getBytes(UTF_8), reader.readRemainingBytes()));
        sendResponse(writer.startMessage('p').writeString("md5" + digest));
      }
      case SASL -> exchangeScramMessages();
      default ->
          throw new QueryException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "authentication method %d is not supported; use scram-sha-256".formatted(method));
    }
    expectRequest(OK);
  }

  private void exchangeScramMessages() throws IOException {
    String password = getPassword();
    String nonce = ScramFunctions.nonce(NONCE_LENGTH, RANDOM);
    try {
      byte[] first = new ClientFirstMessage(SCRAM_USER, nonce).toString().getBytes(UTF_8);
      sendResponse(
          writer
              .startMessage('p')
              .writeString(SCRAM_MECHANISM)
              .writeInt(first.length)
              .writeBytes(first));
      expectRequest(SASL_CONTINUE);
      String challenge = new String(reader.readRemainingBytes(), UTF_8);
      ServerFirstMessage parsed = ServerFirstMessage.parseFrom(challenge, nonce);
      ScramClient client =
          ScramClient.builder()
              .advertisedMechanisms(List.of(SCRAM_MECHANISM))
              .username(SCRAM_USER)
              .saltedPassword(
                  SALTED_PASSWORDS.get(
                      new Derivation(password, parsed.getSalt(), parsed.getIterationCount())))
              .nonceSupplier(() -> nonce)
              .build();
      // The client is created late, because it needs the salt. This call only advances its state.
      var _ = client.clientFirstMessage();
      client.serverFirstMessage(challenge);
      byte[] proof = client.clientFinalMessage().toString().getBytes(UTF_8);
      sendResponse(writer.startMessage('p').writeBytes(proof));
      expectRequest(SASL_FINAL);
      client.serverFinalMessage(new String(reader.readRemainingBytes(), UTF_8));
    } catch (ScramException failure) {
      throw new IOException("SCRAM authentication failed: " + failure.getMessage(), failure);
    }
  }

  private String getPassword() {
    String password = options.password();
    if (password == null || password.isEmpty()) {
      throw new QueryException(
          SqlState.INVALID_PASSWORD,
          "the server requires a password for user \"%s\", and none is configured"
              .formatted(options.user()));
    }
    return password;
  }

  private int readRequest() throws IOException {
    return switch (reader.readMessage()) {
      case 'R' -> reader.readInt();
      case 'E' -> throw new QueryException(reader.readError());
      default -> throw new IOException("the peer does not speak the PostgreSQL protocol");
    };
  }

  private void expectRequest(int expectedCode) throws IOException {
    int code = readRequest();
    if (code != expectedCode) {
      throw new IOException(
          "expected authentication message %d, got %d".formatted(expectedCode, code));
    }
  }

  private static void sendResponse(MessageWriter message) throws IOException {
    message.finishMessage();
    message.flush();
  }

  @SuppressWarnings("deprecation") // The protocol prescribes MD5.
  private static String hashMd5(byte[] bytes) {
    return Hashing.md5().hashBytes(bytes).toString();
  }
}
