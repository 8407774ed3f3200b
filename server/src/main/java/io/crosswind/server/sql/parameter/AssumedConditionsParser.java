package io.crosswind.server.sql.parameter;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.base.Throwables;
import io.crosswind.planner.cost.AssumedConditions;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;

/** Reads the JSON value of {@code crosswind.assumed_conditions}. */
public final class AssumedConditionsParser {
  /** Each assignment of a query carries the conditions to its node. */
  private static final int MAX_LENGTH = 32_000;

  private static final ObjectReader READER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .defaultSetterInfo(JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
          .build()
          .readerFor(AssumedConditions.class);

  private AssumedConditionsParser() {}

  /** The empty text assumes nothing. Throws 22023 for any other that is not valid. */
  public static AssumedConditions parseConditions(String text) {
    if (text.isBlank()) {
      return AssumedConditions.NONE;
    }
    if (text.length() > MAX_LENGTH || !text.strip().startsWith("{")) {
      throw createError("expected a JSON object of at most %d characters".formatted(MAX_LENGTH));
    }
    try {
      return READER.readValue(text);
    } catch (JsonProcessingException failure) {
      throw createError(
          Throwables.getRootCause(failure) instanceof IllegalArgumentException cause
              ? String.valueOf(cause.getMessage())
              : failure.getOriginalMessage());
    }
  }

  private static QueryException createError(String problem) {
    return new QueryException(
        SqlState.INVALID_PARAMETER_VALUE,
        "invalid value for parameter \"%s\": %s"
            .formatted(SessionParameters.ASSUMED_CONDITIONS, problem));
  }
}
