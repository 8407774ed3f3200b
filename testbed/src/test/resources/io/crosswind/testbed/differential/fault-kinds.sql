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
SELECT v_int4 IN (SELECT id FROM one), sum(id) FROM parts GROUP BY ROLLUP (1);

-- Expressions that must not move, repeat or run on rows that a filter removes.
SELECT count(DISTINCT r) FROM (SELECT random() AS r FROM one a JOIN parts b USING (id)) s;
WITH drawn AS (SELECT id, random() AS r FROM one) SELECT count(*) FROM drawn a JOIN drawn b USING (id, r) JOIN parts USING (id);
SELECT 100 / b.v_int4 FROM one a JOIN parts b ON a.id = b.v_int4 WHERE a.id > 0;
SELECT sum(100 / b.v_int4) FROM one a JOIN parts b ON a.id = b.v_int4 WHERE a.id > 0;
SELECT CASE WHEN a.id > 0 THEN 100 / b.v_int4 END FROM one a JOIN parts b ON a.id = b.v_int4;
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
