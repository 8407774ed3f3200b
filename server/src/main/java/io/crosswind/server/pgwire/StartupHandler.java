package io.crosswind.server.pgwire;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.postgres.MessageWriter;
import io.crosswind.server.security.AccessControl;
import io.crosswind.server.security.Client;
import io.crosswind.server.security.ScramExchange;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Takes a new connection through encryption, the start-up message and authentication. */
final class StartupHandler {

  private static final int CANCEL_REQUEST_CODE = 80877102;
  private static final int SSL_REQUEST_CODE = 80877103;
  private static final int GSS_REQUEST_CODE = 80877104;
  private static final int MAJOR_VERSION = 3;
  private static final int AUTHENTICATION_OK = 0;
  private static final int AUTHENTICATION_CLEARTEXT = 3;
  private static final int AUTHENTICATION_SASL = 10;
  private static final int AUTHENTICATION_SASL_CONTINUE = 11;
  private static final int AUTHENTICATION_SASL_FINAL = 12;
  private static final String DATABASE_NAME = "crosswind";
  private static final Pattern OPTION =
      Pattern.compile("\\G\\s*+(?:-c\\s*+|--)([\\w.-]++)=((?:\\\\.|[^\\s\\\\])*+)\\s*+");

  /**
   * An authenticated client and the session parameters that it asked for, in the order in which
   * they apply.
   */
  record Login(Client client, List<Map.Entry<String, String>> parameters) {}

  private final ClientSocket socket;
  private final BackendWriter writer;
  private final AccessControl accessControl;
  private final @Nullable SSLContext tlsContext;

  StartupHandler(
      ClientSocket socket,
      BackendWriter writer,
      AccessControl accessControl,
      @Nullable SSLContext tlsContext) {
    this.socket = socket;
    this.writer = writer;
    this.accessControl = accessControl;
    this.tlsContext = tlsContext;
  }

  /**
   * Returns empty if the connection only carried a cancel request. A draining node refuses the
   * login before authentication, because only then does libpq try its next host.
   */
  Optional<Login> acceptClient(
      Consumer<CancelRequest> cancelHandler, Supplier<Optional<String>> drainReason)
      throws IOException {
    if (tlsContext != null) {
      socket.acceptDirectTls(tlsContext);
    }
    Set<Integer> negotiatedCodes = new HashSet<>();
    while (true) {
      var message = FrontendMessage.readLoginMessage(socket.getInput());
      int code = message.readInt();
      if (code == CANCEL_REQUEST_CODE) {
        cancelHandler.accept(new CancelRequest(message.readInt(), message.readInt()));
        return Optional.empty();
      }
      if ((code != SSL_REQUEST_CODE && code != GSS_REQUEST_CODE) || !negotiatedCodes.add(code)) {
        Map<String, String> parameters = readParameters(code, message);
        drainReason
            .get()
            .ifPresent(reason -> {
              throw new QueryException(SqlState.CANNOT_CONNECT_NOW, reason);
            });
        return Optional.of(logIn(parameters));
      }
      if (code == SSL_REQUEST_CODE && tlsContext != null && !socket.isEncrypted()) {
        socket.createOutput().write('S');
        socket.startTls(tlsContext);
      } else {
        socket.createOutput().write('N');
      }
    }
  }

  private Map<String, String> readParameters(int version, FrontendMessage message) {
    int minorVersion = version & 0xffff;
    if (version >>> 16 != MAJOR_VERSION) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "unsupported frontend protocol %d.%d: server supports 3.0"
              .formatted(version >>> 16, minorVersion));
    }
    Map<String, String> parameters = new LinkedHashMap<>();
    List<String> protocolExtensions = new ArrayList<>();
    for (String name = message.readString(); !name.isEmpty(); name = message.readString()) {
      String value = message.readString();
      if (name.startsWith("_pq_.")) {
        protocolExtensions.add(name);

      } else {
        parameters.put(name, value);
      }
    }
    if (minorVersion > 0 || !protocolExtensions.isEmpty()) {
      MessageWriter negotiation =
          writer
              .startMessage('v')
              .writeInt(MAJOR_VERSION << 16)
              .writeInt(protocolExtensions.size());
      protocolExtensions.forEach(negotiation::writeString);
      writer.finishMessage();
    }
    return parameters;
  }

  /** Parses {@code -c name=value} and {@code --name=value}; a backslash escapes a space. */
  private static List<Map.Entry<String, String>> parseOptions(String options) {
    List<Map.Entry<String, String>> parameters = new ArrayList<>();
    Matcher option = OPTION.matcher(options);
    int end = 0;
    while (option.find()) {
      parameters.add(
          Map.entry(
              option.group(1).replace('-', '_'), option.group(2).replaceAll("\\\\(.)", "$1")));
      end = option.end();
    }
    if (!options.substring(end).isBlank()) {
      throw new QueryException(
          SqlState.SYNTAX_ERROR,
          "invalid connection option \"%s\": expected -c name=value"
              .formatted(options.substring(end)));
    }
    return parameters;
  }

  private Login logIn(Map<String, String> parameters) throws IOException {
    if (tlsContext != null && !socket.isEncrypted()) {
      throw new QueryException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "this server requires TLS: connect with sslmode=verify-full or sslmode=require");
    }
    String userName = Objects.requireNonNullElse(parameters.remove("user"), "");
    String database = Objects.requireNonNullElse(parameters.remove("database"), DATABASE_NAME);
    Client client = accessControl.createClient(userName, "sql", socket.getAddress());
    if (accessControl.needsCleartextPassword(client)) {
      sendAuthentication(AUTHENTICATION_CLEARTEXT, "");
      client = accessControl.verifyPassword(client, readPasswordMessage().readString());
    } else if (accessControl.requiresPassword()) {
      authenticateClient(client);
    }
    accessControl.recordLogin(client);
    writer.startMessage('R').writeInt(AUTHENTICATION_OK);
    writer.finishMessage();
    if (!database.equals(DATABASE_NAME)) {
      throw new QueryException(
          SqlState.INVALID_CATALOG_NAME,
          "database \"%s\" does not exist: the only database is \"%s\""
              .formatted(database, DATABASE_NAME));
    }
    // As in PostgreSQL, the options come first: DateStyle=ISO then keeps their field order.
    List<Map.Entry<String, String>> assignments =
        parseOptions(Objects.requireNonNullElse(parameters.remove("options"), ""));
    assignments.addAll(parameters.entrySet());
    return new Login(client, assignments);
  }

  private void authenticateClient(Client client) throws IOException {
    var scram = new ScramExchange(accessControl.getVerifier(client), socket.getCertificateHash());
    sendAuthentication(AUTHENTICATION_SASL, String.join("\0", scram.listMechanisms()) + "\0\0");
    FrontendMessage first = readPasswordMessage();
    String mechanism = first.readString();
    first.readInt();
    sendAuthentication(
        AUTHENTICATION_SASL_CONTINUE,
        scram.processFirstMessage(
            mechanism, FrontendMessage.decodeText(first.readRemainingBytes())));
    String proof = FrontendMessage.decodeText(readPasswordMessage().readRemainingBytes());
    String signature = accessControl.attemptLogin(client, () -> scram.processFinalMessage(proof));
    sendAuthentication(AUTHENTICATION_SASL_FINAL, signature);
  }

  private FrontendMessage readPasswordMessage() throws IOException {
    int type = socket.getInput().readUnsignedByte();
    if (type != 'p') {
      throw new QueryException(
          SqlState.PROTOCOL_VIOLATION,
          "expected a password or SASL response, got message type %d".formatted(type));
    }
    return FrontendMessage.readLoginMessage(socket.getInput());
  }

  private void sendAuthentication(int code, String data) {
    writer.startMessage('R').writeInt(code).writeBytes(data.getBytes(StandardCharsets.UTF_8));
    writer.finishMessage();
    writer.flush();
  }
}
