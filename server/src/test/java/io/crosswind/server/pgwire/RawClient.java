package io.crosswind.server.pgwire;

import com.google.common.base.Splitter;
import io.crosswind.server.postgres.MessageWriter;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;

/** Sends protocol messages, and renders the responses so that two servers can be compared. */
public final class RawClient implements AutoCloseable {
  /** The ParameterStatus with which a node detects a disconnect. */
  private static final String PROBE_BODY = "server_encoding\0UTF8\0";

  private final Socket socket;
  private final DataInputStream input;
  private final MessageWriter output;
  private final List<String> notices = new ArrayList<>();
  private boolean isLoggedIn;

  public RawClient(int port) throws IOException {
    this(new Socket(InetAddress.getLoopbackAddress(), port));
  }

  private RawClient(Socket socket) throws IOException {
    this.socket = socket;
    socket.setSoTimeout(90_000);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    output = new MessageWriter(socket.getOutputStream());
  }

  /**
   * Takes over the socket of an idle connection, on which pgjdbc has done TLS and the login. The
   * caller must keep {@code connection} reachable, or pgjdbc closes the socket.
   */
  public static RawClient takeOver(Connection connection) throws Exception {
    Field field = QueryExecutorBase.class.getDeclaredField("pgStream");
    field.setAccessible(true);
    var stream = (PGStream) field.get(connection.unwrap(BaseConnection.class).getQueryExecutor());
    var client = new RawClient(stream.getSocket());
    client.isLoggedIn = true;
    return client;
  }

  static RawClient logIn(int port, String database) throws IOException {
    var client = new RawClient(port);
    client.sendStartup(3 << 16, "user", "reader", "database", database, "TimeZone", "UTC");
    client.readResponses();
    return client;
  }

  public void sendStartup(int version, String... parameters) throws IOException {
    byte[] body = (String.join("\0", parameters) + "\0\0").getBytes(StandardCharsets.UTF_8);
    sendBytes(
        ByteBuffer.allocate(8 + body.length)
            .putInt(8 + body.length)
            .putInt(version)
            .put(body)
            .array());
  }

  public void sendBytes(byte[] bytes) throws IOException {
    output.writeBytes(bytes).flush();
  }

  /** Fields are strings, Integers, Shorts, Characters or byte arrays. */
  public RawClient addMessage(char type, Object... fields) {
    output.startMessage(type);
    for (Object field : fields) {
      switch (field) {
        case String text -> output.writeString(text);
        case Integer number -> output.writeInt(number);
        case Short number -> output.writeShort(number);
        case Character character -> output.writeByte(character);
        default -> output.writeBytes((byte[]) field);
      }
    }
    output.finishMessage();
    return this;
  }

  public RawClient addParse(String name, String sql) {
    return addMessage('P', name, sql, (short) 0);
  }

  public RawClient addBind(String portal, String statement, boolean hasBinaryResults) {
    return addMessage(
        'B',
        portal,
        statement,
        (short) 0,
        (short) 0,
        (short) 1,
        (short) (hasBinaryResults ? 1 : 0));
  }

  public List<String> synchronize() throws IOException {
    return addMessage('S').readResponses();
  }

  public List<String> runQuery(String sql) throws IOException {
    return addMessage('Q', sql).readResponses();
  }

  List<String> getNotices() {
    return notices;
  }

  /** Returns the messages up to ReadyForQuery, or up to the end of the connection. */
  public List<String> readResponses() throws IOException {
    return readResponsesUntil('Z');
  }

  public List<String> readResponsesUntil(char lastType) throws IOException {
    output.flush();
    List<String> responses = new ArrayList<>();
    for (int type = input.read(); type >= 0; type = input.read()) {
      String body = new String(input.readNBytes(input.readInt() - 4), StandardCharsets.ISO_8859_1);
      if (type == 'N' && body.contains("query_id=")) {
        notices.add(getField(body, 'M'));
      } else if (!(isLoggedIn && type == 'S' && body.equals(PROBE_BODY))) {
        responses.add((char) type + " " + renderBody((char) type, body));
      }
      isLoggedIn |= type == 'Z';
      if (type == lastType) {
        break;
      }
    }
    return responses;
  }

  void shutdownOutput() throws IOException {
    output.flush();
    socket.shutdownOutput();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private static String renderBody(char type, String body) {
    String comparable =
        switch (type) {
          case 'E', 'N' ->
              body.contains("CXX000")
                  ? "ERROR XX000 " + getField(body, 'M')
                  : getField(body, 'S') + " " + getField(body, 'C') + " " + getField(body, 'P');
          // Drops each column's origin table and attribute number.
          case 'T' -> body.substring(2).replaceAll("(?s)([^\0]*\0).{6}(.{12})", "$1$2");
          default -> body;
        };
    return comparable
        .chars()
        .mapToObj(code ->
            code >= ' ' && code <= '~' ? Character.toString(code) : "<%02x>".formatted(code))
        .collect(Collectors.joining());
  }

  private static String getField(String body, char code) {
    return Splitter.on('\0')
        .splitToStream(body)
        .filter(field -> field.startsWith(String.valueOf(code)))
        .map(field -> field.substring(1))
        .findFirst()
        .orElse("");
  }
}
