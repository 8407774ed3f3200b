-- Cases that need a planner on PostgreSQL's analyzed tree.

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
SELECT id FROM people WHERE id > 0 OR id = (SELECT sum(x.val::int) FROM attributes x JOIN attributes y ON x.id < y.id);

-- A row that the join removes raises no error.
-- except FALLBACK, in which PostgreSQL filters a fetched copy without an index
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
