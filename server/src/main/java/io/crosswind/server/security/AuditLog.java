package io.crosswind.server.security;

import ch.qos.logback.core.ContextBase;
import ch.qos.logback.core.encoder.EchoEncoder;
import ch.qos.logback.core.rolling.FixedWindowRollingPolicy;
import ch.qos.logback.core.rolling.RollingFileAppender;
import ch.qos.logback.core.rolling.SizeBasedTriggeringPolicy;
import ch.qos.logback.core.util.Duration;
import ch.qos.logback.core.util.FileSize;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crosswind.server.config.ConfigException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;

/** Appends one JSON object per line for each login, query and refusal on this node. */
final class AuditLog implements AutoCloseable {
  private static final int FORMAT_VERSION = 1;
  private static final long MAX_FILE_BYTE_COUNT = 100L << 20;
  private static final int MAX_ARCHIVE_COUNT = 10;

  private final RollingFileAppender<String> appender = new RollingFileAppender<>();

  AuditLog(Path file) {
    this(file, MAX_FILE_BYTE_COUNT);
  }

  AuditLog(Path file, long maxFileByteCount) {
    var context = new ContextBase();
    appender.setContext(context);
    appender.setFile(file.toString());
    appender.setEncoder(
        new EchoEncoder<>() {
          @Override
          public byte[] encode(String line) {
            return (line + "\n").getBytes(StandardCharsets.UTF_8);
          }
        });
    var rollingPolicy = new FixedWindowRollingPolicy();
    rollingPolicy.setContext(context);
    rollingPolicy.setParent(appender);
    rollingPolicy.setFileNamePattern(file.toString().replace("%", "\\%") + ".%i");
    rollingPolicy.setMaxIndex(MAX_ARCHIVE_COUNT);
    rollingPolicy.start();
    var triggeringPolicy = new SizeBasedTriggeringPolicy<String>();
    triggeringPolicy.setContext(context);
    triggeringPolicy.setMaxFileSize(new FileSize(maxFileByteCount));
    // By default the size is checked once a minute.
    triggeringPolicy.setCheckIncrement(Duration.buildByMilliseconds(0));
    triggeringPolicy.start();
    appender.setRollingPolicy(rollingPolicy);
    appender.setTriggeringPolicy(triggeringPolicy);
    appender.start();
    if (!appender.isStarted()) {
      throw new ConfigException(file + ": cannot open the audit log for writing");
    }
  }

  void recordEvent(String event, Client client, Map<String, String> details) {
    ObjectNode entry =
        JsonNodeFactory.instance
            .objectNode()
            .put("version", FORMAT_VERSION)
            .put("time", Instant.now().toString())
            .put("event", event)
            .put("user", client.userName())
            .put("protocol", client.protocol())
            .put("address", client.address());
    new TreeMap<>(details).forEach(entry::put);
    appender.doAppend(entry.toString());
  }

  @Override
  public void close() {
    appender.stop();
  }
}
