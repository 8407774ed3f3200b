package io.crosswind.testbed.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.ByteSource;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Downloads a result into memory without parsing it, so that the client does not limit the rate.
 * The rows are parsed afterwards.
 */
public final class BulkClient {
  private static final int BLOCK_BYTE_COUNT = 4 << 20;
  private static final int PROTOCOL_VERSION = 3 << 16;
  private static final int PAGE_TAIL_BYTE_COUNT = 64;
  private static final int PARSER_COUNT = 4;
  private static final Pattern NEXT_CURSOR = Pattern.compile("\"next_cursor\":\"([\\w-]+)\"}$");

  /** The bytes of a result as the server sent them. */
  public record Download(long byteCount, RowParser parser) {}

  /** Passes on the rows of a {@link Download}. */
  public interface RowParser {
    void parseRows(Consumer<List<@Nullable String>> rowConsumer) throws IOException;
  }

  private BulkClient() {}

  /** Runs {@code sql} in the simple query protocol. The server must ask for no password. */
  public static Download downloadThroughSql(URI sqlUri, String sql) throws IOException {
    try (var socket = new Socket(sqlUri.getHost(), sqlUri.getPort())) {
      byte[] parameters =
          "user\0%s\0database\0%s\0\0"
              .formatted(sqlUri.getUserInfo(), sqlUri.getPath().substring(1))
              .getBytes(UTF_8);
      byte[] query = (sql + "\0").getBytes(UTF_8);
      ByteBuffer request = ByteBuffer.allocate(parameters.length + query.length + 18);
      request.putInt(8 + parameters.length).putInt(PROTOCOL_VERSION).put(parameters);
      request.put((byte) 'Q').putInt(4 + query.length).put(query);
      request.put((byte) 'X').putInt(4);
      socket.getOutputStream().write(request.array());
      ByteSource response = readAll(socket.getInputStream());
      return new Download(response.size(), rowConsumer -> parseMessages(response, rowConsumer));
    }
  }

  /** Reads the pages of a succeeded query, one after another. */
  public static Download downloadThroughHttp(URI baseUri, String queryId) throws IOException {
    List<ByteSource> pages = new ArrayList<>();
    String parameters = "";
    while (true) {
      URI uri = baseUri.resolve("/v1/queries/" + queryId + "/results" + parameters);
      try (InputStream input = uri.toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
        pages.add(readAll(input));
      }
      ByteSource page = pages.getLast();
      ByteSource tail =
          page.slice(Math.max(0, page.size() - PAGE_TAIL_BYTE_COUNT), PAGE_TAIL_BYTE_COUNT);
      Matcher cursor = NEXT_CURSOR.matcher(tail.asCharSource(US_ASCII).read());
      if (!cursor.find()) {
        return new Download(
            ByteSource.concat(pages).size(), rowConsumer -> parsePages(pages, rowConsumer));
      }
      parameters = "?cursor=" + cursor.group(1);
    }
  }

  public static ByteSource readAll(InputStream input) throws IOException {
    List<ByteSource> blocks = new ArrayList<>();
    int length;
    do {
      byte[] block = new byte[BLOCK_BYTE_COUNT];
      length = input.readNBytes(block, 0, block.length);
      blocks.add(ByteSource.wrap(block).slice(0, length));
    } while (length == BLOCK_BYTE_COUNT);
    return ByteSource.concat(blocks);
  }

  private static void parseMessages(
      ByteSource response, Consumer<List<@Nullable String>> rowConsumer) throws IOException {
    try (var input = new DataInputStream(response.openBufferedStream())) {
      for (int type = input.read(); type >= 0; type = input.read()) {
        ByteBuffer body = ByteBuffer.wrap(input.readNBytes(input.readInt() - Integer.BYTES));
        if (type == 'E') {
          throw new IOException("the server sent an error: " + UTF_8.decode(body));
        } else if (type == 'D') {
          var values = new @Nullable String[body.getShort()];
          for (int index = 0; index < values.length; index++) {
            int length = body.getInt();
            if (length >= 0) {
              values[index] = new String(body.array(), body.position(), length, UTF_8);
              body.position(body.position() + length);
            }
          }
          rowConsumer.accept(Arrays.asList(values));
        }
      }
    }
  }

  private static void parsePages(
      List<ByteSource> pages, Consumer<List<@Nullable String>> rowConsumer) {
    var mapper = new ObjectMapper();
    pages.stream()
        .gather(Gatherers.mapConcurrent(PARSER_COUNT, page -> parsePage(mapper, page)))
        .forEachOrdered(page -> HttpQueryClient.passRows(page, rowConsumer));
  }

  private static JsonNode parsePage(ObjectMapper mapper, ByteSource page) {
    try {
      return mapper.readTree(page.read());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
