-- Names and constants.
SELECT *, "a b" = E'it''s \\ }', x FROM "Odd ""name"" {x}" x;
SELECT -1, 1.50, 1e20, 2147483648, true, NULL, '', '''::', B'101', '\x00ff'::bytea, '-1 day +2 hours'::interval, interval '1' year, '0.1'::real, 'NaN'::numeric, '{1,NULL}'::int[], 'ok'::mood, 'é' FROM a;
SELECT 'now'::timestamptz = now(), timestamp 'now' = localtimestamp, current_date = now()::date, localtime(0) IS NULL, age(timestamp '2000-01-01') FROM a;
SELECT extract('year' FROM date '2020-02-03' + id), substring(t FROM 1 FOR 1), trim(t), t SIMILAR TO 'x%', make_interval(days => id), concat(VARIADIC arr), -id, - -1 FROM a;
SELECT v::char(1), t::label, arr::text[], id::bit(3), n::numeric(3, 1), arr[2], arr[:2], ARRAY[[id], [k]], ARRAY[]::text[], nullif(k, 1), greatest(k, n), m > 'sad', (k > 1) IS NOT TRUE FROM a;
SELECT CASE k WHEN 1 THEN 'one' END, CASE (SELECT max(id) FROM b) WHEN id THEN 1 ELSE 2 END, k IS DISTINCT FROM 1, (id, k) < (4, 1), t LIKE ANY (ARRAY['x%']), v IN ('v1', 'v2') FROM a;
SELECT id = ANY ((SELECT array_agg(id) FROM b)::int[]), t LIKE ANY ((SELECT array_agg(c) FROM b)::text[]) FROM a;

-- Collations.
SELECT s.x = b.ci, s.y < b.c FROM (SELECT t COLLATE "default" AS x, t COLLATE caseless AS y FROM a) s, b WHERE s.x = 'x' COLLATE "C" AND false;
SELECT s.x = b.ci, s.y = b.c COLLATE "C", s.y = 'X' FROM (SELECT c COLLATE "default" AS x, c COLLATE caseless AS y FROM b) s, b;
SELECT count(*) FROM (SELECT t FROM a UNION SELECT ci FROM b) s;
SELECT count(DISTINCT t COLLATE caseless), min(t COLLATE "und-x-icu") FROM a;
SELECT t FROM a ORDER BY t USING ~>~, id;
SELECT x = 'X' FROM (VALUES ('x'), ('y' COLLATE caseless)) v(x);

-- Rows.
SELECT a, b IS NULL, count(b.*) OVER () FROM a LEFT JOIN b ON a.id = b.id + 4;
SELECT to_json(s) FROM (SELECT a.id, b.id, a.t AS r FROM a JOIN b USING (k)) s;
SELECT to_json(u), to_json(j) FROM (SELECT id, k FROM a) x JOIN b USING (id) AS u, ((SELECT 1 AS p) p JOIN (SELECT 2 AS q) q ON true) j;
SELECT to_json(s), s IS NULL FROM a LEFT JOIN (SELECT NULL::int AS x, id FROM b) s USING (id);
SELECT (s.r).n, (s.e).key, (s.w).t, (s.u).f1 FROM (SELECT x AS r, json_each(a.j) AS e, a AS w, ROW(a.id, 'u') AS u FROM (SELECT id AS n FROM b) x, a) s;
SELECT x = y, x IS NULL, x IS DISTINCT FROM NULL FROM (SELECT ROW(k, NULL::int) x, ROW(k, NULL::int) y FROM a) s;
SELECT id FROM a WHERE ROW(ROW(id)) = ANY (SELECT ROW(id::int) FROM b);

-- FROM.
SELECT * FROM a FULL JOIN b USING (id, k) FULL JOIN parts USING (id) WHERE id = 5;
SELECT a.id, s.one, b.id FROM a LEFT JOIN (SELECT 1 AS one, id FROM b WHERE k = 1) s USING (id) RIGHT JOIN b ON b.k = a.k;
SELECT a.id, s.* FROM a LEFT JOIN LATERAL (SELECT a.id AS x, b.id FROM b WHERE b.k = a.k ORDER BY b.id, r LIMIT 2) s ON s.id > 4;
SELECT a.id, u.*, e.*, d FROM a, unnest(arr, ARRAY['p']) WITH ORDINALITY u, json_each_text(j) e, coalesce(k, 0) d;
SELECT r.*, p.id, x.n FROM a, json_to_record(j) r(i int, z text COLLATE "C"), json_populate_record(NULL::empty, '{"id": 4}') p, information_schema._pg_expandarray(ARRAY[1]) x WHERE false;
SELECT count(*) FROM a TABLESAMPLE bernoulli ((SELECT 100 FROM b LIMIT 1)), b TABLESAMPLE system (100) REPEATABLE (1), current_date;
SELECT t.typname, t.typlen FROM pg_type t JOIN a ON t.oid = a.id + 15;
SELECT FROM a;
SELECT count(*) FROM (SELECT) x, (SELECT FROM a UNION SELECT FROM b) y, (VALUES (1), (2)) z;
SELECT x.* FROM a, XMLTABLE(XMLNAMESPACES('u' AS "n s"), '/r' PASSING xmlelement(NAME r, xmlattributes(id AS "a b"), xmlforest(k)) COLUMNS i FOR ORDINALITY, k int PATH 'k' DEFAULT -1 NOT NULL) x;
SELECT xmlserialize(CONTENT xmlconcat(xmlpi(NAME p, t), '<a/>') AS varchar(50)), xmlroot(xmlparse(DOCUMENT '<a/>'), VERSION NO VALUE, STANDALONE YES) IS DOCUMENT FROM a;
/* since 16 */ SELECT json_object('a': id, 'b': k ABSENT ON NULL WITH UNIQUE RETURNING jsonb), json_array(k, t FORMAT JSON NULL ON NULL), json_array(SELECT id FROM empty), t IS JSON SCALAR FROM a WHERE t = '7';
/* since 16 */ SELECT json_arrayagg(k ORDER BY id RETURNING text), json_objectagg(id: k ABSENT ON NULL) FROM a;
/* since 17 */ SELECT json_query(j::jsonb, '$.i ? (@ > $x)' PASSING 4 AS x WITH WRAPPER DEFAULT '1' ON EMPTY), json_value(j::jsonb, '$.i' RETURNING int ERROR ON ERROR), json_exists(j::jsonb, '$.z'), json_scalar(t), json_serialize(j RETURNING bytea), json(id::text) FROM a;
/* since 17 */ SELECT x.* FROM a, JSON_TABLE(to_jsonb(a), '$' COLUMNS (o FOR ORDINALITY, k int DEFAULT 9 ON EMPTY, e bool EXISTS PATH '$.t', j jsonb, NESTED '$.arr[*]' COLUMNS (x int PATH '$'), NESTED '$.js[*]' COLUMNS (y text PATH '$'))) x;

-- Grouping.
SELECT a.id, a.t, a.j, a.js, a.m, (SELECT a.k), count(*) FROM a, b GROUP BY a.id;
SELECT k, k, count(*), grouping(k) FROM a GROUP BY ROLLUP (k, k);
SELECT id, k + 1, k, count(*) FROM a GROUP BY id, ROLLUP (k + 1);
SELECT k, v, grouping(v, k), sum(id) FROM a GROUP BY DISTINCT CUBE (k, v), GROUPING SETS ((), (k)) HAVING k IS NULL OR k > 0;
SELECT 1 AS x, count(*) FROM a GROUP BY ROLLUP (x);
SELECT (SELECT max(id) FROM b WHERE b.k = a.k) + 1, count(*) FROM a GROUP BY (SELECT max(id) FROM b WHERE b.k = a.k);
SELECT x, (SELECT count(*) FROM b WHERE b.k = x), (SELECT y) FROM (SELECT k + 1 AS x, count(*) AS y FROM a GROUP BY 1) s;
SELECT x AND true FROM (SELECT k > 0 AND id > 2 AS x FROM a GROUP BY 1) s;
SELECT 1 FROM a WINDOW w AS (ORDER BY count(*));
SELECT count(*) FROM (SELECT max(id) FROM empty) s;
SELECT count(*) FROM empty GROUP BY GROUPING SETS ((), ());
SELECT k, (SELECT max(a.id) + count(*) FROM b) FROM a GROUP BY k;
SELECT (SELECT sum(x) FROM (SELECT a.id AS x FROM b) s) FROM a;
SELECT array_agg(DISTINCT k + 1 ORDER BY k + 1 DESC), array_agg(id ORDER BY 6 / k, id) FILTER (WHERE k > 0), percentile_disc(0.5) WITHIN GROUP (ORDER BY id), rank(3) WITHIN GROUP (ORDER BY id), mode() WITHIN GROUP (ORDER BY k) FROM a;
SELECT array_agg(id) FROM (SELECT id FROM a ORDER BY id DESC) s;
SELECT unnest(arr) u, count(*) FROM a GROUP BY 1;

-- Windows, order and limits.
SELECT sum(sum(id)) OVER (ORDER BY k), rank() OVER (PARTITION BY k % 2 ORDER BY count(*), k) + 1 FROM a GROUP BY k;
SELECT sum(id) OVER (ORDER BY id GROUPS BETWEEN 1 PRECEDING AND 2 FOLLOWING EXCLUDE CURRENT ROW), count(*) FILTER (WHERE k > 0) OVER (ORDER BY id RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING EXCLUDE TIES) FROM a;
SELECT id, row_number() OVER () FROM (SELECT id FROM a ORDER BY id DESC) s;
SELECT DISTINCT ON (v, k) id, 1 FROM a ORDER BY k DESC NULLS LAST, v, id DESC;
SELECT DISTINCT k, k, 1 FROM a ORDER BY 3, 1;
SELECT id, unnest(arr) FROM a ORDER BY id DESC LIMIT 5 OFFSET 1;
SELECT id, unnest(arr) u, generate_series(1, 2) FROM a ORDER BY u, id;
SELECT count(*) FROM (SELECT unnest(arr) FROM a) s;
SELECT k FROM a ORDER BY k FETCH FIRST 3 ROWS WITH TIES;
SELECT 6 / k FROM (SELECT k FROM a ORDER BY k DESC NULLS LAST LIMIT 2) s;
SELECT id FROM (SELECT id FROM a ORDER BY id DESC LIMIT 5) s LIMIT 2.4;
SELECT count(*) FROM (SELECT gen_random_uuid() x, gen_random_uuid() y FROM a ORDER BY x, y) s WHERE x = y OR x <> x;
/* fails */ SELECT id FROM a LIMIT -1;

-- Set operations and WITH.
SELECT k, v FROM a UNION SELECT r, l FROM b UNION ALL SELECT 1, NULL ORDER BY 1, 2;
SELECT id, arr FROM a EXCEPT ALL SELECT id, ARRAY[id] FROM b INTERSECT SELECT 5, '{5}';
SELECT count(*) FROM (SELECT 16777217 AS i UNION ALL SELECT r FROM b UNION ALL SELECT id::float8 FROM a) s WHERE i = 16777216;
WITH w AS (SELECT id, k FROM a WHERE k > 0) SELECT x.id, y.id FROM w x JOIN w y USING (k) WHERE 6 / x.k > 2 AND y.id < 7;
WITH w AS MATERIALIZED (SELECT t FROM a WHERE t = '7') SELECT * FROM w WHERE t::int > 0;
WITH w AS (SELECT random() AS x) SELECT count(DISTINCT (SELECT x + 0 * id FROM w)) FROM a;
WITH w AS (SELECT id FROM a) SELECT (WITH w AS (SELECT max(id) FROM w WHERE id < b.id) TABLE w) FROM b;
WITH RECURSIVE r(n, v) AS (SELECT 1, 'a'::varchar(3) UNION ALL SELECT n + 1, v FROM r) SELECT * FROM r LIMIT 3;
WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT k FROM r JOIN a ON id = r.n + 1 WHERE r.n IN (SELECT k FROM b)) SELECT * FROM r;
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT k FROM r JOIN a ON id = r.n) SEARCH DEPTH FIRST BY n SET o CYCLE n SET c TO 'Y' DEFAULT 'N' USING p SELECT *, to_json(p) FROM r;
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT DISTINCT n + 1 FROM r, b WHERE n < 4) SEARCH BREADTH FIRST BY n SET o SELECT *, to_json(o) FROM r ORDER BY o;

-- Subqueries.
SELECT id, k IN (SELECT k FROM b), k NOT IN (SELECT k FROM b WHERE k > 0), (id, k) IN (SELECT id, k FROM b), (id, k) <> ALL (SELECT id, k FROM b), (id, k) < ANY (SELECT id, k FROM b), (id, k) = (SELECT id, k FROM empty), ARRAY(SELECT id FROM b WHERE b.k = a.k ORDER BY 1 DESC) FROM a;
/* fails */ SELECT (SELECT id FROM b WHERE b.k = a.k) FROM a;

-- Filters that must not move.
SELECT count(*) FROM (SELECT n, count(*) FROM (SELECT n FROM a WHERE id = 1 OR n = 1 ORDER BY id) o GROUP BY n) s WHERE n::text = '1.00';
SELECT * FROM (SELECT id, n, count(*) OVER (PARTITION BY n) FROM a) s WHERE n::text = '1.0';
SELECT * FROM (SELECT k, count(*) FROM a GROUP BY ROLLUP (k)) s WHERE k IS NULL;
SELECT * FROM (SELECT count(*) FROM a) s WHERE now() IS NULL OR (SELECT false FROM b LIMIT 1);
SELECT a.id, b.id FROM a LEFT JOIN b ON a.k = b.k AND a.k = 1 WHERE coalesce(b.id, 0) < 5;
SELECT x FROM (SELECT t::int AS x FROM a JOIN b ON a.t = b.c AND b.c = '7' OFFSET 0) s WHERE x > 0;
SELECT * FROM (SELECT t FROM a EXCEPT SELECT t FROM a WHERE t <> '7' OR t IS NULL) s WHERE t::int > 0;
SELECT id FROM a WHERE (k <> 0 AND 6 / k > 2) OR (id = 1 AND k <> 0);
SELECT a.id, b.ci FROM a JOIN b ON a.t = b.ci WHERE b.ci LIKE 'x' COLLATE "C";
SELECT a.n FROM a JOIN a x USING (n) WHERE x.n::text = '1.0';

-- Filters that move.
SELECT * FROM parts JOIN a ON a.k = parts.g WHERE a.k IN (1, 5);
SELECT * FROM parts WHERE g > 2 OR (g = 1 AND id = 2);
SELECT count(*) FROM parts WHERE g = 7;
SELECT a.id, b.id FROM a LEFT JOIN b ON a.id = b.id WHERE b.id IS NULL;
SELECT a.id, b.id FROM a FULL JOIN b ON a.id = b.id WHERE b.k = 1;
SELECT a.id FROM a LEFT JOIN a x USING (id) LEFT JOIN b ON b.k = a.k;
SELECT * FROM (SELECT 'a' AS s, id FROM a UNION ALL SELECT 'b', id FROM b) u WHERE s = 'b' AND id = 4;

-- Decorrelation.
SELECT id, (SELECT count(*) + 1 FROM b WHERE b.k = a.k), (SELECT sum(r) FROM b WHERE b.id = a.id + 1 AND a.k > 0) FROM a ORDER BY id DESC LIMIT 7;
SELECT id FROM a WHERE 0 = (SELECT count(*) FROM b WHERE b.id = a.id) OR id > (SELECT avg(id) FROM b WHERE b.k < a.k);
SELECT id, (SELECT sum(x.t::int) FROM a x WHERE x.t = b.c) FROM b WHERE c = '7';
SELECT id FROM a WHERE id NOT IN (SELECT id FROM b) AND NOT EXISTS (SELECT FROM b WHERE b.k = a.k HAVING count(*) > 3);
SELECT id FROM a WHERE k NOT IN (SELECT k FROM b WHERE b.id = a.id);
SELECT a.id, s.* FROM a LEFT JOIN LATERAL (SELECT count(*), coalesce(max(r), -1) FROM b WHERE b.id = a.id) s ON true;
SELECT a.id, s.* FROM a LEFT JOIN LATERAL (SELECT count(*) FROM b WHERE b.id = a.id HAVING count(*) = 0) s ON true;
SELECT a.id, s.* FROM a, LATERAL (SELECT DISTINCT ON (p) p, r, rank() OVER (ORDER BY r) FROM b WHERE b.k = a.k ORDER BY p, r) s;
SELECT a.id, s.* FROM a LEFT JOIN LATERAL (SELECT id FROM parts WHERE k = a.k EXCEPT SELECT id + 3 FROM a x WHERE x.k = a.k) s ON true;

-- Joins on the elements of arrays.
SELECT a.id, b.id FROM a JOIN b ON b.k = ANY (a.arr) AND b.id > a.id;
SELECT a.id, b.id FROM b LEFT JOIN a ON b.k = ANY (a.arr);
SELECT a.id, b.id FROM a LEFT JOIN b ON b.id = ANY (a.arr) WHERE a.k > 0;
SELECT id FROM a WHERE NOT EXISTS (SELECT FROM b WHERE b.id = ANY (a.arr));
SELECT id FROM b WHERE EXISTS (SELECT FROM a WHERE b.id = ANY (a.arr)) AND k = ANY ((SELECT array_agg(k) FROM a)::int[]);
SELECT id, k = ANY (ARRAY(SELECT k FROM b WHERE k > 1 OR k IS NULL)), k <> ALL (ARRAY(SELECT k FROM empty)) FROM a;

-- Correlated subqueries over several sources.
SELECT id, (SELECT far.k + 1 FROM b JOIN far USING (id) WHERE b.k = a.k ORDER BY far.id DESC, far.k LIMIT 1) FROM a ORDER BY id DESC LIMIT 8;
SELECT a.id, s.* FROM a LEFT JOIN LATERAL (SELECT b.id, r FROM b JOIN far USING (id) WHERE b.k = a.k ORDER BY r LIMIT 2 OFFSET 1) s ON s.id > 4;
SELECT a.id, s.* FROM a, LATERAL (SELECT far.k FROM b JOIN far USING (id) WHERE b.k = a.k ORDER BY 1 FETCH FIRST 1 ROW WITH TIES) s;
SELECT id FROM a WHERE id = 1 OR EXISTS (SELECT FROM b JOIN far USING (id) WHERE b.k = a.k AND far.k = 2);
SELECT id, (SELECT 'x' FROM a x JOIN far USING (id) WHERE x.id = a.id + 3), CASE WHEN id < 0 THEN (SELECT r FROM b JOIN far USING (id) WHERE b.k = a.k) END FROM a;
/* fails */ SELECT (SELECT r FROM b JOIN far USING (id) WHERE b.k = a.k) FROM a;
SELECT id, ARRAY(SELECT r + 1 FROM b JOIN far USING (id) WHERE b.k = a.k ORDER BY r DESC), ARRAY(SELECT r FROM b JOIN far USING (id) WHERE b.k = a.k ORDER BY r LIMIT 2) FROM a;

-- Row comparisons and sleeps.
SELECT id, (k, t) > (1, 'x'), (v, k) <= ('v1', 1), NOT (k, id) < (n, 3) FROM a;
SELECT count(*) FROM a, (SELECT pg_sleep(0), pg_sleep(NULL)) s, pg_sleep(0);
SELECT v, v = ANY (ARRAY(SELECT w FROM (VALUES ('a'::varchar(3)), (NULL)) s(w))), v <> ALL (ARRAY(SELECT w FROM (VALUES ('a '::varchar)) s(w))) FROM (VALUES ('a'::varchar), ('b'), (NULL)) t(v);
SELECT v, x.id, y.n FROM a x FULL JOIN (SELECT v, n FROM a WHERE id > 6 UNION ALL SELECT 'v7'::varchar(5), 3) y USING (v) WHERE v IN ('v1', 'v7');
