-- Each query runs under every plan variant, in time zone America/New_York. ExactnessTest defines the tables.

-- Collations and encodings.
SELECT id FROM c_locale WHERE v_text > 'a' AND v_text < 'Z';
SELECT id FROM parts WHERE v_text_c BETWEEN 'B' AND 'a';
SELECT min(v_text), max(v_text), min(v_text_c), max(v_text_c), lower(max(v_caseless)) FROM parts;
SELECT min(v_text), max(v_varchar) FROM c_locale;
SELECT id, upper(v_text), lower(v_text), initcap(v_text) FROM c_locale WHERE v_text ILIKE 'É' OR v_text ~ '^[[:alpha:]]$';
SELECT id, rank() OVER (ORDER BY v_text) FROM c_locale;
SELECT id, greatest(v_text, 'B'), (v_text, id) < ('B', 0), ARRAY[v_text] < ARRAY['B'] FROM c_locale;
SELECT string_agg(v_text, '' ORDER BY v_text), array_agg(DISTINCT v_text) FROM c_locale;
SELECT id FROM c_locale WHERE jsonb_build_object('s', v_text) > '{"s": "B"}';
SELECT id, octet_length(v_text), md5(v_text), ascii(v_text), to_jsonb(v_text) FROM latin1;
SELECT id FROM latin1 WHERE v_text <> '€';
SELECT a.id, b.id FROM one a JOIN latin1 b ON replace(a.v_text, 'b', '€') = b.v_text;
SELECT a.id, b.id FROM one a JOIN parts b ON a.v_text = b.v_caseless WHERE a.v_text = 'a';
SELECT a.id, b.id FROM one a JOIN parts b ON a.v_text = b.v_text COLLATE caseless WHERE a.id < 9;
SELECT a.id, b.id FROM one a JOIN parts b USING (v_caseless) WHERE a.v_caseless = 'a' COLLATE "C";
SELECT count(DISTINCT v_caseless), count(DISTINCT v_text COLLATE caseless) FROM parts;
SELECT id FROM parts WHERE v_text LIKE '\_%' OR v_text LIKE '\\' OR v_text SIMILAR TO '(a|b)_';
/* fails */ SELECT count(*) FROM one a JOIN parts b ON a.v_text_c = b.v_caseless;

-- Padding, and keys that are hard to quote.
SELECT a.id, b.id FROM one a JOIN parts b ON a.v_char3 = b.v_varchar WHERE a.v_char3 = 'a';
SELECT a.id, b.id FROM one a JOIN parts b ON a.v_char5 = b.v_text WHERE b.v_text = 'a ';
SELECT v_char3 || '|', v_char5, length(v_char5), v_char3 LIKE 'a' FROM parts JOIN (SELECT id FROM one) o USING (id);
SELECT count(*) FROM (SELECT v_varchar::bpchar FROM parts GROUP BY 1) s;
SELECT id FROM parts WHERE v_text IN (SELECT v_varchar FROM one WHERE v_varchar !~ '^[a-bA-B]');
SELECT id FROM parts WHERE v_text IN ('NULL', '', '\', '{"a",b}', 'o''k', E'x\ty\nz', '$1', '--');

-- Equal values with different text, and keys of different types.
SELECT a.v_numeric, b.v_numeric::text FROM one a JOIN parts b USING (v_numeric) WHERE a.v_numeric = 1.0;
SELECT a.v_float8, b.v_float8 FROM one a JOIN parts b USING (v_float8) WHERE a.v_float8 IN (0, 'NaN');
SELECT a.v_interval, b.v_interval FROM one a JOIN parts b USING (v_interval) WHERE b.v_interval = '24 hours';
SELECT count(*) FROM one a JOIN parts b ON to_jsonb(a.v_numeric) = to_jsonb(b.v_numeric);
SELECT count(*) FROM one a JOIN parts b ON ARRAY[a.v_numeric] = ARRAY[b.v_money::numeric];
SELECT count(DISTINCT v_numeric), count(DISTINCT v_float8), count(DISTINCT v_interval) FROM parts;
SELECT b.id FROM one a JOIN parts b ON a.v_int8 = b.v_int2 WHERE a.v_int8 = 4294967297;
SELECT id FROM parts WHERE v_domain IN (SELECT v_int4 FROM one);
SELECT id FROM parts WHERE v_float4 IN (SELECT v_money FROM one);

-- Time zones and the current time.
SELECT id, v_timestamptz, v_timestamptz::date, v_timestamp::timestamptz, v_timestamptz + v_interval FROM parts;
SELECT date_trunc('day', v_timestamptz), count(*) FROM parts GROUP BY 1;
SELECT a.id, b.id FROM one a JOIN parts b ON a.v_timestamp = b.v_timestamptz WHERE b.v_timestamptz = '2024-03-10 07:30Z';
SELECT id FROM parts WHERE v_timestamptz < now() - interval '30 days' AND v_date <> 'today';
SELECT count(DISTINCT moment) FROM (SELECT now() FROM parts UNION ALL SELECT current_timestamp FROM one UNION ALL SELECT transaction_timestamp()) s(moment);
SELECT count(DISTINCT moment) FROM (SELECT localtimestamp(3) FROM parts UNION ALL SELECT localtimestamp(3) FROM one) s(moment);
SELECT count(DISTINCT moment) FROM (SELECT statement_timestamp() FROM parts UNION ALL SELECT statement_timestamp() FROM one) s(moment);
SELECT count(DISTINCT moment) FROM (SELECT current_time FROM parts UNION ALL SELECT current_time FROM one) s(moment);

-- Aggregates.
SELECT sum(v_int8), avg(v_int8), sum(v_domain), avg(v_int2), sum(v_numeric), avg(v_numeric), avg(v_money), sum(v_special) FROM parts;
SELECT sum(v_float4), avg(v_float4), avg(v_interval), sum(v_interval), stddev(v_int4), var_pop(v_money) FROM parts;
SELECT count(*), count(v_int4), sum(v_int4), avg(v_money), min(v_text), bool_and(v_bool), array_agg(id) FROM parts WHERE id < 0;
SELECT v_bool, count(*) FROM parts WHERE id < 0 GROUP BY ROLLUP (1);
SELECT a.id, count(*), count(b.id), sum(b.v_int4), sum(coalesce(b.v_int4, 1)), sum(a.v_int4) FROM one a LEFT JOIN parts b ON a.id = b.v_int2 GROUP BY 1;
SELECT count(*), sum(a.v_money), avg(b.v_int4) FROM one a JOIN parts b USING (v_int4) WHERE a.id < 0;
SELECT v_bool, count(DISTINCT v_int4), sum(DISTINCT v_int2), count(*), count(DISTINCT v_text) FILTER (WHERE id > 4) FROM parts GROUP BY 1;
SELECT a.id, a.v_text, a.v_jsonb, a.v_numeric, count(*) FROM one a JOIN parts b USING (v_int4) GROUP BY a.id;
SELECT a.id, a.v_text::json IS NULL, (SELECT count(*) FROM views v WHERE v.v_int4 = a.v_int4) FROM one a JOIN parts b USING (id) WHERE a.v_text = '1' GROUP BY a.id;
SELECT id, count(*) FROM parts GROUP BY id;
SELECT v_int4, v_bool, grouping(v_int4, v_bool), sum(id) FROM parts GROUP BY CUBE (1, 2) HAVING v_int4 IS NULL;
SELECT percentile_cont(0.3) WITHIN GROUP (ORDER BY id), mode() WITHIN GROUP (ORDER BY v_text), rank(3) WITHIN GROUP (ORDER BY id) FROM parts;
SELECT (SELECT sum(p.id) FROM one LIMIT 1) FROM parts p;
SELECT array_agg(id), string_agg(id::text, ',') FROM (SELECT id FROM one ORDER BY v_text DESC, id) s;
SELECT a.ids, b.total FROM (SELECT array_agg(id) FROM (SELECT id FROM parts ORDER BY id DESC) s) a(ids), (SELECT count(*) FROM one) b(total);
/* fails */ SELECT id, v_text FROM views GROUP BY id;
/* fails */ SELECT id, v_text FROM parts GROUP BY id;

-- Top-N, NOT IN and subqueries.
SELECT v_int4, id FROM parts ORDER BY 1 NULLS FIRST, 2 LIMIT 5 OFFSET 4;
SELECT v_int4 FROM parts ORDER BY 1 DESC OFFSET 3 FETCH FIRST 3 ROWS WITH TIES;
SELECT id FROM parts ORDER BY 1 LIMIT NULL OFFSET 30;
SELECT id FROM parts ORDER BY 1 LIMIT 9223372036854775807 OFFSET 35;
SELECT id FROM parts ORDER BY 1 LIMIT (SELECT min(id) + 2 FROM one);
SELECT a.id, b.id FROM parts a LEFT JOIN one b USING (v_int4) ORDER BY 1, 2 LIMIT 6 OFFSET 2;
SELECT a.id, generate_series(1, a.id % 3) FROM parts a ORDER BY 1, 2 LIMIT 4;
SELECT id, count(*) OVER () FROM parts ORDER BY 1 LIMIT 3;
SELECT s.id FROM (SELECT id FROM parts ORDER BY id DESC LIMIT 8) s JOIN one USING (id) WHERE one.id < 17;
SELECT s.* FROM (SELECT id, row_number() OVER (ORDER BY id) FROM "Mixed Case") s JOIN one USING (id) WHERE one.id = 7;
SELECT id FROM parts WHERE v_int4 NOT IN (SELECT v_int2 FROM one);
SELECT id, v_int4 NOT IN (SELECT v_int2 FROM one WHERE v_int2 > 0) FROM parts;
SELECT id FROM parts WHERE v_int4 NOT IN (SELECT v_int2 FROM one WHERE id < 0);
SELECT id FROM one WHERE id = 5 AND NULL::integer NOT IN (SELECT id FROM parts WHERE id > 10);
SELECT id FROM one WHERE id < 4 AND (id, v_int4) NOT IN (SELECT v_int2, v_int4 FROM parts);
SELECT id FROM parts WHERE v_money > (SELECT avg(v_int4) FROM one);
SELECT id FROM parts WHERE v_int4 = (SELECT id FROM one WHERE id < 0);
SELECT id FROM parts WHERE id < 100 OR v_int4 = (SELECT id FROM one);
/* fails */ SELECT id FROM parts WHERE v_int4 = (SELECT id FROM one);
SELECT a.id, (SELECT count(*) FROM parts b WHERE b.v_int4 = a.id) FROM one a;
SELECT a.id, b.id FROM one a LEFT JOIN LATERAL (SELECT id FROM parts WHERE v_int4 = a.v_int4 ORDER BY id LIMIT 2) b ON true;
WITH RECURSIVE walk AS (SELECT 0 AS id UNION SELECT p.id + 1 FROM walk JOIN parts p USING (id)) SELECT id FROM walk JOIN one USING (id) WHERE one.id > 15;
SELECT id FROM one WHERE EXISTS (SELECT DISTINCT ON (v_int4) id FROM parts WHERE v_int2 = one.id);
SELECT (SELECT v_text FROM one WHERE one.id = parts.v_int4), count(*) FROM parts GROUP BY 1 ORDER BY 1;
SELECT DISTINCT (SELECT max(v_text) FROM views WHERE views.id = parts.v_int4) FROM parts ORDER BY 1;
SELECT (SELECT min(id) FROM one WHERE one.id > parts.v_int4 AND one.v_int4 = (SELECT max(v_int4) FROM views)), count(*) FROM parts GROUP BY 1;
WITH w AS (SELECT id FROM one) SELECT (SELECT max(id) FROM w WHERE w.id < parts.v_int4), count(*) FROM parts GROUP BY 1;
SELECT v_int4 IN (SELECT id FROM one), sum(id) FROM parts GROUP BY ROLLUP (1);

-- Expressions that must not move, repeat or run on rows that a filter removes.
SELECT count(DISTINCT r) FROM (SELECT random() AS r FROM one a JOIN parts b USING (id)) s;
WITH drawn AS (SELECT id, random() AS r FROM one) SELECT count(*) FROM drawn a JOIN drawn b USING (id, r) JOIN parts USING (id);
SELECT 100 / b.v_int4 FROM one a JOIN parts b ON a.id = b.v_int4 WHERE a.id > 0;
SELECT sum(100 / b.v_int4) FROM one a JOIN parts b ON a.id = b.v_int4 WHERE a.id > 0;
SELECT CASE WHEN a.id > 0 THEN 100 / b.v_int4 END FROM one a JOIN parts b ON a.id = b.v_int4;
SELECT id, sum(100 / id) FROM parts GROUP BY id HAVING id <> 0;
SELECT a.id, b.id FROM one a JOIN parts b ON a.id = 20 / b.id WHERE b.id IN (1, 2, 3, 4, 5, 6, 7, 8) AND a.id < 9;
SELECT a.id, b.id FROM one a JOIN parts b ON a.id = 20 / b.id WHERE b.id NOT IN (SELECT id FROM c_locale WHERE id < 1);
WITH w AS (SELECT id FROM parts WHERE id IN (1, 2, 3, 4, 5, 6, 7, 8)) SELECT (SELECT count(*) FROM w WHERE 20 / id > 2), (SELECT count(*) FROM w WHERE 20 / id > 4);
WITH w AS MATERIALIZED (SELECT id FROM parts WHERE id IN (SELECT id FROM c_locale WHERE id > 0)) SELECT id FROM w WHERE 20 / id > 2;
SELECT b.id FROM c_locale b WHERE b.v_text ~ '^[0-9]+$' AND b.v_text::integer > 0;
SELECT a.id FROM one a JOIN (SELECT DISTINCT 20 / id AS k FROM parts WHERE id IN (SELECT id FROM c_locale WHERE id > 0)) b ON k = a.id WHERE a.v_bool;
/* fails */ SELECT 100 / v_int4 FROM parts;
/* fails */ SELECT v_int8 + 1 FROM parts;
SELECT pg_typeof(v_enum), pg_typeof(v_domain), pg_collation_for(v_caseless), current_schema FROM one WHERE id = 1;

-- Types, names and kinds of relations.
SELECT * FROM parts;
SELECT v::text, to_jsonb(v) FROM views v JOIN one USING (id) WHERE one.id < 3;
SELECT row_to_json(m), m IS NULL FROM one LEFT JOIN "Mixed Case" m ON m.id = one.id + 18;
SELECT a.r, b.id FROM (SELECT id, ROW(id, v_text) AS r FROM one) a JOIN parts b USING (id);
SELECT b.id, a.v_enum, b.v_domain FROM one a LEFT JOIN parts b ON a.v_enum < b.v_enum AND b.v_enum = 'ok' AND b.id < 4;
SELECT id, v_jsonb -> 'n', v_array[0], encode(v_bytea, 'hex'), v_uuid::text, v_date - 1 FROM views WHERE v_jsonb @> '{"n": 2}';
SELECT a.id, e.value, e.ordinality FROM parts a, unnest(a.v_array) WITH ORDINALITY e(value) JOIN one b ON b.id = e.value;
SELECT "A b"."x y", "select" FROM (SELECT id AS "x y", v_text AS "select" FROM "Mixed Case") "A b" JOIN parts ON id = "x y";
SELECT j.id, j.v_int4 FROM (one NATURAL FULL JOIN (SELECT id, v_int4 FROM parts) p) j WHERE j.id < 5;
SELECT count(*) FROM one, parts, (SELECT FROM views) v;
SELECT FROM parts WHERE id = 1;
SELECT count(*) FROM parts TABLESAMPLE BERNOULLI (100);
TABLE one EXCEPT ALL TABLE "Mixed Case" ORDER BY 1 LIMIT 2;

-- Work below unions, ranks and shared WITH queries.
SELECT o.v_text, count(*), sum(u.n), avg(u.n) FROM (SELECT id, v_int4 AS n FROM parts UNION ALL SELECT id, v_int8 FROM views) u JOIN one o USING (id) GROUP BY 1;
SELECT o.id, count(u.n), count(*), min(u.t) FROM one o LEFT JOIN (SELECT id, v_int4 AS n, v_text AS t FROM parts WHERE id < 9 UNION ALL SELECT 3, 1, 'x') u USING (id) GROUP BY 1;
SELECT count(*), max(t) FROM (SELECT v_text AS t FROM c_locale UNION ALL SELECT v_varchar FROM parts WHERE false) u;
SELECT id, n FROM (SELECT id, v_int4 AS n FROM parts UNION ALL SELECT id, v_int8 FROM one) u ORDER BY n DESC, id OFFSET 2 LIMIT 5;
SELECT t FROM (SELECT v_text AS t FROM c_locale UNION ALL SELECT v_text FROM one) u ORDER BY t LIMIT 9;
SELECT DISTINCT ON (id % 3) id, v_int4 FROM parts ORDER BY id % 3, v_int4 DESC, id;
SELECT DISTINCT ON (n) n, id FROM (SELECT id, v_int4 AS n FROM parts UNION ALL SELECT id, v_int4 FROM one) u ORDER BY n, id DESC;
SELECT * FROM (SELECT id, rank() OVER (PARTITION BY id % 2 ORDER BY v_int4) AS r FROM parts) p WHERE r <= 3;
SELECT * FROM (SELECT p.id, o.id AS other, dense_rank() OVER (ORDER BY p.v_int4 DESC) AS r FROM parts p LEFT JOIN one o ON o.v_int4 = p.id) p WHERE r = 2;
SELECT * FROM (SELECT id, rank() OVER (ORDER BY id) AS r, count(*) OVER () FROM parts) p WHERE r < 4;
SELECT n, r FROM (SELECT n, rank() OVER (ORDER BY n) AS r FROM (SELECT v_int4 AS n FROM parts UNION ALL SELECT v_int4 FROM one) u) p WHERE r < 9;
SELECT o.id, l.* FROM one o LEFT JOIN LATERAL (SELECT p.id, p.v_int4 FROM parts p WHERE p.v_text = o.v_text ORDER BY 1 DESC, 2 LIMIT 2) l ON true;
WITH t AS (SELECT id, count(*) AS n, sum(v_int4) AS s FROM parts GROUP BY 1) SELECT * FROM one o JOIN t a ON a.id = o.id LEFT JOIN t b ON b.id = o.v_int4 WHERE o.id < 5;
WITH t AS (SELECT id FROM parts), u AS (SELECT a.id FROM t a JOIN t b USING (id)) SELECT count(*) FROM u JOIN u v USING (id) WHERE id IN (SELECT id + 1 FROM t WHERE id > 7);
SELECT id FROM one WHERE EXISTS (SELECT FROM parts WHERE id > 18) AND NOT EXISTS (SELECT FROM views WHERE id > 99);
SELECT id FROM parts WHERE id IN (SELECT v_int4 FROM one) OR id = 17;
SELECT CASE WHEN count(*) > 99 THEN (SELECT 100 / count(*) FROM one WHERE id > 99) END FROM parts;

-- Canonical syntax that the parser must keep.
SELECT '-1'::integer, 10000000000, 1e30, E'a''b\\c\n', B'101', '1'::interval day, v_text::"char", v_timestamptz::timestamp(2), id::numeric(10,2) FROM one JOIN (SELECT id FROM parts) p USING (id);
SELECT extract(year FROM v_date), substring(v_text FROM 1 FOR 2), trim(BOTH 'a' FROM v_text), position('a' IN v_text), overlay(v_text PLACING 'x' FROM 1), v_timestamptz AT TIME ZONE 'UTC', v_text SIMILAR TO 'a%', v_text COLLATE "C", v_array[1:2], v_array[:1], id IS DISTINCT FROM 1, (id > 1) IS TRUE, -id, make_interval(days => id), concat(VARIADIC v_array), xmlelement(NAME id, id)::text, (id, 1) > (1, 2), CASE id WHEN 1 THEN 2 END, v_text IS NFC NORMALIZED, collation for (v_text) FROM parts;
SELECT id, count(*) OVER (w ROWS BETWEEN 1 PRECEDING AND CURRENT ROW EXCLUDE TIES) > 0, sum(id) OVER w, max(id) OVER (PARTITION BY id % 2 ORDER BY id RANGE 2 PRECEDING) FROM parts WINDOW w AS (ORDER BY id) ORDER BY id USING >, 2, 3, 4;
SELECT id % 2, v_int4, grouping(v_int4), percentile_disc(0.5) WITHIN GROUP (ORDER BY id), count(*) FILTER (WHERE id > 3) FROM parts GROUP BY DISTINCT ROLLUP (id % 2, v_int4), GROUPING SETS ((v_text, v_int4), (v_date), ());
SELECT id % 2, count(*) FROM parts GROUP BY GROUPING SETS ((id % 2), (), (id % 2, v_int4), CUBE ((v_text, v_date), id));
SELECT g, u.*, r.*, j.a, v.* FROM generate_series(1, 2) g, unnest(ARRAY[1], ARRAY[2]) WITH ORDINALITY u(p, q), ROWS FROM (generate_series(1, 2), jsonb_to_record('{"b": 1}') AS (b int)) r, jsonb_to_record('{}') j(a int), (VALUES (1, 'a')) v(k, l), parts b(p1) WHERE b.p1 = g;
SELECT x.k FROM parts, xmltable('/a' PASSING xmlelement(NAME a, xmlelement(NAME b, id)) COLUMNS k int PATH 'b') x;
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT (n + 1) % 4 FROM r JOIN one ON id = n) SEARCH DEPTH FIRST BY n SET o CYCLE n SET c USING p SELECT n, c, p::text, o::text FROM r, parts WHERE id = n;
WITH RECURSIVE a AS (SELECT n FROM b), b AS (SELECT id AS n FROM parts) SELECT * FROM a JOIN one ON id = n;
WITH RECURSIVE r AS (SELECT min(id) AS n FROM parts UNION SELECT n + 1 FROM r WHERE n < 5) SELECT r, n FROM r;
SELECT id FROM one UNION ALL SELECT id FROM parts UNION (SELECT id FROM views ORDER BY 1 LIMIT 1) INTERSECT SELECT 0 EXCEPT VALUES (1), (2) ORDER BY 1 DESC LIMIT 3;
SELECT id FROM parts WHERE (id, v_int4) IN (SELECT id, v_int4 FROM one) OR (id, 1) > (SELECT max(id), 0 FROM one) OR id = ANY ((SELECT v_array FROM one WHERE id = 2)::int[]) OR id > ALL (VALUES (17)) OR id = (ARRAY(SELECT id FROM one ORDER BY 1))[3];
SELECT id, b.id FROM (SELECT id::bigint FROM one) a FULL JOIN (SELECT id::numeric FROM parts WHERE id > 5) b USING (id) FULL JOIN (SELECT id + 5 AS id FROM views) c USING (id);
SELECT a.id, b.id, c.id FROM one a LEFT JOIN (parts b JOIN views c ON c.id = b.v_int4) ON b.id = a.id RIGHT JOIN (VALUES (1), (99)) v(n) ON n = a.id;
SELECT (SELECT sum(p.id) FROM one WHERE id = 1) FROM parts p;

-- Composite keys.
SELECT a.id, b.id FROM one a JOIN parts b ON a.v_int8 = b.v_int4 AND a.v_varchar = b.v_text;
SELECT a.id, b.id FROM one a LEFT JOIN views b ON a.id = b.id + 2 AND a.v_numeric = b.v_numeric AND a.v_enum = b.v_enum;
SELECT id FROM parts WHERE (id % 3, v_date) IN (SELECT id % 3, v_date FROM one WHERE id > 4);
SELECT id FROM parts p WHERE NOT EXISTS (SELECT FROM one o WHERE o.id = p.id - 2 AND o.v_uuid = p.v_uuid);

-- Partial variances.
SELECT id % 7, variance(v_int4), var_pop(v_int8), stddev(v_int8), stddev_pop(id), stddev(id / 7.0), stddev(id * 1e-9), var_samp(3.10), stddev(v_numeric), var_pop(v_numeric) FROM parts GROUP BY 1;
SELECT stddev(id), stddev_pop(id), variance(id) FILTER (WHERE id = 1), stddev_pop(id) FILTER (WHERE false) FROM parts WHERE id < 2;
SELECT o.id, stddev(p.id), var_pop(p.v_int2), stddev_pop(o.id + p.id), variance(o.v_int4) FROM one o LEFT JOIN parts p ON p.id % 5 = o.id GROUP BY 1;
SELECT stddev(id), variance(id) FROM parts WHERE id > 99;

-- Partial aggregates by keys whose equal values differ in text.
SELECT o.id, count(*), sum(p.id) FROM one o JOIN parts p ON p.v_numeric = o.v_numeric AND p.v_interval >= o.v_interval GROUP BY 1;
SELECT o.id, count(*), sum(p.v_numeric * o.id), count(DISTINCT p.v_numeric::text) FROM one o JOIN parts p ON p.v_numeric = o.v_numeric GROUP BY 1;
SELECT o.id, count(*) FROM one o JOIN parts p ON p.v_numeric = o.v_numeric AND scale(p.v_numeric) <> scale(o.v_numeric) GROUP BY 1;
-- Two key columns of one input that come from different rows of it.
WITH w AS MATERIALIZED (SELECT id, v_int4 FROM one WHERE id < 6) SELECT p.id FROM parts p, w a, w b WHERE p.id = a.id AND p.v_int4 = b.v_int4;
WITH w AS MATERIALIZED (SELECT id, v_int4 FROM one WHERE id < 6) SELECT id FROM parts WHERE id IN (SELECT id FROM w) AND v_int4 IN (SELECT v_int4 FROM w);
SELECT p.id, a.v_int4, b.id FROM parts p, one a, one b WHERE p.id = a.id AND p.v_int4 = b.v_int4 AND a.id < 6 AND b.id < 6;
SELECT a.id, s.total FROM one a JOIN (SELECT id, v_int4, count(*) OVER (PARTITION BY id) AS total FROM parts) s USING (id, v_int4);
SELECT a.id FROM one a WHERE (a.id, a.v_int4) NOT IN (SELECT v_int2, v_int4 FROM parts WHERE v_int2 > 1);

-- An aggregate's argument overflows only on rows that the join removes.
SELECT sum(p.id * 2000000000) FROM parts p JOIN one o ON p.id < o.id AND o.id < 3;
-- A division whose guard is a subquery on another source.
SELECT id FROM parts WHERE 1 / (id - id) > 0 AND (SELECT count(*) FROM one) < 0;
-- A scalar subquery with several rows, none of which matches.
/* fails */ SELECT id FROM parts WHERE id = (SELECT id + 1000000 FROM one);
/* fails */ SELECT id FROM one WHERE id = (SELECT -1 FROM parts);
