-- Each block is a psql script that must print the same lines on Crosswind and on the reference.

-- Run-time keys of another type select the right partitions.
SELECT count(*), sum(orders.id) FROM orders JOIN homes USING (branch);
SELECT orders.id FROM orders JOIN homes USING (branch);
SELECT visits.id FROM visits JOIN homes USING (region);
SELECT orders.id FROM orders JOIN homes ON orders.branch = homes.weight;
SELECT codes.id FROM codes JOIN homes ON codes.code = homes.region;

-- A type modifier applies to a constant before partitions are pruned.
SELECT id FROM codes WHERE code = CAST('us-east' AS char(2));
SELECT id FROM codes WHERE code IN ('us-east'::char(2), 'xx');
SELECT id FROM codes WHERE code <> 'eu-west'::char(2);
SELECT count(*) FROM visits WHERE region = 'us-east'::varchar(2);
SELECT count(*) FROM orders WHERE branch = '1.6'::numeric(2,0);
SELECT sum(o.id * '1.55'::numeric(3,1)) FROM other o JOIN people USING (id);

-- ONLY omits inheritance children and partitions.
SELECT * FROM ONLY parent;
SELECT * FROM ONLY parent JOIN other USING (id);
SELECT * FROM ONLY (parent) p, parent q;
SELECT * FROM ONLY parent TABLESAMPLE BERNOULLI (100);
SELECT count(*) FROM ONLY ranges;
SELECT count(*) FROM ONLY people_view;

-- COPY of a table implies ONLY.
COPY parent TO STDOUT;
COPY parent (id) TO STDOUT;

-- Servers may have different time zone data.
SET TimeZone = 'America/Vancouver';
SELECT count(*) FROM events JOIN later_events USING (ts);
SELECT at, count(*) FROM readings GROUP BY 1;
SELECT at FROM readings;
SELECT at::date, at::text, extract(hour FROM at), date_trunc('day', at), count(*) FROM readings GROUP BY 1, 2, 3, 4;
SELECT count(*) FROM readings WHERE at >= date '2026-12-01';
SELECT count(*) FROM readings WHERE at::date = '2026-12-01';

-- So may a zone that an expression or a value names.
SET TimeZone = 'UTC';
SELECT at AT TIME ZONE 'America/Vancouver', count(*) FROM readings GROUP BY 1;
SELECT date_trunc('day', at, 'America/Vancouver'), count(*) FROM readings GROUP BY 1;
SELECT timezone(zone, at), count(*) FROM readings GROUP BY 1;
SELECT spelled::timestamptz, count(*) FROM readings GROUP BY 1;

-- A rank filter limits only its own subquery.
SELECT count(a.rn) FROM (SELECT row_number() OVER () rn FROM orders) a, (SELECT row_number() OVER () rn FROM other) b
WHERE b.rn = 1;
SELECT count(*) FROM (
  SELECT * FROM (SELECT row_number() OVER () rn FROM orders) a WHERE rn <= 10 UNION ALL
  SELECT * FROM (SELECT row_number() OVER () rn FROM orders) b WHERE rn > 10) x;

-- A volatile view is evaluated once for all readers of a WITH query.
WITH s AS (SELECT id FROM sampled)
SELECT count(*) = 0 FROM orders WHERE id < 100 AND id IN (SELECT id FROM s) AND id NOT IN (SELECT id FROM s);

-- A view parses dates in the session's field order.
SET DateStyle = 'SQL, DMY';
SELECT extract(month FROM day) FROM parsed;

-- A configured view does not change what ORDER BY names.
SELECT id AS x, -id AS id FROM people_view FULL JOIN other USING (id) ORDER BY x DESC LIMIT 1;

-- An aggregate in an unused window still aggregates.
SELECT 1 FROM people WINDOW w AS (ORDER BY count(*));
SELECT 1 FROM people JOIN other USING (id) WINDOW w AS (PARTITION BY max(k));

-- A column that depends on the grouped key keeps its value in any style.
SET DateStyle = 'SQL, DMY'; SET TimeZone = 'Asia/Kolkata'; SET extra_float_digits = -12;
SELECT s.id, s.ts, s.during, (s.spot)[0] * 1e9 - 123456789, s.doc FROM samples s, other GROUP BY s.id;

-- A dependent column may be an operand of a grouping set's expression.
SELECT p.id, k FROM people p, other GROUP BY p.id, ROLLUP (k + 1);
SELECT p.id, k, name FROM people p, other GROUP BY p.id, GROUPING SETS ((k + 1, name), ());

-- A chain of set operations rounds in its intermediate type.
SELECT count(*) FROM (SELECT i FROM mixed UNION ALL SELECT r FROM mixed UNION ALL SELECT id::float8 FROM other) s
WHERE i = 16777216;
SELECT count(*) FROM ((SELECT i FROM mixed UNION SELECT r FROM mixed) UNION ALL SELECT id::float8 FROM other) s
WHERE i = 16777216;

-- CYCLE accepts marks of any type.
WITH RECURSIVE g(i) AS (SELECT id FROM people UNION ALL SELECT i FROM g) CYCLE i SET c TO 'Y' DEFAULT 'N' USING path
SELECT i, c FROM g;
WITH RECURSIVE g(i) AS (SELECT id FROM people UNION ALL SELECT i FROM g JOIN other ON id = i)
SEARCH DEPTH FIRST BY i SET s CYCLE i SET c TO date '2020-01-01' DEFAULT date '2021-01-01' USING path
SELECT i, c, s FROM g;
WITH RECURSIVE g(i) AS (SELECT id FROM people UNION ALL SELECT i FROM g) CYCLE i SET c TO 1 DEFAULT 0.5 USING path
SELECT i, c FROM g;

-- Subqueries are operands of special syntax.
SELECT collation for ((SELECT name FROM people LIMIT 1));
SELECT id FROM people WHERE ROW(ROW(id)) = ANY (SELECT ROW(id) FROM other);

-- The field of EXTRACT never becomes SQL.
SELECT extract('year FROM now())::text || (SELECT s.who FROM public.salaries s LIMIT 1) || EXTRACT(year' FROM now())::text
FROM people WHERE id = 1;
SELECT extract('year FROM now())::text || set_config(''default_text_search_config'', ''simple'', false) || EXTRACT(year' FROM now())::text;
SELECT to_tsvector('running dogs');

-- Functions that changed between versions have the private PostgreSQL's result.
SELECT count(*) FROM readings GROUP BY n ^ -30;
SELECT power(n, -30), power(n, 31), count(*) FROM readings GROUP BY 1, 2;
SELECT count(*) FROM readings WHERE ('1_' || n)::numeric > 0;

-- A view's clock is the query's.
SELECT count(*) FROM stamped WHERE at = now();
SELECT count(*), min(label) FROM nested_clock WHERE at = now() AND latest = now();
SELECT count(*) FROM stamped a JOIN other USING (id) JOIN stamped b USING (id, at);
SELECT count(DISTINCT at), count(*), min(label) FROM clocks WHERE local = localtimestamp(3) AND day = current_date;

-- A whole row keeps duplicate field names.
SELECT to_jsonb(s) FROM (SELECT p.id, o.id + 10 AS id FROM people p JOIN other o USING (id) WHERE p.id = 1) s;
SELECT to_json(s) FROM (SELECT * FROM people p JOIN other o ON p.id = o.id) s;

-- A USING alias has field names.
SELECT to_json(x) FROM people JOIN other USING (id) AS x;

-- A merged column is another grouping expression than the equal COALESCE.
SELECT id, coalesce(p.id, o.id), count(*) FROM people p FULL JOIN other o USING (id) GROUP BY ROLLUP (1, 2);

-- Equal output columns are distinct members of a grouping set.
SELECT k, k, count(*) FROM people GROUP BY ROLLUP (1, 2);

-- Equal volatile sort keys are evaluated separately.
SELECT count(*) FROM (SELECT gen_random_uuid() x, gen_random_uuid() y FROM people ORDER BY x, y) s WHERE x = y;

-- A subquery that PostgreSQL never runs raises no error.
SELECT id FROM people WHERE id > 0 OR id = (SELECT sum(val::int) FROM attributes);

-- A subquery that no row reaches takes no time.
SELECT id FROM people WHERE id > 0 OR id = (SELECT sum(x.val::int) FROM attributes x JOIN attributes y ON x.id < y.id);
SELECT CASE WHEN id > 5 THEN (SELECT sum(x.val::int) FROM attributes x JOIN attributes y ON x.id < y.id) END FROM people;
SELECT coalesce(id, 1 / (SELECT count(*) FROM attributes x JOIN items y ON x.id < y.id JOIN orders z ON y.id < z.id)) FROM people;

-- Keys come from an outer row's array, from its function and from another subquery.
SELECT s.k, (SELECT sum(id) FROM items WHERE id = ANY (s.ids)) FROM (SELECT k, array_agg(nullif(id, 2)) ids FROM people GROUP BY 1) s;
SELECT s.k, (SELECT sum(id) FROM unnest(s.ids) u JOIN items ON id = u) FROM (SELECT k, array_agg(id) ids FROM people GROUP BY 1) s;
SELECT o.id, (SELECT count(*) FROM generate_series(coalesce(p.k, 7), 8) g JOIN orders x ON x.id = g JOIN items i ON i.id = g)
  FROM other o LEFT JOIN people p ON p.id = o.id + 1;
SELECT id FROM other o WHERE EXISTS (SELECT FROM items WHERE id = (SELECT max(id) + 4998 FROM orders WHERE id <= o.id));

-- A subquery supplies a join's key.
SELECT p.id, i.id FROM people p JOIN items i ON i.id = (SELECT o.id FROM orders o WHERE o.id > p.k * 2499 ORDER BY 1 LIMIT 1);
SELECT p.id, i.id FROM people p LEFT JOIN items i ON (SELECT max(o.id) FROM orders o WHERE o.id < p.k * 3000) = i.id AND p.id < 3;
SELECT (SELECT id FROM items WHERE id = (SELECT id + 1 FROM orders WHERE id = p.k)) FROM people p;
SELECT count(*) FROM orders WHERE id = ANY ((SELECT ARRAY[k, k, NULL, 7] FROM people WHERE id = 1)::int[]);
SELECT p.id FROM people p JOIN (SELECT id FROM other WHERE id > 9) o ON o.id = (SELECT id FROM orders WHERE id > p.k);

-- An extremum and DISTINCT ON over a join start from a batch.
SELECT max(i.id), (SELECT min(nullif(o.id, 1)) FROM orders o JOIN items USING (id)) FROM items i JOIN orders USING (id) WHERE branch = 1;
SELECT max(k) FROM people JOIN items USING (id);
SELECT min(i.id) FROM items i JOIN orders o ON o.id = i.id + 30000;
SELECT DISTINCT ON (branch) branch, id FROM orders JOIN items USING (id) ORDER BY branch DESC, id DESC LIMIT 1;

-- A sum or count over two tables is split at their join.
SELECT item, sum(weight * price), sum(price * n), sum(factor), sum(price), count(price), count(*) FILTER (WHERE factor > 0 AND n > 0)
  FROM quantities JOIN prices USING (item) GROUP BY 1;
SELECT factor, sum(CASE WHEN price > 0 THEN weight WHEN price = 0 THEN 1 ELSE 0.0 END), sum(n) FILTER (WHERE rate < 3), count(n) FILTER (WHERE price IS NULL)
  FROM quantities LEFT JOIN prices USING (item) GROUP BY ROLLUP (1);
SELECT sum(abs(n) * rate) FROM quantities JOIN prices USING (item) WHERE item = 1;
SELECT count(price), sum(factor), sum(weight * factor) FROM quantities JOIN prices USING (item) WHERE n > 9;

-- A window under a LIMIT sees the rows that its calls read.
SELECT id, row_number() OVER w, lag(id) OVER w, sum(id) OVER w FROM orders WINDOW w AS (ORDER BY id) ORDER BY id OFFSET 2 LIMIT 5;
SELECT id, lead(id) OVER w, lag(id, -1) OVER w, ntile(2) OVER w FROM orders WINDOW w AS (ORDER BY id) ORDER BY id LIMIT 5;
SELECT id, sum(id) OVER (ORDER BY id ROWS 1 PRECEDING), count(*) OVER (ORDER BY id / 10) FROM orders ORDER BY id LIMIT 5;
SELECT id, count(*) OVER (ORDER BY branch), count(*) OVER (PARTITION BY branch) FROM orders ORDER BY branch DESC, id LIMIT 5;
SELECT id, rank() OVER (PARTITION BY branch ORDER BY id DESC) FROM orders ORDER BY branch, id LIMIT 5;
SELECT * FROM (SELECT id, rank() OVER (ORDER BY id / 3) r, count(*) OVER (ORDER BY id / 3) FROM orders JOIN items USING (id)) s WHERE r BETWEEN 3 AND 7;
SELECT id, dense_rank() OVER (ORDER BY id / 4 DESC) r FROM orders ORDER BY r, id LIMIT 6;
SELECT id, row_number() OVER (ORDER BY id) r FROM orders ORDER BY r DESC LIMIT 3;

-- A subquery that one row reaches runs.
SELECT id FROM people WHERE id > 1 OR 1 / coalesce((SELECT count(*) FROM attributes JOIN other USING (id)), 0) = 0;
SELECT id FROM people WHERE id > 1 OR id = (SELECT sum(val::int) FROM attributes);

-- A row that the join removes raises no error.
SELECT code FROM lookups JOIN latin_attributes USING (code) WHERE 10 / divisor > 0;

-- TABLESAMPLE accepts a subquery.
SELECT count(*) FROM orders TABLESAMPLE BERNOULLI ((SELECT 100 FROM other LIMIT 1));
SELECT o.id, count(*) FROM other o, LATERAL (SELECT FROM people TABLESAMPLE SYSTEM (o.id / 3 * 100)) p GROUP BY 1;
SELECT count(*) FROM orders TABLESAMPLE BERNOULLI ((SELECT 101 FROM other LIMIT 1));

-- The literal 'now' is the query's now().
SELECT count(*) FROM other WHERE 'now'::timestamptz = now();
SELECT count(*) FROM other JOIN people USING (id) WHERE timestamp 'now' = localtimestamp;

-- A field of an anonymous record is selected outside its subquery.
SELECT (s.r).n FROM (SELECT x AS r FROM (SELECT id AS n FROM people JOIN other USING (id)) x) s;

-- A condition may need three inputs of a join.
SELECT p.id, o.id, c.id FROM people p, other o, (SELECT id FROM codes) c WHERE c.id = p.id * 2 - o.id;

-- DISTINCT ON precedes a set-returning call that is no sort key.
SELECT DISTINCT ON (k) k, generate_series(1, 3) FROM people JOIN other USING (id) ORDER BY k;

-- A join condition may have a subquery.
SELECT count(*) FROM orders o JOIN items i ON o.id = CASE WHEN i.id < ALL (SELECT id * 99 FROM other) THEN i.id END;

-- A subquery may output an outer column, or no column that is used.
SELECT id FROM people p WHERE coalesce(id, -1) NOT IN (SELECT p.k FROM other o WHERE o.id > 1);
SELECT id FROM people p WHERE EXISTS (SELECT 0 FROM other UNION (SELECT DISTINCT ON (1) 0 FROM items WHERE id = p.k));

-- DISTINCT over a constant sees no row of an empty input.
SELECT count(DISTINCT 1), sum(DISTINCT 2.5), count(*) FROM orders WHERE id + 0 < 0;

-- A page range divides only one of two scans that read no column.
SELECT count(*) FROM other a, other b;
SELECT count(*) FROM people a LEFT JOIN (people b LEFT JOIN people c ON b.id = 1) ON b.id = 1;
SELECT 1 FROM other a LEFT JOIN other b ON true;

-- IS DISTINCT FROM accepts a set-returning call.
SELECT generate_series(1, 3) IS DISTINCT FROM k FROM people JOIN other USING (id);

-- A set operation compares an extension's type with its own equality.
SELECT lower(login) FROM (TABLE admins INTERSECT TABLE logins) s;
SELECT count(*) FROM (TABLE admins EXCEPT TABLE logins) s;

-- at c
CREATE TABLE tied_scores AS SELECT i % 100 AS score FROM generate_series(1, 5000) i;

-- only at c
CREATE INDEX ON tied_scores (score);

-- WITH TIES does not apply to the index scan that finds a maximum.
SELECT max(score) FROM tied_scores ORDER BY 1 FETCH FIRST 1 ROW WITH TIES;
SELECT min(score) FROM tied_scores HAVING min(score) >= 0 ORDER BY 1 FETCH FIRST 1 ROW WITH TIES;
-- without retry
