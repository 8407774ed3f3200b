package io.crosswind.planner.dialect;

import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.UserType;
import io.crosswind.planner.schema.ValueType;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Writes SQL for a text that parses back to its value, for the types whose output does not: {@code
 * xml} loses its declaration, and {@code seg} is rounded to six digits.
 *
 * @param segSchema the quoted schema of extension {@code seg}; null if the server's role cannot use
 *     it
 */
public record ExactText(Catalog catalog, @Nullable String segSchema) {
  private static final String SEG_TYPE = "public.seg";

  /** {@code elementText} reads the column {@code element} of {@code alias}. */
  private static String formatArray(String value, String alias, String elementText) {
    return """
    pg_catalog.format(pg_catalog.array_fill('%%s'::pg_catalog.text, \
    ARRAY(SELECT pg_catalog.array_length(%1$s, d.d) FROM pg_catalog.generate_series(1, pg_catalog.array_ndims(%1$s)) d), \
    ARRAY(SELECT pg_catalog.array_lower(%1$s, d.d) FROM pg_catalog.generate_series(1, pg_catalog.array_ndims(%1$s)) d))::pg_catalog.text, \
    VARIADIC ARRAY(SELECT pg_catalog.left(pg_catalog.substr(ARRAY[%3$s]::pg_catalog.text, 2), -1) \
    FROM (SELECT pg_catalog.unnest(%1$s)) %2$s (element)))\
    """
        .formatted(value, alias, elementText);
  }

  /**
   * A {@code seg} also stores how many digits it prints. So a candidate must give the same bounds
   * and the same output: the first has the exact bounds, and the second a center and a deviation.
   */
  private String formatSegment(String value) {
    return """
    coalesce((SELECT candidate FROM (SELECT \
    pg_catalog.string_agg(CASE WHEN pg_catalog.float4ne(digits::real, bound) \
    THEN pg_catalog.replace(part, digits, bound::double precision::pg_catalog.text) ELSE part END, '..' ORDER BY ordinality), \
    pg_catalog.textcat(pg_catalog.concat(pg_catalog.avg(digits::numeric), '(+-)'), \
    pg_catalog.numeric_sub(pg_catalog.max(digits::numeric), pg_catalog.avg(digits::numeric))::pg_catalog.text) \
    FROM ROWS FROM (pg_catalog.string_to_table(pg_catalog.concat(%1$s), '..'), \
    pg_catalog.unnest(ARRAY[%2$s.seg_lower(%1$s), %2$s.seg_upper(%1$s)])) WITH ORDINALITY parts (part, bound), \
    pg_catalog.substring(part, '-?[0-9][^ ]*') digits) forms (bounds, deviation), \
    pg_catalog.unnest(ARRAY[bounds, deviation]) candidate, CAST(candidate AS %2$s.seg) parsed \
    WHERE pg_catalog.float4eq(%2$s.seg_lower(parsed), %2$s.seg_lower(%1$s)) \
    AND pg_catalog.float4eq(%2$s.seg_upper(parsed), %2$s.seg_upper(%1$s)) \
    AND pg_catalog.texteq(pg_catalog.concat(parsed), pg_catalog.concat(%1$s)) LIMIT 1), pg_catalog.concat(%1$s))\
    """
        .formatted(value, segSchema);
  }

  /** Returns the writer for the private PostgreSQL. */
  public static ExactText createLocal(Catalog catalog) {
    return new ExactText(catalog, "public");
  }

  public boolean hasLossyOutput(ValueType type) {
    return Types.isXml(type)
        || (segSchema != null && Types.getElementType(type).name().equals(SEG_TYPE))
        || listMembers(type).stream().anyMatch(member -> hasLossyOutput(member.type()));
  }

  /** Returns {@code sql} with the exact text in place of each column whose output is lossy. */
  public String wrapStatement(String sql, List<ValueType> columnTypes) {
    if (columnTypes.stream().noneMatch(this::hasLossyOutput)) {
      return sql;
    }
    var targets = new StringJoiner(", ");
    var names = new StringJoiner(", ");
    for (int index = 0; index < columnTypes.size(); index++) {
      names.add("c" + index);
      targets.add(formatValue("exact.c" + index, columnTypes.get(index), 0));
    }
    return "SELECT %s FROM (%s) exact (%s)".formatted(targets, sql, names);
  }

  private String formatValue(String value, ValueType type, int depth) {
    if (!hasLossyOutput(type)) {
      return value;
    }
    if (Types.isXml(type)) {
      return value + "::pg_catalog.text" + (Types.isArray(type) ? "[]::pg_catalog.text" : "");
    }
    List<UserType.Member> members = listMembers(type);
    String text;
    if (Types.isArray(type)) {
      String alias = "array" + depth;
      text =
          formatArray(
              value, alias, formatValue(alias + ".element", Types.getElementType(type), depth + 1));
    } else if (members.isEmpty()) {
      text = formatSegment(value);
    } else if (members.getFirst().name().isEmpty()) {
      return formatValue(value, members.getFirst().type(), depth);
    } else {
      text =
          members.stream()
              .map(member ->
                  formatValue(
                      "(%s).%s".formatted(value, SqlText.quoteIdentifier(member.name())),
                      member.type(),
                      depth))
              .collect(Collectors.joining(", ", "ROW(", ")::pg_catalog.text"));
    }
    // IS NULL is also true for a row whose fields are all NULL.
    return "CASE WHEN NOT pg_catalog.num_nulls(%s)::boolean THEN %s END".formatted(value, text);
  }

  private List<UserType.Member> listMembers(ValueType type) {
    return Types.isUserDefined(type)
        ? SourceTarget.findUserType(catalog, type).map(UserType::members).orElse(List.of())
        : List.of();
  }
}
