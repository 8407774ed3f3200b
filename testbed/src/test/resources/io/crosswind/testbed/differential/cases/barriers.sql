-- A granted view is a subquery with OFFSET 0. Each failing expression below fails only on a row that
-- the subquery hides, with an error that no retry follows.

-- at a
CREATE TABLE barrier_orders AS
  SELECT i AS id, i % 400 AS customer_id, 'C' || i % 40 AS country, CASE WHEN i % 40 = 0 THEN 'hidden' || i ELSE i::text END AS note
  FROM generate_series(1, 2000) i;
ALTER TABLE barrier_orders ADD PRIMARY KEY (id);
CREATE TABLE barrier_customers AS SELECT i AS id, i % 40 <> 0 AS is_visible FROM generate_series(0, 399) i;

-- at b
CREATE TABLE barrier_consents AS SELECT i AS id, i % 40 <> 0 AS is_visible FROM generate_series(0, 399) i;
CREATE TABLE barrier_recalls AS SELECT i AS id, 'hidden' || i AS note FROM generate_series(40, 2000, 40) i;

-- A failing operation on constants stays above a barrier.
SELECT id FROM (SELECT o.* FROM barrier_orders o JOIN barrier_consents c ON c.id = customer_id WHERE is_visible OFFSET 0) v
  WHERE id = 40 AND CASE WHEN note > 'h' THEN date_trunc('timezone', now()) IS NULL ELSE false END;
SELECT id FROM (SELECT * FROM barrier_orders WHERE country IN ('C2', 'C3', 'C4', 'C5', 'C6', 'C7') OFFSET 0) v
  WHERE id = 40 AND CASE WHEN note > 'h' THEN date_trunc('timezone', now()) IS NULL ELSE false END;

-- So does a comparison of arrays or records whose elements have no equality.
SELECT id FROM (SELECT o.* FROM barrier_orders o JOIN barrier_consents c ON c.id = customer_id WHERE is_visible OFFSET 0) v
  WHERE CASE WHEN note > 'h' THEN '{"(1,1)"}'::point[] END @> '{"(1,1)"}'::point[];
SELECT id FROM (SELECT o.* FROM barrier_orders o JOIN barrier_consents c ON c.id = customer_id WHERE is_visible OFFSET 0) v
  WHERE CASE WHEN note > 'h' THEN '{"(1,1)"}'::point[] END = '{"(1,1)"}'::point[];

-- So does clock arithmetic that overflows.
-- without retry
SELECT id FROM (SELECT o.* FROM barrier_orders o JOIN barrier_consents c ON c.id = customer_id WHERE is_visible OFFSET 0) v
  WHERE CASE WHEN note > 'h' THEN now() + interval '300000 years' END > now();

-- So do aggregate arguments and sort keys.
-- many plans
SELECT count(date_trunc(CASE WHEN note > 'h' THEN 'timezone' ELSE 'day' END, now()))
  FROM (SELECT o.* FROM barrier_orders o JOIN barrier_consents c ON c.id = customer_id WHERE is_visible OFFSET 0) v;
SELECT id FROM (SELECT o.* FROM barrier_orders o JOIN barrier_consents c ON c.id = customer_id WHERE is_visible OFFSET 0) v
  ORDER BY date_trunc(CASE WHEN note > 'h' THEN 'timezone' ELSE 'day' END, now()), id LIMIT 1;

-- So does a function in FROM.
SELECT count(x) FROM (SELECT o.* FROM barrier_orders o JOIN barrier_consents c ON c.id = customer_id WHERE is_visible OFFSET 0) v
  LEFT JOIN numnode(replace(note, 'h', 'a h')::tsquery) x ON true;
SET crosswind.disabled_rewrites = 'filter_pushdown';
SELECT count(x) FROM (SELECT * FROM barrier_orders WHERE country <> 'C0' OFFSET 0) v
  LEFT JOIN numnode(replace(note, 'h', 'a h')::tsquery) x ON true;

-- So does a column below an outer join.
SELECT max(x) FROM (VALUES (1), (2)) t (n) LEFT JOIN (
  SELECT id, coalesce(numnode(replace(note, 'h', 'a h')::tsquery), 0) AS x
  FROM (SELECT o.* FROM barrier_orders o JOIN barrier_customers c ON c.id = customer_id WHERE is_visible OFFSET 0) v) s ON s.id > t.n;

-- Hidden rows supply no values to a subquery.
-- many plans
SELECT count(x) FROM (
  SELECT EXISTS (SELECT FROM other WHERE id = numnode(replace(note, 'h', 'a h')::tsquery)) AS x
  FROM (SELECT o.* FROM barrier_orders o JOIN barrier_consents c ON c.id = customer_id WHERE is_visible OFFSET 0) v) s;

-- Nor do they if the barrier is inside a stage of the private PostgreSQL.
-- many plans
SET DateStyle = German;
SELECT count(*) FROM (SELECT o.* FROM barrier_orders o JOIN barrier_consents c ON c.id = customer_id WHERE is_visible OFFSET 0) v
  WHERE id < 0 OR EXISTS (SELECT FROM other WHERE id = extract(day FROM date_trunc(CASE WHEN note > 'h' THEN 'timezone' ELSE 'year' END, now())) + 0 * length(note));

-- An outer column that stands for a failing expression stays above a barrier.
SELECT count(*) FROM (SELECT date_trunc('timezone', now() + id * interval '1 day') AS instant FROM people) p,
  LATERAL (SELECT FROM (SELECT o.* FROM barrier_orders o JOIN barrier_customers c ON c.id = customer_id WHERE is_visible OFFSET 0) v
    WHERE id = 40 AND CASE WHEN note > 'h' THEN instant END IS NULL LIMIT 1) s;

-- A key filter adds no row to a barrier that subtracts rows.
-- many plans
SELECT count(*) FROM other JOIN (SELECT id, note FROM barrier_orders EXCEPT TABLE barrier_recalls OFFSET 0) v USING (id)
  WHERE numnode(replace(note, 'h', 'a h')::tsquery) = 1;

-- Nor to one with an anti join or an outer join.
-- many plans
SELECT count(*) FROM other JOIN (SELECT * FROM barrier_orders o WHERE NOT EXISTS (SELECT FROM barrier_recalls WHERE id = o.id) OFFSET 0) v USING (id)
  WHERE numnode(replace(note, 'h', 'a h')::tsquery) = 1;
SELECT count(*) FROM other JOIN (SELECT o.* FROM barrier_orders o LEFT JOIN barrier_recalls r USING (id) WHERE r.note IS NULL OFFSET 0) v USING (id)
  WHERE numnode(replace(note, 'h', 'a h')::tsquery) = 1;

-- Nor to one that groups a union.
-- many plans
SELECT count(*) FROM other JOIN (
  SELECT id, min(note) AS note FROM (SELECT id, note FROM barrier_orders UNION ALL TABLE barrier_recalls) u GROUP BY id HAVING count(*) = 1 OFFSET 0) v USING (id)
  WHERE numnode(replace(note, 'h', 'a h')::tsquery) = 1;

-- A key filter does not evaluate a column's failing expression below the barrier's join.
-- many plans
SELECT count(*) FROM other JOIN (
  SELECT extract(day FROM date_trunc(CASE WHEN note > 'h' THEN 'timezone' ELSE 'year' END, now()))::int AS id
  FROM barrier_orders o JOIN barrier_consents c ON c.id = customer_id WHERE is_visible OFFSET 0) v USING (id);

-- A cast of text to an array parses it, and so stays above a barrier.
-- without retry
SELECT count(*) FROM (SELECT o.* FROM barrier_orders o JOIN barrier_consents c ON c.id = customer_id WHERE is_visible OFFSET 0) v
  WHERE (CASE WHEN id = 40 THEN note END)::text[] IS NULL;
