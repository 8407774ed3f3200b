-- Grouping keys, and the expressions above them.

-- at a
CREATE TABLE grouping_orders AS
  SELECT i AS id, (ARRAY['new', 'paid', 'sent'])[i % 3 + 1]::varchar(10) AS status, i % 10 AS quantity, i % 4 AS minimum FROM generate_series(1, 300) i;
CREATE TABLE grouping_carriers (id int PRIMARY KEY, fraction float8, terms json);
INSERT INTO grouping_carriers VALUES (1, 0.5, '{"fraction": 0.1}'), (2, 0.9, '{"fraction": 0.7}');

-- at b
CREATE TABLE grouping_states AS SELECT unnest(ARRAY['new', 'paid']) AS status;

-- at b c
CREATE TABLE grouping_accounts (id int PRIMARY KEY, email citext, weight numeric, duration interval, flags bit(2), transaction_id xid);

-- at b
INSERT INTO grouping_accounts
  SELECT i, (ARRAY['ann', 'Ann', 'ANN'])[i % 3 + 1], round(1, i % 3), (ARRAY['1 day', '24 hours'])[i % 2 + 1]::interval, '01', '7' FROM generate_series(1, 600) i;

-- at c
INSERT INTO grouping_accounts SELECT i, 'bob', 2, '1 hour', '10', '8' FROM generate_series(601, 1200) i;

-- A key may be the first operand of an AND or OR.
SELECT quantity BETWEEN 1 AND 5, count(*) FROM grouping_orders GROUP BY 1 HAVING quantity BETWEEN 1 AND 5 AND count(*) > 10;
SELECT quantity NOT BETWEEN 1 AND 5 OR count(*) < 100, count(*) FROM grouping_orders GROUP BY quantity NOT BETWEEN 1 AND 5;

-- A key may be a cast that a comparison does not need.
SELECT status::text, CASE WHEN status::text = 'new' THEN 'open' END, count(*) FROM grouping_orders GROUP BY ROLLUP (status::text);
SELECT status = 'new', count(*) FROM grouping_orders GROUP BY ROLLUP (status::text);
SELECT status, status = 'new', count(*) FROM grouping_states RIGHT JOIN grouping_orders USING (status) GROUP BY ROLLUP (status);
SELECT o.status::text IN ('new', 'paid'), count(*) FROM grouping_states RIGHT JOIN grouping_orders o USING (status) GROUP BY ROLLUP (status);

-- A simple CASE does not contain the comparison that it stands for.
SELECT minimum, minimum = 1, CASE minimum WHEN 1 THEN 'one' END FROM grouping_orders GROUP BY GROUPING SETS (minimum, minimum = 1);

-- A DISTINCT aggregate can tell the equal values of its group's key apart.
SELECT lower(email::text), count(DISTINCT email::text) FROM grouping_accounts GROUP BY email;
SELECT weight::int, count(DISTINCT scale(weight)) FROM grouping_accounts GROUP BY weight;
SELECT count(DISTINCT id) FILTER (WHERE extract(day FROM duration) = 1) FROM grouping_accounts GROUP BY duration;

-- One grouping set's key may be only sortable, and another's only hashable.
SELECT count(*) FROM grouping_accounts GROUP BY GROUPING SETS (flags, transaction_id);

-- A direct argument may depend on the grouped primary key, or be a grouped expression.
SELECT c.id, percentile_disc(fraction) WITHIN GROUP (ORDER BY o.id) FROM grouping_carriers c JOIN orders o ON branch = c.id GROUP BY c.id;
SELECT c.id, percentile_disc((terms ->> 'fraction')::float8) WITHIN GROUP (ORDER BY o.id) FROM grouping_carriers c JOIN orders o ON branch = c.id GROUP BY c.id;
SELECT minimum * 10, rank(minimum * 10) WITHIN GROUP (ORDER BY id) FROM grouping_orders GROUP BY ROLLUP (1);
SELECT minimum * 10, rank(minimum * 10 + 1) WITHIN GROUP (ORDER BY id) FROM grouping_orders JOIN items USING (id) GROUP BY 1;

-- A grouping set with the key of each partition may be repeated.
SELECT id, weight, count(*) FROM grouping_accounts WHERE id IN (1, 700) GROUP BY id, ROLLUP (id, duration);
SELECT id, weight, count(*) FROM grouping_accounts WHERE id IN (1, 700) GROUP BY GROUPING SETS (id, id);

-- Partial aggregates must fit in a select list.
SELECT 'SELECT ' || string_agg(format('stddev(id + %s)', i), ', ') || ' FROM grouping_accounts' FROM generate_series(1, 560) i \gexec

-- at a
CREATE DOMAIN grouping_tag_list AS text[];
CREATE TABLE grouping_parcels (id int PRIMARY KEY, tags grouping_tag_list);
INSERT INTO grouping_parcels VALUES (1, '{cold,fragile}'), (2, '{}'), (3, NULL);

-- A column that the grouped key determines may be a domain over an array.
SELECT p.id, tags, count(*) FROM grouping_parcels p JOIN other USING (id) GROUP BY p.id;
SELECT p.id FROM grouping_parcels p GROUP BY id HAVING cardinality(tags) > count(*);

-- A constant key does not replace an equal constant.
SELECT 0 AS z, k, count(*) FROM people GROUP BY ROLLUP (1, 2) HAVING count(*) > 0;
SELECT 2 AS quarter, 'all' AS channel, coalesce(k::text, 'all'), round(avg(id), 2) FROM people GROUP BY ROLLUP (1, 2, k);
SELECT 5 AS z, k, max(id || 'abc')::varchar(1) FROM people GROUP BY 1, 2;

-- Any key may be selected, and one that is in every grouping set may be repeated.
SELECT today = current_date, k, total FROM (SELECT current_date AS today, k, count(*) AS total FROM people GROUP BY ROLLUP (1, 2) HAVING GROUPING(current_date) = 1) s;
SELECT (SELECT 0), k, count(*) FROM people GROUP BY ROLLUP (1, 2);
SELECT current_date - current_date, k, count(*) + (SELECT 0) FROM people GROUP BY current_date, (SELECT 0), ROLLUP (k);
SELECT x.* FROM people p, LATERAL (SELECT p.k, branch, count(*) FROM orders GROUP BY 1, ROLLUP (2) HAVING p.k = 1) x;

-- A report's date or label may be a key, and be repeated.
SELECT current_date, k FROM people GROUP BY ROLLUP (1, 2) HAVING date '2020-01-01' + count(*)::int < current_date;
SELECT current_date AS as_of, k, current_date - max(date '2020-01-01' + id) FROM people GROUP BY ROLLUP (1, 2);
SELECT 'Q' || 1 AS quarter, branch, count(*) || ('Q' || 1) FROM orders GROUP BY ROLLUP (1, 2);
SELECT format('SELECT %1$s AS key, coalesce((%1$s)::text, ''total''), count(*) FROM people GROUP BY ROLLUP (1, k)', key) FROM unnest(ARRAY[
  $$current_date - 1$$,
  $$date_trunc('month', now())::date$$,
  $$to_char(current_date, 'YYYY')$$,
  $$'FY' || extract(year FROM current_date)$$]) key \gexec

-- A key that does not depend on its columns cannot be repeated.
-- refused
SELECT (SELECT 0), k, count(*) + (SELECT 0) FROM people GROUP BY ROLLUP (1, 2);

-- An outer column that is a key may also be a LIMIT or a frame offset.
SELECT x.* FROM generate_series(1, 2) n, LATERAL (SELECT n, k FROM people GROUP BY 1, 2 ORDER BY 2 LIMIT n) x;
SELECT x.* FROM generate_series(1, 2) n, LATERAL (SELECT n, k, sum(k) OVER (ORDER BY k ROWS n PRECEDING) FROM people GROUP BY 1, 2) x;

-- A row comparison of constants is not a constant to PostgreSQL.
-- refused
SELECT ((1, 2) < (1, 3)) IS NULL, count(*) FROM people GROUP BY ROLLUP ((1, 2) < (1, 3));

-- at a
CREATE DOMAIN grouping_number AS int;
CREATE DOMAIN grouping_positive AS int CHECK (VALUE > 0);
CREATE DOMAIN grouping_quantity AS grouping_positive;
CREATE TABLE grouping_domains (number grouping_number, quantity grouping_quantity);

-- A key of literals and immutable calls is a constant.
SELECT format('SELECT %1$s AS key, ARRAY[(%1$s)::text], count(*) FROM people GROUP BY ROLLUP (1)', key) FROM unnest(ARRAY[
  $$'all'::varchar(10)$$,
  $$0::numeric$$,
  $$60 * 60$$,
  $$'Q' || 1$$,
  $$1.5 || 'Q'$$,
  $$'a' || 'b'$$]) key \gexec

-- Whether another key without a column is a constant depends on PostgreSQL's planner.
-- refused
SELECT format('SELECT %1$s AS key, ARRAY[(%1$s)::text], count(*) FROM people GROUP BY ROLLUP (1)', key) FROM unnest(ARRAY[
  $$1::text$$,
  $$'1'::text::int$$,
  $$quote_literal(true)$$,
  $$'{1}'::int[]::text[]$$,
  $$1::grouping_number$$,
  $$1 IS DISTINCT FROM 2$$,
  $$date '2020-01-01'::text$$,
  $$'Q' || date '2020-01-01'$$,
  $$'2020-01-01'::text::date$$,
  $$1::grouping_positive$$,
  $$1::grouping_quantity$$,
  $$'{1}'::int[]::grouping_positive[]$$,
  $$xmlelement(NAME a)::text$$]) key \gexec

-- Constant folding may remove all columns of a key.
-- refused
SELECT format('SELECT %1$s AS key, ARRAY[(%1$s)::text], count(*) FROM people GROUP BY ROLLUP (1)', key) FROM unnest(ARRAY[
  $$coalesce(1, id)$$,
  $$coalesce(1, id::numeric)$$,
  $$CASE WHEN 1 = 0 THEN id ELSE 1 END$$,
  $$CASE 'all' WHEN 'name' THEN name WHEN 'all' THEN 'all' END$$,
  $$CASE id WHEN NULL THEN 1 ELSE 2 END$$,
  $$id > 1 AND false$$,
  $$(id + NULL) IS NULL$$,
  $$(id + nullif(1, 1)) IS NULL$$,
  $$(id + extract(month FROM date 'infinity')) IS NULL$$,
  $$(current_date + NULL::int + id) IS NULL$$,
  $$coalesce(nullif(1, 1), id)$$,
  $$CASE WHEN 1 = 1 THEN id ELSE 1 END$$,
  $$CASE WHEN 1 + 1 = 2 THEN 1 ELSE id END$$,
  $$CASE WHEN 1.0 = 1.00 THEN id ELSE 1 END$$]) key \gexec
SELECT coalesce(1, id), count(*) * coalesce(1, id) FROM orders GROUP BY ROLLUP (1);
SELECT coalesce(1, id), count(*) * coalesce(1, id) FROM people WHERE id < 0 GROUP BY ROLLUP (1);
SELECT coalesce(2, id), rank(coalesce(2, id)) WITHIN GROUP (ORDER BY id) FROM people GROUP BY ROLLUP (1);

-- The keys of ordinary reports may be repeated.
SELECT format('SELECT %1$s AS key, coalesce((%1$s)::text, ''total''), count(*) FROM people GROUP BY ROLLUP (1)', key) FROM unnest(ARRAY[
  $$coalesce(id, 1)$$,
  $$coalesce(nullif(name, ''), 'none')$$,
  $$coalesce(upper(name) || '!', 'none')$$,
  $$CASE WHEN id * 1.5 > 2 * 1 THEN 'large' WHEN true THEN 'small' END$$,
  $$CASE WHEN id BETWEEN 1 AND 2 OR name IS NULL THEN 1 ELSE 0 END$$,
  $$CASE WHEN name IN ('x', 'z') THEN 1 ELSE 0 END$$,
  $$CASE WHEN current_date - id > current_date - interval '2 days' THEN 'recent' ELSE 'old' END$$,
  $$CASE WHEN date '2020-01-01' + id >= date_trunc('year', now()) THEN 'current' ELSE 'past' END$$,
  $$CASE WHEN date '2020-01-01' + id >= make_date(2020, 1, 3) THEN 'current' ELSE 'past' END$$,
  $$CASE WHEN 2020 + id = extract(year FROM current_date) THEN 'current' ELSE 'past' END$$,
  $$CASE WHEN current_date - id * 9 >= (now() AT TIME ZONE 'UTC')::date - 13 THEN 'recent' ELSE 'old' END$$,
  $$CASE WHEN date '2020-01-30' + id >= date_trunc('month', timestamp '2020-02-05') THEN 'current' ELSE 'past' END$$,
  $$CASE WHEN lower(name) = lower('X') OR id > 10 ^ 3 THEN 1 ELSE 0 END$$,
  $$CASE WHEN name LIKE 'x!%' ESCAPE '!' OR name SIMILAR TO '(y|z)%' THEN 1 ELSE 0 END$$,
  $$CASE WHEN ARRAY[name] && ARRAY['x', 'z'] THEN 1 ELSE 0 END$$,
  $$CASE k WHEN 1 THEN 'one' ELSE 'other' END$$,
  $$date_trunc('month', timestamp '2020-01-30' + id * interval '1 day')$$,
  $$extract(year FROM date '2020-12-30' + id)$$,
  $$concat(name, '-', 1)$$,
  $$least(id, 2)$$,
  $$(ARRAY['a', 'b'])[id]$$,
  $$id + nullif(1, 1)$$]) key \gexec

-- A key with a subquery cannot be repeated.
-- refused
SELECT branch, coalesce((SELECT name FROM people WHERE id = branch), 'none'), count(*) FROM orders GROUP BY ROLLUP (branch, (SELECT name FROM people WHERE id = branch));
SELECT coalesce((SELECT max(p.id) FROM orders p WHERE p.id = o.id), -1), count(*) FROM orders o WHERE id = 1 GROUP BY ROLLUP ((SELECT max(p.id) FROM orders p WHERE p.id = o.id));
SELECT branch FROM orders GROUP BY ROLLUP ((ROW(branch + 1, (SELECT 1))).f1, branch) HAVING (ROW(branch + 1, (SELECT 1))).f1 IS NOT NULL;

-- A key of a grouping set cannot read only outer columns.
-- refused
SELECT (SELECT count(*) FROM orders GROUP BY ROLLUP (max(p.id)) HAVING max(p.id) IS NULL) FROM people p;
SELECT x.* FROM people p, LATERAL (SELECT p.k, count(*) FROM orders GROUP BY ROLLUP (1) HAVING p.k IS NULL) x;
SELECT x.* FROM people p, LATERAL (SELECT p.k, branch, count(*) FROM orders GROUP BY GROUPING SETS (1, 2) HAVING p.k = 1 AND count(*) > 0) x;
SELECT x.* FROM people p, LATERAL (SELECT p.k, branch + 1, count(*) FROM orders GROUP BY ROLLUP (1, 2) HAVING p.k IS NULL) x;
SELECT x.* FROM orders c, LATERAL (SELECT c.id k, count(*) FROM orders o GROUP BY ROLLUP (1) HAVING NOT (c.id IS NOT NULL OR count(*) < 0)) x WHERE c.id = 2;
SELECT x.* FROM people c, LATERAL (SELECT DISTINCT c.name FROM orders GROUP BY branch, ROLLUP (c.name) HAVING c.name IS NOT NULL) x WHERE c.id = 1;
SELECT x.* FROM orders o, LATERAL (SELECT o.id + 1 AS key, branch, count(*) * (o.id + 1) AS total FROM orders GROUP BY ROLLUP (1, 2)) x WHERE o.id < 4;

-- Each refused key works as a column of a subquery in FROM.
SELECT count(*) * key FROM (SELECT CASE WHEN 1 + 1 = 2 THEN 1 ELSE id END AS key FROM orders) s GROUP BY ROLLUP (key);
SELECT coalesce(key, 'none'), count(*) FROM (SELECT (SELECT name FROM people WHERE id = branch) AS key FROM orders) s GROUP BY ROLLUP (key);
SELECT x.* FROM people p, LATERAL (SELECT key, count(*) FROM (SELECT p.k AS key FROM other) s GROUP BY ROLLUP (key) HAVING key IS NULL) x;

-- Boolean syntax over constants is not a call.
-- refused
SELECT greatest(true, false), count(*), greatest(true, false) IS NULL OR count(*) < 0 FROM people GROUP BY ROLLUP (1);
SELECT (1 = 2) IS TRUE, count(*), ((1 = 2) IS TRUE)::text IS NULL OR count(*) < 0 FROM people GROUP BY ROLLUP (1);
