package io.crosswind.server.http;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/queries}.
 *
 * @param parameters the values of {@code $1}, {@code $2}, ... as PostgreSQL's text
 * @param settings session parameters, as for SET
 */
record Submission(String sql, List<@Nullable String> parameters, Map<String, String> settings) {
  private static final List<String> KEYS = List.of("sql", "parameters", "settings");
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  /** Returns the numbers of parameters and settings as strings, exactly as they are written. */
  private static final class NumberTextParser extends JsonParserDelegate {
    NumberTextParser(JsonParser parser) {
      super(parser);
    }

    @Override
    public @Nullable JsonToken nextToken() throws IOException {
      JsonToken token = super.nextToken();
      return token != null && token.isNumeric() && getParsingContext().getNestingDepth() > 1
          ? JsonToken.VALUE_STRING
          : token;
    }
  }

  static Submission parseBody(byte[] body) {
    JsonNode root;
    try (var parser = new NumberTextParser(MAPPER.createParser(body))) {
      root = Objects.requireNonNullElse(MAPPER.readTree(parser), MAPPER.missingNode());
    } catch (IOException failure) {
      String reason =
          failure instanceof JacksonException json
              ? json.getOriginalMessage()
              : failure.getMessage();
      throw new QueryException(
          QueryError.of(
              SqlState.INVALID_PARAMETER_VALUE, "the request body is not valid JSON: " + reason),
          failure);
    }
    checkCondition(
        root.path("sql").isTextual(), "the request body must be an object with the string \"sql\"");
    root.fieldNames()
        .forEachRemaining(key ->
            checkCondition(
                KEYS.contains(key), "unknown key \"%s\"; expected one of %s".formatted(key, KEYS)));
    checkCondition(
        !root.has("parameters") || root.get("parameters").isArray(),
        "\"parameters\" must be an array");
    checkCondition(
        !root.has("settings") || root.get("settings").isObject(), "\"settings\" must be an object");
    List<@Nullable String> parameters = new ArrayList<>();
    root.path("parameters")
        .forEach(value -> parameters.add(value.isNull() ? null : readText(value)));
    Map<String, String> settings = new LinkedHashMap<>();
    root.path("settings").forEachEntry((name, value) -> settings.put(name, readText(value)));
    return new Submission(readText(root.get("sql")), parameters, settings);
  }

  private static String readText(JsonNode value) {
    checkCondition(
        value.isValueNode(), "expected a string, number or Boolean, got " + value.getNodeType());
    String text = value.asText();
    checkCondition(
        text.indexOf('\0') < 0 && StandardCharsets.UTF_8.newEncoder().canEncode(text),
        "text must not contain U+0000 or an unpaired surrogate");
    return text;
  }

  private static void checkCondition(boolean isMet, String problem) {
    if (!isMet) {
      throw new QueryException(SqlState.INVALID_PARAMETER_VALUE, problem);
    }
  }
}
