-- Less common syntax, each in a query that reads several sources. ExactnessTest defines the tables.

-- Operators and special function syntax.
SELECT -a.id, +a.id, @ a.id, |/ a.id, ~a.id, a.id # b.id, a.id << 1, 2 ^ a.id, - (-1), -1::int2, 1e3, .5, a.id OPERATOR(pg_catalog.+) 1 FROM one a JOIN parts b USING (id);
SELECT substring(a.v_text FROM 1 FOR 1), substring(b.v_text SIMILAR '#"a#"%' ESCAPE '#'), overlay(a.v_text PLACING 'x' FROM 1), position('a' IN b.v_text), trim(LEADING 'a' FROM b.v_text), trim(a.v_text) FROM one a JOIN parts b USING (id);
SELECT normalize(a.v_text, NFD), b.v_text IS NFC NORMALIZED, COLLATION FOR (a.v_text_c), a.v_text LIKE 'a!%' ESCAPE '!', b.v_text NOT ILIKE ALL (ARRAY['a', 'b']), a.v_text ^@ 'a' FROM one a JOIN parts b USING (id);
SELECT (a.v_timestamp, interval '1 day') OVERLAPS (b.v_timestamp, interval '1 hour'), a.v_timestamptz AT TIME ZONE 'UTC' AT TIME ZONE 'CET', b.v_interval::interval day to hour, interval '1' year, time '01:02' + a.v_interval FROM one a JOIN parts b USING (id) WHERE isfinite(a.v_timestamp) AND isfinite(b.v_timestamp);
SELECT a.v_bool IS UNKNOWN, b.v_bool IS NOT FALSE, a.v_int4 IS NOT DISTINCT FROM b.v_int4, a.v_int4 NOT BETWEEN 1 AND b.v_int4, a.v_int4 ISNULL, (a.v_int4, 1) IS NOT NULL FROM one a JOIN parts b USING (id);
SELECT CASE a.v_int4 WHEN 1 THEN 'one' WHEN b.v_int4 THEN 'same' END, CASE b.v_varchar WHEN 'a' THEN 1 ELSE 0 END, CASE a.v_enum WHEN 'ok' THEN 1 END FROM one a JOIN parts b USING (id);
SELECT (a.id, a.v_text) < (b.v_int4, b.v_text), ROW(a.id, 1) IS DISTINCT FROM ROW(b.v_int4, 1), (a.v_int4, a.id) IN ((1, 2), (2, 3)), ROW(a.*) IS NULL, (ROW(a.id, 2)).f1 FROM one a JOIN parts b USING (id);
SELECT ARRAY[[a.id, 1], [2, b.id]], (ARRAY[a.id, 2])[:1], b.v_array[1:], ARRAY[]::text[], a.v_jsonb['n'], b.v_jsonb #>> '{n}', a.v_jsonb @@ '$.n > 1', jsonb_path_query_first(b.v_jsonb, '$.n') FROM one a JOIN parts b USING (id);
SELECT make_interval(days => a.id), format('%s %s', VARIADIC ARRAY[a.id, b.id]), concat_ws(',', a.v_bool, b.v_date), num_nulls(a.v_int4, b.v_int4), B'101' & a.id::bit(3), 'x'::"char", a.v_text::name, U&'\00e9' FROM one a JOIN parts b USING (id);
SELECT int4range(a.id, 30) * int4range(0, b.id + 5), '10.0.0.0/8'::cidr >> ('10.0.0.' || a.id)::inet, point(a.id, 1) <-> point(0, b.id), a.id::money, to_char(b.v_money, '999G999D99') FROM one a JOIN parts b USING (id);
SELECT to_tsvector('simple', a.v_text) @@ 'a'::tsquery, ts_rank(to_tsvector('english', b.v_text), 'b'::tsquery) FROM one a JOIN parts b USING (id);
SELECT xmlelement(NAME item, xmlattributes(a.id AS id), xmlforest(b.v_int4 AS n)), xmlserialize(CONTENT xmlconcat('<a/>', '<b/>') AS text), xmlexists('/a' PASSING (('<a>' || a.id || '</a>')::xml)), xmlparse(CONTENT b.id::text) IS DOCUMENT FROM one a JOIN parts b USING (id);
SELECT x.*, b.id FROM parts b, one a, XMLTABLE('/r' PASSING (('<r><n>' || a.id || '</n></r>')::xml) COLUMNS n integer PATH 'n', i FOR ORDINALITY) x WHERE x.n = b.id;
SELECT 'a', NULL, 1, 1.50, true, '2020-01-01'::date, E'\\', '; -- /*', a.id FROM one a JOIN parts b USING (id) ORDER BY a.id;

-- FROM.
SELECT * FROM one a JOIN parts b USING (id, v_bool) WHERE id < 4;
SELECT u.id, id, u FROM one a JOIN parts b USING (id) AS u WHERE u.id < 4;
SELECT v_int8, count(*) FROM (SELECT v_int2 AS v_int8 FROM one) a RIGHT JOIN parts b USING (v_int8) LEFT JOIN views c USING (v_int8) GROUP BY 1;
SELECT v_int4, count(*) FROM one a FULL JOIN parts b USING (v_int4) FULL JOIN views c USING (v_int4) GROUP BY 1;
SELECT j.x, j.y FROM ((SELECT id FROM one) a CROSS JOIN (SELECT id FROM parts) b) j(x, y) WHERE j.x = j.y + 1;
SELECT a.x, a.y, b.id FROM one a(x, y) JOIN parts b ON b.id = a.y;
SELECT * FROM (SELECT a.id, b.id, 1, 2, a.id + 1 FROM one a JOIN parts b USING (v_int4)) s;
SELECT s FROM (SELECT a.id, b.v_text FROM one a JOIN parts b USING (id)) s ORDER BY s;
SELECT json_agg(s ORDER BY s.id, s.v_text), jsonb_agg(to_jsonb(s) ORDER BY s.id, s.v_text) FROM (SELECT a.id, b.v_text FROM one a JOIN parts b USING (id)) s;
SELECT (s.p).id, (s.p).v_text FROM (SELECT b AS p FROM parts b) s JOIN one ON one.id = (s.p).id;
SELECT count(b), count(DISTINCT b), count(b.*) FROM one a LEFT JOIN views b ON b.id = a.id + 15;
SELECT r.*, b.id FROM one a, ROWS FROM (unnest(a.v_array), generate_series(1, 2)) WITH ORDINALITY r(x, y, n), parts b WHERE b.id = r.x;
SELECT u.*, b.id FROM unnest(ARRAY[1, 2], ARRAY['a']) u JOIN parts b ON b.id < 1;
SELECT g, g.g, b.id FROM generate_series(1, 3) g JOIN parts b ON b.id = g;
SELECT e, e.key, e.value, b.id FROM parts b, jsonb_each(CASE WHEN b.v_jsonb ? 'n' THEN b.v_jsonb END) e;
SELECT r.n, r.s, b.id FROM parts b LEFT JOIN jsonb_to_record(CASE WHEN b.v_jsonb ? 'n' THEN b.v_jsonb END) AS r(n int, s text COLLATE "C") ON r.n > 1;
SELECT (jsonb_each(b.v_jsonb)).*, (jsonb_populate_record(NULL::one, '{"id": 4}')).id FROM parts b WHERE b.v_jsonb ? 'n';
SELECT d, b.id FROM coalesce(1, 2) d JOIN parts b ON b.id = d;
SELECT b.id, count(*) FROM current_date d, now() n, parts b WHERE d > '2020-01-01' GROUP BY 1;
SELECT v.*, b.id FROM parts b, LATERAL (VALUES (b.v_int4, 'a'), (b.id, NULL)) v(x, y) WHERE b.id < 2;
SELECT b.id, v.column1 FROM parts b JOIN (VALUES (3), (1), (2) ORDER BY column1 DESC LIMIT 2) v ON v.column1 = b.id;
VALUES ((SELECT max(id) FROM parts), 'a'), ((SELECT count(*) FROM one), 'b') ORDER BY 1;
SELECT count(*) FROM ONLY one JOIN parts USING (id);
SELECT t.typname, count(*) FROM pg_type t JOIN parts p ON t.oid = p.id + 16 GROUP BY 1;

-- Grouping, windows and order.
SELECT a.v_bool, b.v_bool, sum(id) FROM one a JOIN parts b USING (id) GROUP BY DISTINCT ROLLUP (a.v_bool), ROLLUP ((a.v_bool, b.v_bool));
SELECT 1 AS k, 'x', count(*) FROM parts GROUP BY 1, 2 ORDER BY 1, 2;
SELECT 1 FROM parts HAVING true;
SELECT count(*) FROM parts GROUP BY (), ();
SELECT count(*), id % 2 AS id FROM parts GROUP BY parts.id % 2 ORDER BY id;
SELECT sum(sum(id)) OVER (ORDER BY v_bool), v_bool FROM parts GROUP BY v_bool;
SELECT id, sum(id) OVER w, count(*) OVER (w GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE TIES), avg(id) OVER (w RANGE 2 PRECEDING), first_value(id) OVER v FROM parts WINDOW p AS (PARTITION BY v_bool), w AS (p ORDER BY id), v AS (ORDER BY id DESC);
SELECT id, lag(v_text, 1, 'none') OVER (ORDER BY id), ntile(3) OVER (ORDER BY id), sum(id) OVER (ORDER BY id ROWS (SELECT min(id) + 1 FROM parts) PRECEDING) FROM one;
SELECT corr(a.id, b.v_int4), regr_count(a.id, b.v_int4), bit_or(b.id), jsonb_object_agg(a.id, a.v_int4), percentile_disc(ARRAY[0.1, 0.9]) WITHIN GROUP (ORDER BY b.id DESC), array_agg(DISTINCT b.v_int4 ORDER BY b.v_int4 DESC) FROM one a JOIN parts b USING (id);
SELECT v_text FROM parts ORDER BY v_text USING ~>~ LIMIT 9;
SELECT DISTINCT ON (b.v_bool, a.v_bool) a.id FROM one a JOIN parts b USING (id) ORDER BY a.v_bool, b.v_bool, a.id DESC;
SELECT id FROM parts ORDER BY id LIMIT ALL OFFSET 0;
SELECT id FROM parts ORDER BY id LIMIT 2.5 OFFSET 1 + 1;
/* fails */ SELECT id FROM parts LIMIT -1;

-- Set operations, WITH and subqueries.
SELECT id, v_text FROM one UNION ALL SELECT v_money, 'x' FROM parts UNION SELECT 1, NULL INTERSECT SELECT v_int4, NULL FROM views;
(SELECT id FROM one ORDER BY 1 LIMIT 2) UNION ALL (SELECT id FROM parts ORDER BY 1 DESC LIMIT 3) ORDER BY 1 DESC OFFSET 1;
SELECT NULL UNION ALL SELECT id FROM parts UNION ALL SELECT '7';
SELECT FROM one UNION SELECT FROM parts;
WITH one AS (SELECT id + 1 AS id FROM one), parts(k) AS (SELECT id FROM one JOIN parts USING (id)) SELECT * FROM parts JOIN public.one ON k = id;
WITH w AS (SELECT id FROM one) SELECT (WITH w AS (SELECT max(id) AS id FROM w WHERE id < p.id) SELECT id FROM w) FROM parts p;
(WITH w AS (SELECT id FROM one) SELECT * FROM w) UNION ALL (WITH w AS (SELECT v_int4 FROM parts) SELECT * FROM w);
WITH RECURSIVE later AS (SELECT id FROM earlier JOIN parts USING (id)), earlier AS (SELECT id FROM one WHERE id < 3) SELECT * FROM later;
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT v_int4 FROM r JOIN one ON id = n) SEARCH DEPTH FIRST BY n SET position CYCLE n SET is_cycle USING path SELECT r.*, p.id FROM r JOIN parts p ON p.id = r.n;
WITH RECURSIVE r(n) AS (SELECT min(id) FROM parts UNION ALL SELECT n + 1 FROM r) SELECT n FROM r LIMIT 3;
WITH RECURSIVE r(n) AS (SELECT min(id) FROM parts UNION ALL SELECT n + 1 FROM r) SELECT id FROM one WHERE id IN (SELECT n FROM r LIMIT 3);
WITH unused AS (SELECT 1 / (id - id) FROM one) SELECT count(*) FROM parts;
SELECT ARRAY(SELECT b.id FROM parts b WHERE b.v_int4 = a.v_int4 ORDER BY b.id DESC), (a.id, 1) = (SELECT min(id), 1 FROM parts), (a.id, 1) < ANY (SELECT id, v_int4 FROM views) FROM one a;
SELECT ARRAY(SELECT id FROM one ORDER BY v_text, id), a.id = ANY ((SELECT array_agg(v_int4) FROM parts)::int[]), a.v_text LIKE ANY (SELECT v_text FROM parts WHERE v_text <> '\') FROM views a;
SELECT a.v_bool FROM one a GROUP BY 1 HAVING count(*) > (SELECT count(*) FROM parts b WHERE b.id > max(a.id));
SELECT sum((SELECT count(*) FROM parts b WHERE b.v_int4 = a.v_int4)) FROM one a;
SELECT s.j FROM one a JOIN (SELECT id, jsonb_build_object('n', count(*)) AS j, ROW(id, 1) AS r FROM parts GROUP BY id) s ON s.id = a.id AND s.r IS NOT NULL;
