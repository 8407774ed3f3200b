-- NULL as a constant and as a parameter.

-- at a
CREATE DOMAIN null_carrier_code AS text NOT NULL;
CREATE DOMAIN null_carrier_rank AS int CHECK (VALUE IS NOT NULL);
CREATE TABLE null_carriers AS SELECT i AS id, ('c' || i)::null_carrier_code AS code, i::null_carrier_rank AS rank FROM generate_series(1, 2) i;

-- Two stages may differ only in NULL and 'null'.
SELECT id, 'null' FROM people JOIN other USING (id) UNION ALL SELECT id, NULL FROM people JOIN other USING (id);

-- An outer join's NULL is not checked against a domain when it becomes a constant.
SELECT * FROM people p LEFT JOIN null_carriers c ON c.id = p.id WHERE c.id IS NULL;
SELECT *, pg_typeof(code) FROM other LEFT JOIN null_carriers ON false;
SELECT count(code), max(rank) FROM null_carriers WHERE false;

-- Nor when it is sent to a source or to the private PostgreSQL.
-- many plans
SELECT count(*), max(code || '-' || n), max(rank + n) FROM other o LEFT JOIN null_carriers c USING (id) JOIN quantities ON item = o.id;

-- A negated constant is no column position.
SELECT id FROM (SELECT id, 1 AS priority FROM items) s ORDER BY -priority, id DESC LIMIT 3;
SELECT id FROM (SELECT id, -priority AS rank FROM (SELECT id, 1 AS priority FROM items) s) t ORDER BY -rank, id DESC LIMIT 3;
SELECT -priority, count(*) FROM (SELECT id, 1 AS priority FROM orders) s GROUP BY 1;
SELECT DISTINCT - -priority, branch FROM (SELECT *, 2 AS priority FROM orders) s;
SELECT DISTINCT ON (- -priority) id FROM (SELECT id, 1 AS priority FROM items) s ORDER BY - -priority, id DESC;
