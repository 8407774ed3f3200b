package io.crosswind.server.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.ongres.scram.client.ScramClient;
import com.ongres.scram.common.ClientFirstMessage;
import com.ongres.scram.common.Gs2CbindFlag;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.ServerFirstMessage;
import com.ongres.scram.common.StringPreparation;
import com.ongres.scram.common.exception.ScramException;
import com.ongres.scram.common.util.TlsServerEndpoint;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.postgres.AuthenticationPolicy.ChannelBinding;
import java.io.IOException;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.security.cert.CertificateEncodingException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers the server's authentication requests: trust, cleartext, MD5 and SCRAM-SHA-256 with or
 * without channel binding. Nothing is sent for a method that the policy excludes.
 *
 * @param serverCertificate null without TLS
 */
record Authenticator(
    ConnectionOptions options,
    @Nullable X509Certificate serverCertificate,
    MessageReader reader,
    MessageWriter writer) {
  private static final int OK = 0;
  private static final int CLEARTEXT = 3;
  private static final int MD5 = 5;
  private static final int SASL = 10;
  private static final int SASL_CONTINUE = 11;
  private static final int SASL_FINAL = 12;
  private static final String SCRAM_MECHANISM = "SCRAM-SHA-256";
  private static final String BOUND_SCRAM_MECHANISM = "SCRAM-SHA-256-PLUS";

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
        checkMethod("none", false);
        return;
      }
      case CLEARTEXT -> {
        checkMethod("password", false);
        sendResponse(writer.startMessage('p').writeString(getPassword()));
      }
      case MD5 -> {
        checkMethod("md5", false);
        String secret = hashMd5((getPassword() + options.user()).getBytes(UTF_8));
        String digest = hashMd5(Bytes.concat(secret.getBytes(UTF_8), reader.readRemainingBytes()));
        sendResponse(writer.startMessage('p').writeString("md5" + digest));
      }
      case SASL -> exchangeScramMessages(readMechanisms());
      default ->
          throw new QueryException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "authentication method %d is not supported; use scram-sha-256".formatted(method));
    }
    expectRequest(OK);
  }

  private void checkMethod(String method, boolean bindsChannel) {
    List<String> allowedMethods = options.authentication().allowedMethods();
    if (allowedMethods != null && !allowedMethods.contains(method)) {
      throw new QueryException(
          SqlState.INVALID_PASSWORD,
          "the server's authentication method is \"%s\", but require_auth allows only %s"
              .formatted(method, allowedMethods));
    }
    if (options.authentication().channelBinding() == ChannelBinding.REQUIRE && !bindsChannel) {
      throw new QueryException(
          SqlState.INVALID_PASSWORD,
          ("channel_binding=require needs scram-sha-256 over TLS with an RSA or ECDSA certificate,"
                  + " but the server uses \"%s\" without channel binding")
              .formatted(method));
    }
  }

  private List<String> readMechanisms() {
    List<String> mechanisms = new ArrayList<>();
    for (String name = reader.readString(); !name.isEmpty(); name = reader.readString()) {
      mechanisms.add(name);
    }
    return mechanisms;
  }

  /** Returns null if this client does not bind the channel. */
  private byte @Nullable [] hashCertificate() throws IOException {
    if (serverCertificate == null
        || options.authentication().channelBinding() == ChannelBinding.DISABLE) {
      return null;
    }
    try {
      return TlsServerEndpoint.getChannelBindingHash(serverCertificate);
    } catch (NoSuchAlgorithmException _) {
      // RFC 5929 defines no binding for a signature without a hash function, such as Ed25519.
      if (options.endpoint() instanceof Endpoint.Tcp tcp
          && tcp.tlsMode() == Endpoint.TlsMode.VERIFY_FULL) {
        return null;
      }
      // An impostor could present such a certificate in order to relay the login.
      throw new QueryException(
          SqlState.INVALID_PASSWORD,
          ("the server's certificate is signed with %s, which has no channel binding;"
                  + " use sslmode=verify-full, or channel_binding=disable")
              .formatted(serverCertificate.getSigAlgName()));
    } catch (CertificateEncodingException failure) {
      throw new IOException("cannot encode the server's certificate", failure);
    }
  }

  private void exchangeScramMessages(List<String> mechanisms) throws IOException {
    byte[] certificateHash = hashCertificate();
    boolean bindsChannel = certificateHash != null && mechanisms.contains(BOUND_SCRAM_MECHANISM);
    String mechanism = bindsChannel ? BOUND_SCRAM_MECHANISM : SCRAM_MECHANISM;
    if (!mechanisms.contains(mechanism)) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the SASL mechanisms %s are not supported; use scram-sha-256".formatted(mechanisms));
    }
    checkMethod("scram-sha-256", bindsChannel);
    String password = getPassword();
    String nonce = ScramFunctions.nonce(NONCE_LENGTH, RANDOM);
    // By CLIENT_YES_SERVER_NOT, a server detects that its offer of channel binding was removed.
    Gs2CbindFlag flag =
        bindsChannel
            ? Gs2CbindFlag.CHANNEL_BINDING_REQUIRED
            : certificateHash != null
                ? Gs2CbindFlag.CLIENT_YES_SERVER_NOT
                : Gs2CbindFlag.CLIENT_NOT;
    String bindingType = bindsChannel ? TlsServerEndpoint.TLS_SERVER_END_POINT : null;
    try {
      byte[] first =
          new ClientFirstMessage(flag, bindingType, null, SCRAM_USER, nonce)
              .toString()
              .getBytes(UTF_8);
      sendResponse(
          writer.startMessage('p').writeString(mechanism).writeInt(first.length).writeBytes(first));
      expectRequest(SASL_CONTINUE);
      String challenge = new String(reader.readRemainingBytes(), UTF_8);
      ServerFirstMessage parsed = ServerFirstMessage.parseFrom(challenge, nonce);
      ScramClient client =
          ScramClient.builder()
              .advertisedMechanisms(List.of(mechanism))
              .username(SCRAM_USER)
              .saltedPassword(
                  SALTED_PASSWORDS.get(
                      new Derivation(password, parsed.getSalt(), parsed.getIterationCount())))
              .channelBinding(
                  certificateHash == null ? null : TlsServerEndpoint.TLS_SERVER_END_POINT,
                  certificateHash)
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
