-- How often an expression with an underdetermined result is evaluated.

-- A LATERAL subquery is evaluated for each outer row, whichever of its columns reads that row.
SELECT count(DISTINCT label), count(DISTINCT token) FROM other o, LATERAL (SELECT 'order ' || o.id AS label, gen_random_uuid() AS token) x;
SELECT count(DISTINCT token) FROM other o, LATERAL (SELECT o.id, gen_random_uuid() AS token) x;
SELECT count(DISTINCT token) FROM other o LEFT JOIN LATERAL (SELECT o.id + 1, gen_random_uuid() AS token FROM people) x ON true;

-- A set-returning call repeats the value of a subquery's volatile column.
SELECT count(*), count(DISTINCT token) FROM (SELECT token, generate_series(1, id) FROM (SELECT gen_random_uuid() AS token, id FROM other) o) t;

-- An uncorrelated subquery has one value for all page ranges of a scan.
-- many plans
SELECT count(DISTINCT total) FROM (SELECT (SELECT sum(id) FROM attributes TABLESAMPLE BERNOULLI (50)) AS total FROM items UNION ALL SELECT NULL FROM people) s;

-- Output columns that equal a volatile sort key have its value.
SELECT count(*) FROM (SELECT gen_random_uuid() x, gen_random_uuid() y FROM people ORDER BY gen_random_uuid()) s WHERE x = y;

-- They keep their own values if the key is that of an unused window, or of DISTINCT ON alone.
SELECT count(*) FROM (SELECT gen_random_uuid() x, gen_random_uuid() y, row_number() OVER (ORDER BY gen_random_uuid()) FROM people) s WHERE x = y;
SELECT count(*) FROM (SELECT DISTINCT ON (1) gen_random_uuid() x, gen_random_uuid() y FROM people) s WHERE x = y;

-- The volatile call of a LATERAL subquery may be in its WHERE clause or in an aggregate.
SELECT count(DISTINCT total) FROM other o, LATERAL (SELECT o.id, max(gen_random_uuid()::text) AS total FROM people) s;
SELECT count(DISTINCT chosen) > 1 FROM items i, LATERAL (SELECT i.id, o.id AS chosen FROM orders o WHERE random() < 0.3 LIMIT 1) s WHERE i.id <= 100;
