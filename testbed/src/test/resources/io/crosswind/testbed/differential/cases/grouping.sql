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

-- Other keys without a column follow the version of PostgreSQL.
SELECT today = current_date, k, total FROM (SELECT current_date AS today, k, count(*) AS total FROM people GROUP BY ROLLUP (1, 2) HAVING date '2020-01-01' + count(*)::int < current_date AND GROUPING(current_date) = 1) s;
SELECT (SELECT 0), k, count(*) + (SELECT 0) FROM people GROUP BY ROLLUP (1, 2);

-- An outer column that is a key may also be a LIMIT or a frame offset.
SELECT x.* FROM generate_series(1, 2) n, LATERAL (SELECT n, k FROM people GROUP BY 1, 2 ORDER BY 2 LIMIT n) x;
SELECT x.* FROM generate_series(1, 2) n, LATERAL (SELECT n, k, sum(k) OVER (ORDER BY k ROWS n PRECEDING) FROM people GROUP BY 1, 2) x;

-- PostgreSQL does not fold a row comparison of constants.
SELECT ((1, 2) < (1, 3)) IS NULL, count(*) FROM people GROUP BY ROLLUP ((1, 2) < (1, 3));

-- at a
CREATE DOMAIN grouping_number AS int;
CREATE DOMAIN grouping_positive AS int CHECK (VALUE > 0);
CREATE DOMAIN grouping_quantity AS grouping_positive;
CREATE TABLE grouping_domains (number grouping_number, quantity grouping_quantity);

-- PostgreSQL 15 folds a conversion of a constant key unless it is stable or checks a constraint.
SELECT format('SELECT %1$s AS key, ARRAY[(%1$s)::text], count(*) FROM people GROUP BY ROLLUP (1)', key) FROM unnest(ARRAY[
  $$1::text$$,
  $$'1'::text::int$$,
  $$'Q' || 1$$,
  $$1.5 || 'Q'$$,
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
SELECT format('SELECT %1$s AS key, ARRAY[(%1$s)::text], count(*) FROM people GROUP BY ROLLUP (1)', key) FROM unnest(ARRAY[
  $$coalesce(1, id)$$,
  $$coalesce(1, id::numeric)$$,
  $$CASE WHEN 1 = 0 THEN id ELSE 1 END$$,
  $$CASE 'all' WHEN 'name' THEN name WHEN 'all' THEN 'all' END$$,
  $$id > 1 AND false$$,
  $$(id + NULL) IS NULL$$,
  $$coalesce(id, 1)$$,
  $$coalesce(nullif(1, 1), id)$$,
  $$CASE WHEN 1 = 1 THEN id ELSE 1 END$$,
  $$CASE WHEN 1.0 = 1.00 THEN id ELSE 1 END$$]) key \gexec
SELECT coalesce(1, id), count(*) * coalesce(1, id) FROM orders GROUP BY ROLLUP (1);
SELECT coalesce(1, id), count(*) * coalesce(1, id) FROM people WHERE id < 0 GROUP BY ROLLUP (1);
SELECT coalesce(2, id), rank(coalesce(2, id)) WITHIN GROUP (ORDER BY id) FROM people GROUP BY ROLLUP (1);

-- PostgreSQL 15 evaluates each subquery or outer aggregate that equals a key.
SELECT (SELECT count(*) FROM orders GROUP BY ROLLUP (max(p.id)) HAVING max(p.id) IS NULL) FROM people p;
SELECT branch, coalesce((SELECT name FROM people WHERE id = branch), 'none'), count(*) FROM orders GROUP BY ROLLUP (branch, (SELECT name FROM people WHERE id = branch));

-- PostgreSQL 18 applies HAVING on an outer key to the input rows.
SELECT x.* FROM people p, LATERAL (SELECT p.k, count(*) FROM orders GROUP BY ROLLUP (1) HAVING p.k IS NULL) x;
SELECT x.* FROM people p, LATERAL (SELECT p.k, branch, count(*) FROM orders GROUP BY GROUPING SETS (1, 2) HAVING p.k = 1 AND count(*) > 0) x;
SELECT x.* FROM people p, LATERAL (SELECT p.k, branch + 1, count(*) FROM orders GROUP BY ROLLUP (1, 2) HAVING p.k IS NULL) x;

-- A constant Boolean key is folded like any other constant.
SELECT greatest(true, false), count(*), greatest(true, false) IS NULL OR count(*) < 0 FROM people GROUP BY ROLLUP (1);
SELECT (1 = 2) IS TRUE, count(*), ((1 = 2) IS TRUE)::text IS NULL OR count(*) < 0 FROM people GROUP BY ROLLUP (1);
