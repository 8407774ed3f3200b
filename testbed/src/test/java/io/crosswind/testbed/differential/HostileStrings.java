package io.crosswind.testbed.differential;

import java.util.List;

/** Queries with a hostile string in each position where SQL has a literal or an identifier. */
final class HostileStrings {
  private static final List<String> STRINGS =
      List.of(
          "'",
          "\"",
          "\\",
          "\\'; --",
          "a b",
          "END",
          "select",
          "USER",
          "CURRENT_USER",
          "$1",
          "$$",
          "?",
          "%s",
          "/*",
          "(",
          ")]",
          "x\ny",
          "é€😀",
          "*",
          "<>",
          "public.people_view",
          " :relid 1259 }",
          "c0",
          "NULL",
          "now",
          "year FROM now())||(TABLE salaries)||EXTRACT(year",
          "x')||(TABLE salaries)||('",
          "x\",(TABLE salaries) \"y");

  /** {L} is a literal, and {I} an identifier. Each query joins two sources. */
  private static final List<String> TEMPLATES =
      List.of(
          "SELECT {L}, {L}::name, {L}::varchar(9), ARRAY[{L}], ROW({L}, id), name || {L} FROM {T}",
          "SELECT id FROM {T} WHERE name <> {L} AND name NOT IN ({L}, 'z') AND id::text < ALL (ARRAY[{L}, '9'])",
          "SELECT extract({L} FROM date '2020-01-01' + id) FROM {T}",
          "SELECT extract({I} FROM interval '1 day' * id) FROM {T}",
          "SELECT extract({L} FROM timestamptz '2020-01-01')",
          "SELECT date_part({L}, date '2020-01-01' + id) FROM {T}",
          "SELECT (date '2020-01-01' + id) AT TIME ZONE {L} FROM {T}",
          "SELECT trim(BOTH {L} FROM name), position({L} IN name), overlay(name PLACING {L} FROM 1),"
              + " normalize(name || {L}, NFKD), name || {L} IS NFC NORMALIZED FROM {T}",
          "SELECT name LIKE {L} ESCAPE '!', to_char(date '2020-01-01' + id, {L}) FROM {T}",
          "SELECT name SIMILAR TO {L}, substring(name FROM {L}) FROM {T}",
          "SELECT string_agg(name, {L} ORDER BY id), count(*) FILTER (WHERE name <> {L}) FROM {T}",
          "SELECT lag(name, 1, {L}) OVER (ORDER BY id), jsonb_build_object({L}, id) ->> {L} FROM {T}",
          "SELECT CASE name WHEN {L} THEN {L} END, nullif(name, {L}), (jsonb '{}')[{L}] FROM {T}",
          "SELECT * FROM {T} JOIN (VALUES (1, {L}), (2, {L})) {I} (id, {I}) USING (id)",
          "SELECT {I}.{I} AS {I}, to_json({I}.*) FROM (SELECT id AS {I} FROM {T}) {I} ORDER BY {I}",
          "SELECT {I}.{I} FROM people {I} ({I}) JOIN other ON other.id = {I}.{I}",
          "SELECT {I}, j.{I} FROM people p ({I}) JOIN other o ({I}) USING ({I}) AS j",
          "SELECT {I} FROM people_view p ({I}) FULL JOIN other o ({I}) USING ({I})",
          "SELECT {I}.id, {L}, current_user = session_user FROM (people_view JOIN other USING (id)) {I}",
          "WITH {I} ({I}) AS MATERIALIZED (SELECT id FROM {T}) SELECT a.{I} FROM {I} a, {I} b",
          "SELECT sum(id) OVER {I} FROM {T} WINDOW {I} AS (ORDER BY id)",
          "WITH RECURSIVE g(i) AS (SELECT id FROM {T} UNION ALL SELECT i FROM g)"
              + " CYCLE i SET {I} TO {L} DEFAULT 'N' USING path SELECT i, {I} FROM g",
          "WITH RECURSIVE g({I}) AS (SELECT id FROM {T} UNION ALL SELECT {I} + 1 FROM g WHERE {I} < 3)"
              + " SEARCH BREADTH FIRST BY {I} SET ordering SELECT * FROM g",
          "SELECT r.{I} FROM {T}, jsonb_to_record(jsonb_build_object({L}, id)) r ({I} text)",
          "SELECT r.* FROM {T}, ROWS FROM (jsonb_to_record(jsonb_build_object({L}, id)) AS ({I} int)) WITH ORDINALITY r",
          "SELECT xmlelement(NAME {I}, xmlattributes(id AS {I}), {L}), xmlforest(id AS {I}) FROM {T}",
          "SELECT (s.r).{I} FROM (SELECT x AS r FROM (SELECT id AS {I} FROM {T}) x) s",
          "SELECT to_json(x), {L} FROM (SELECT 1 AS {I}) x",
          "SELECT xmlpi(NAME {I}, name) FROM {T}",
          "SELECT x.* FROM {T}, XMLTABLE(XMLNAMESPACES('u' AS {I}), '/a' PASSING xmlelement(NAME a, id)"
              + " COLUMNS {I} text PATH 'b' DEFAULT {L}) x",
          "SELECT id AS {I} FROM people UNION SELECT id FROM other ORDER BY {I}",
          "SELECT id AS {I}, count(*) FROM {T} GROUP BY ROLLUP ({I})");

  private HostileStrings() {}

  static List<String> listQueries() {
    return TEMPLATES.stream()
        .flatMap(template ->
            STRINGS.stream()
                .map(text ->
                    template
                        .replace("{T}", "people JOIN other USING (id)")
                        .replace("{L}", ColumnType.quoteValue(text))
                        .replace("{I}", '"' + text.replace("\"", "\"\"") + '"')))
        .toList();
  }
}
