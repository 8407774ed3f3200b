package io.crosswind.planner.dialect;

import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.UserType;
import io.crosswind.planner.schema.ValueType;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Writes SQL for a text that parses back to its value, for the types whose output does not, and for
 * their arrays, domains, ranges and composites. The output of {@code xml} omits its declaration,
 * that of {@code tsquery} the parentheses in {@code a & (b & c)}, and that of {@code issn} the
 * variant digits. See journal/exactness-text-forms.md.
 *
 * @param isnSchema the quoted schema of extension {@code isn}; null if the server's role cannot use
 *     it
 */
public record ExactText(Catalog catalog, @Nullable String isnSchema) {
  private static final String TSQUERY_TYPE = "tsquery";
  private static final String ISSN_TYPE = "public.issn";

  /** Matches the {@link UserType#definition} of a range or multirange, and its member type. */
  private static final Pattern RANGE_DEFINITION =
      Pattern.compile(
          "CREATE TYPE .* AS RANGE \\(SUBTYPE = (?<subtype>.+?), (?:COLLATION|MULTIRANGE_TYPE_NAME) = .*"
              + "|SELECT .* @> CAST\\(NULL AS (?<range>.+)\\)");

  /**
   * The binary format lists a {@code tsquery}'s nodes in the reverse of postfix order. A node is 01
   * for an operand, or 02 and an operator: 01 NOT, 02 AND, 03 OR, or 04 and a phrase's distance.
   * The operands' texts come from the output, where they have the same order. Fewer than five nodes
   * cannot nest two binary operators.
   */
  private static String formatTsquery(String value) {
    return """
    CASE WHEN pg_catalog.int4lt(pg_catalog.numnode(%1$s), 5) THEN %1$s::pg_catalog.text \
    WHEN pg_catalog.byteaeq(pg_catalog.tsquerysend(%1$s), pg_catalog.tsquerysend(%1$s::pg_catalog.text::pg_catalog.tsquery)) \
    THEN %1$s::pg_catalog.text ELSE (WITH RECURSIVE postfix (nodes, operands, stack) AS (SELECT \
    ARRAY(SELECT parts[1] FROM pg_catalog.regexp_matches(pg_catalog.encode(pg_catalog.substr(pg_catalog.tsquerysend(%1$s), 5), 'hex'), \
    '01....(?:[^0].|0[^0])*00|0204....|020[1-3]', 'g') WITH ORDINALITY matches (parts, number) ORDER BY number DESC), \
    ARRAY(SELECT parts[1] FROM pg_catalog.regexp_matches(%1$s::pg_catalog.text, '(?:''[^'']*'')+(?::[*ABCD]+)?', 'g') matches (parts)), \
    '{}'::pg_catalog.text[] \
    UNION ALL SELECT nodes[2:], CASE WHEN pg_catalog.starts_with(nodes[1], '01') THEN operands[2:] ELSE operands END, \
    CASE WHEN pg_catalog.starts_with(nodes[1], '01') THEN pg_catalog.array_prepend(operands[1], stack) \
    WHEN pg_catalog.starts_with(nodes[1], '0201') THEN pg_catalog.array_prepend(pg_catalog.concat('!', stack[1]), stack[2:]) \
    ELSE pg_catalog.array_prepend(pg_catalog.concat('(', stack[2], \
    CASE WHEN pg_catalog.starts_with(nodes[1], '0202') THEN ' & ' WHEN pg_catalog.starts_with(nodes[1], '0203') THEN ' | ' \
    ELSE pg_catalog.concat(' <', pg_catalog.concat('x', pg_catalog.right(nodes[1], 4))::bit(16)::integer, '> ') END, \
    stack[1], ')'), stack[3:]) END \
    FROM postfix WHERE nodes[1] IS NOT NULL) SELECT stack[1] FROM postfix WHERE nodes[1] IS NULL) END\
    """
        .formatted(value);
  }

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

  /** Returns the writer for the private PostgreSQL. */
  public static ExactText createLocal(Catalog catalog) {
    return new ExactText(catalog, "public");
  }

  static ExactText createForSource(Catalog catalog, String source) {
    return new ExactText(
        catalog,
        Optional.ofNullable(catalog.sources().get(source))
            .map(profile -> profile.environment().extensionSchemas().get("isn"))
            .orElse(null));
  }

  public boolean hasLossyOutput(ValueType type) {
    String elementName = Types.getElementType(type).name();
    return Types.isXml(type)
        || elementName.equals(TSQUERY_TYPE)
        || (Types.isUserDefined(type)
            && (isIssn(type)
                || listMembers(type).stream().anyMatch(member -> hasLossyOutput(member.type()))
                || findRangeMember(type).filter(this::hasLossyOutput).isPresent()));
  }

  /**
   * Returns the function that gives the binary format of {@code type}, if that may differ from the
   * binary format of its parsed output.
   */
  public Optional<String> findSendFunction(ValueType type) {
    if (!hasLossyOutput(type) || Types.isXml(type) || isIssn(type)) {
      return Optional.empty();
    }
    if (Types.isArray(type)) {
      return Optional.of("array_send");
    }
    if (type.name().equals(TSQUERY_TYPE)) {
      return Optional.of("tsquerysend");
    }
    if (findRangeMember(type).isPresent()) {
      return Optional.of(isMultirange(type) ? "multirange_send" : "range_send");
    }
    UserType.Member member = listMembers(type).getFirst();
    return member.name().isEmpty() ? findSendFunction(member.type()) : Optional.of("record_send");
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
    Optional<ValueType> rangeMember = findRangeMember(type);
    String alias = "array" + depth;
    String text;
    if (Types.isArray(type)) {
      text =
          formatArray(
              value, alias, formatValue(alias + ".element", Types.getElementType(type), depth + 1));
    } else if (type.name().equals(TSQUERY_TYPE)) {
      text = formatTsquery(value);
    } else if (isIssn(type)) {
      text = formatIssn(value);
    } else if (isMultirange(type)) {
      text =
          "(SELECT pg_catalog.concat('{', pg_catalog.string_agg(%s, ','), '}') FROM pg_catalog.unnest(%s) %s (element))"
              .formatted(
                  formatValue(alias + ".element", rangeMember.orElseThrow(), depth + 1),
                  value,
                  alias);
    } else if (rangeMember.isPresent()) {
      text = formatRange(value, rangeMember.get(), depth);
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

  private String formatIssn(String value) {
    if (isnSchema == null) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the text of an issn value omits two digits, and the source's role cannot read them; grant it USAGE on the schema of extension isn");
    }
    return "%s::%s.issn13::pg_catalog.text".formatted(value, isnSchema);
  }

  /** A row quotes its fields like a range its bounds, and omits NULL like an infinite bound. */
  private String formatRange(String value, ValueType subtype, int depth) {
    return """
    CASE WHEN pg_catalog.isempty(%1$s) THEN 'empty' ELSE pg_catalog.concat(\
    CASE WHEN pg_catalog.lower_inc(%1$s) THEN '[' ELSE '(' END, \
    pg_catalog.left(pg_catalog.substr(ROW(%2$s, %3$s)::pg_catalog.text, 2), -1), \
    CASE WHEN pg_catalog.upper_inc(%1$s) THEN ']' ELSE ')' END) END\
    """
        .formatted(
            value,
            formatValue("pg_catalog.lower(%s)".formatted(value), subtype, depth),
            formatValue("pg_catalog.upper(%s)".formatted(value), subtype, depth));
  }

  private boolean isIssn(ValueType type) {
    return Types.getElementType(type).name().equals(ISSN_TYPE)
        && findUserType(type).map(UserType::extension).isPresent();
  }

  private boolean isMultirange(ValueType type) {
    return matchRangeDefinition(type).map(match -> match.group("range")).isPresent();
  }

  /** Returns the subtype of an imported range, or the range of an imported multirange. */
  private Optional<ValueType> findRangeMember(ValueType type) {
    return matchRangeDefinition(type)
        .map(match -> match.group(match.group("range") == null ? "subtype" : "range"))
        .map(ValueType::of);
  }

  private Optional<Matcher> matchRangeDefinition(ValueType type) {
    return findUserType(type)
        .filter(each -> each.labels().isEmpty() && each.members().isEmpty())
        .map(each -> RANGE_DEFINITION.matcher(each.definition()))
        .filter(Matcher::matches);
  }

  private List<UserType.Member> listMembers(ValueType type) {
    return findUserType(type).map(UserType::members).orElse(List.of());
  }

  private Optional<UserType> findUserType(ValueType type) {
    return Types.isUserDefined(type) ? SourceTarget.findUserType(catalog, type) : Optional.empty();
  }
}
