-- No rewrite may evaluate a failing expression on rows that the query excludes.

-- at a
CREATE TABLE guard_notes AS SELECT i AS id, i % 3 AS subject_id, CASE WHEN i % 3 = 0 THEN i::text ELSE 'TRK' || i END AS reference FROM generate_series(1, 30) i;

-- at b
CREATE TABLE guard_shipments (id, year, month, delivered) AS VALUES (1, 2024, 1, date '2024-01-10');
CREATE TABLE guard_events AS
  SELECT i / 4 AS note_id, i % 3 AS kind_id, CASE WHEN i % 3 = 0 OR i < 20 THEN i ELSE i * 1000000000::bigint END AS reference, i % 1000 AS cost
  FROM generate_series(1, 6000) i;
CREATE INDEX ON guard_events (note_id);
CREATE TABLE guard_kinds (id, name) AS VALUES (0, 'order'), (1, 'parcel'), (2, 'pallet');

-- at c
CREATE TABLE guard_subjects (id, name) AS VALUES (0, 'order'), (1, 'parcel'), (2, 'pallet');

-- A nullable subquery's column is not evaluated for unmatched rows.
-- without retry
SELECT id, day_count FROM other LEFT JOIN (SELECT id, delivered - concat(year, '-', month, '-01')::date AS day_count FROM guard_shipments) s USING (id);
SELECT id, ratio FROM other FULL JOIN (SELECT id, year / coalesce(month, 0) AS ratio FROM guard_shipments) s USING (id);

-- CASE guards a correlated subquery.
-- without retry
-- many plans
SELECT id, CASE WHEN subject_id <> 0 THEN (SELECT sum(cost / n.subject_id) FROM guard_events WHERE note_id = n.id) END FROM guard_notes n;
SELECT id FROM guard_notes n WHERE CASE WHEN subject_id <> 0 THEN EXISTS (SELECT FROM guard_events WHERE note_id = n.id AND cost / n.subject_id > 30) ELSE false END;

-- CASE guards a correlated subquery that can only overflow.
-- without retry
SELECT id, CASE WHEN id < 3 THEN (SELECT sum(reference::int) FROM guard_events WHERE note_id = n.id) END FROM guard_notes n;

-- A MATERIALIZED query's join guards its column against a key filter.
-- without retry
-- many plans
WITH order_events AS MATERIALIZED (SELECT reference::int AS id, cost FROM guard_events JOIN guard_kinds k ON k.id = kind_id WHERE name = 'order')
  SELECT id, cost FROM other JOIN order_events USING (id);

-- The plan of the first retry leaves a later join's condition above the joins that guard it.
-- without retry
SET crosswind.disabled_rewrites = 'fallible_pushdown,partial_aggregation';
SELECT n.id, p.name FROM guard_notes n JOIN guard_subjects s ON s.id = subject_id AND s.name = 'order' LEFT JOIN people p ON p.id = n.reference::int;

-- It also leaves a sort key and a key filter there that can only overflow.
-- without retry
-- many plans
SET crosswind.disabled_rewrites = 'fallible_pushdown,partial_aggregation';
SELECT reference FROM guard_events JOIN guard_subjects s ON s.id = kind_id AND name = 'order' ORDER BY reference::int LIMIT 2;
SELECT id, cost FROM other JOIN (
  SELECT reference::int AS id, sum(cost) AS cost FROM guard_events JOIN guard_subjects s ON s.id = kind_id AND name = 'order' GROUP BY 1) e USING (id);

-- A sum that is split at a join keeps the other table's guard.
-- without retry
-- many plans
SELECT sum(CASE WHEN name = 'order' THEN reference::int END), sum(reference::int) FILTER (WHERE name = 'order') FROM guard_events JOIN guard_subjects s ON s.id = kind_id;

-- A subquery that only the last row reaches runs, and the rows before it are returned once.
-- many plans
SELECT id, date '2024-01-02' + id % 9, CASE WHEN id = 5000 THEN (SELECT max(id) FROM people) END FROM items;
SET DateStyle = German;
SELECT id, date '2024-01-02' + id % 9, CASE WHEN id = 5000 THEN (SELECT max(id) FROM people) END FROM items;

-- An uncorrelated subquery that no row reaches takes no time in a join condition, an aggregate or another subquery.
SET statement_timeout = '20s';
SELECT p.id, o.id FROM people p LEFT JOIN other o ON o.id = p.id AND (p.id > 0 OR o.id = (SELECT count(*) FROM attributes x JOIN attributes y ON x.id < y.id));
SELECT sum(CASE WHEN id > 5 THEN (SELECT count(*) FROM attributes x JOIN attributes y ON x.id < y.id) END) FROM people;
SELECT CASE WHEN id > 5 THEN (SELECT max(o.id) FROM other o WHERE o.id < p.id + (SELECT count(*) FROM attributes x JOIN attributes y ON x.id < y.id)) END FROM people p;
SELECT (SELECT o.id FROM orders o WHERE o.id = p.id AND (p.id > 0 OR o.id = (SELECT count(*) FROM attributes x JOIN attributes y ON x.id < y.id))) FROM people p;

-- No plan has a source evaluate the enclosing subquery ahead, for all outer values.
-- many plans
SET statement_timeout = '20s';
SELECT CASE WHEN id > 5 THEN (SELECT max(o.id) FROM other o WHERE o.id < p.id + (SELECT count(*) FROM attributes x JOIN attributes y ON x.id < y.id)) END FROM people p;
SELECT CASE WHEN id > 5 THEN (SELECT max(o.id) FROM other o WHERE o.id = p.id + (SELECT count(*) FROM attributes x JOIN attributes y ON x.id < y.id)) END FROM people p;

-- at a
CREATE TABLE ranked_items AS SELECT id, id / 3 AS priority FROM generate_series(1, 3000) id;
CREATE INDEX ON ranked_items (priority);

-- at b
CREATE TABLE item_labels AS SELECT greatest(id, 1) AS item_id, -id AS label FROM generate_series(0, 3000) id;

-- A later sort key does not fail on a row that the earlier keys put beyond the LIMIT.
SELECT id, (SELECT label FROM item_labels WHERE item_id = id) FROM ranked_items ORDER BY priority DESC, 2 LIMIT 2;
SELECT id, priority AS p FROM ranked_items ORDER BY p DESC, 1e9 / (id - 1) OFFSET 2 LIMIT 3;
