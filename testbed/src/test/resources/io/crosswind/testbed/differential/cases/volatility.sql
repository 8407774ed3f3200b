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

-- A field of a row constructor is evaluated for each row, and may return a set.
SELECT count(DISTINCT (ROW(gen_random_uuid(), 1)).f1) FROM other;
SELECT (ROW(generate_series(1, 3), 1)).f1, (ROW(generate_series(1, 5), 1)).f2;

-- A correlated VALUES list is evaluated for each outer row, whichever of its values reads that row.
SELECT count(DISTINCT token), count(DISTINCT v.id) FROM other o, LATERAL (VALUES (gen_random_uuid(), o.id)) v (token, id);
SELECT count(DISTINCT token) FROM other o LEFT JOIN LATERAL (VALUES (gen_random_uuid(), o.id), (gen_random_uuid(), 0)) v (token, id) ON true;
SELECT count(DISTINCT (SELECT token FROM (VALUES (gen_random_uuid(), o.id)) v (token, id))) FROM other o;

-- So is the select list of each branch of a correlated UNION.
SELECT count(DISTINCT token) FROM other o, LATERAL (SELECT gen_random_uuid(), o.id UNION ALL SELECT gen_random_uuid(), 0) v (token, id);
SELECT count(DISTINCT token) FROM other o, LATERAL (SELECT NULL::uuid, o.id UNION SELECT gen_random_uuid(), 0 FROM people) v (token, id);

-- PostgreSQL evaluates an uncorrelated volatile input of a correlated operator once or for each outer row.
-- refused
SELECT count(DISTINCT (SELECT token FROM (VALUES (gen_random_uuid()), (gen_random_uuid())) v (token) WHERE o.id > 0 LIMIT 1)) FROM other o;
SELECT count(*) FROM other o WHERE EXISTS (SELECT FROM (SELECT id FROM people ORDER BY random() LIMIT 2) s WHERE s.id = o.id);
SELECT count(*) FROM other o, LATERAL (SELECT o.id EXCEPT SELECT (random() * 3)::int) s;
SELECT count(*) FROM other o, LATERAL (SELECT o.id UNION ALL SELECT id FROM people WHERE random() < 0.5) s;

-- Such an input works in WITH, in a join, and if it reads an outer column.
WITH s AS (SELECT id FROM people ORDER BY random() LIMIT 2) SELECT count(*) FROM other o WHERE EXISTS (SELECT FROM s WHERE s.id = o.id);
SELECT count(*) FROM other JOIN (SELECT id FROM people ORDER BY random() LIMIT 2) s USING (id);
SELECT count(*) FROM other WHERE id IN (SELECT id FROM people ORDER BY random() LIMIT 2);
SELECT count(*) FROM other o, LATERAL (SELECT id FROM people p WHERE p.id <= o.id ORDER BY random() LIMIT 1) s;
SELECT count(DISTINCT (SELECT token FROM (SELECT gen_random_uuid() AS token, o.id) v WHERE o.id > 0)) FROM other o;
