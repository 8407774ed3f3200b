-- A top-level UNION ALL returns its branches in order, and each keeps its own ORDER BY.

-- at a b
CREATE TABLE union_sales (id int, amount int, label text);

-- at a
INSERT INTO union_sales SELECT i, i * 37 % 601, 'item ' || i * 53 % 601 FROM generate_series(1, 300) i;

-- at b
INSERT INTO union_sales SELECT i, i * 37 % 601, 'item ' || i * 53 % 601 FROM generate_series(301, 600) i;

-- A totals row follows or precedes the sorted rows.
-- ordered
-- many plans
(SELECT label, amount FROM union_sales ORDER BY amount DESC) UNION ALL SELECT 'total', sum(amount) FROM union_sales;
SELECT 'total', count(*) FROM orders UNION ALL (SELECT label, amount FROM union_sales ORDER BY id % 7, label);

-- Three or more branches have keys of their own.
-- ordered
-- many plans
SELECT 'header' UNION ALL (SELECT label FROM union_sales ORDER BY amount LIMIT 5) UNION ALL (SELECT name FROM people ORDER BY k DESC NULLS LAST) UNION ALL (SELECT label FROM union_sales JOIN items USING (id) ORDER BY label DESC) UNION ALL SELECT 'footer';

-- Branches without ORDER BY are in order too.
-- ordered
-- many plans
SELECT 'orders', count(*) FROM orders UNION ALL SELECT 'people', count(*) FROM people UNION ALL SELECT 'items', count(*) FROM items UNION ALL SELECT 'none', 0;
SELECT 2 FROM union_sales UNION ALL SELECT 1 FROM items UNION ALL SELECT 3 FROM union_sales;
VALUES (3), (1), (2) UNION ALL SELECT count(*) FROM other UNION ALL SELECT * FROM unnest(ARRAY[9, 7, 8]);

-- A branch may be empty, or take its first rows from a batch that is too small.
-- ordered
-- many plans
SELECT id FROM union_sales WHERE id < 0 UNION ALL SELECT 1 FROM items UNION ALL (SELECT s.id FROM union_sales s JOIN items i ON i.id = s.id - 500 ORDER BY s.id LIMIT 3) UNION ALL SELECT 0;

-- A branch may read a sorted WITH query.
-- ordered
-- many plans
WITH sums AS (SELECT id % 50 AS key, sum(amount) AS total FROM union_sales GROUP BY 1 ORDER BY 2 DESC, 1) SELECT * FROM sums UNION ALL SELECT NULL, sum(total) FROM sums;
WITH sums AS (SELECT id % 50 AS key, sum(amount) AS total FROM union_sales GROUP BY 1) (SELECT * FROM sums ORDER BY key DESC) UNION ALL SELECT NULL, sum(total) FROM sums;

-- An outer LIMIT takes the first rows.
-- ordered
-- many plans
(SELECT amount FROM union_sales ORDER BY label) UNION ALL SELECT -1 LIMIT 5;
(SELECT amount FROM union_sales ORDER BY label) UNION ALL (SELECT id FROM items ORDER BY id DESC) OFFSET 597 LIMIT 6;
(SELECT amount FROM union_sales ORDER BY label) UNION ALL SELECT -1 OFFSET 598;
SELECT label FROM union_sales WHERE id = 400 UNION ALL SELECT 'default' LIMIT 1;
SELECT label FROM union_sales WHERE id = -1 UNION ALL SELECT name FROM people WHERE id = 2 UNION ALL SELECT 'default' LIMIT 1;
(SELECT amount FROM union_sales ORDER BY label) UNION ALL SELECT -1 LIMIT (SELECT count(*) FROM other);
WITH s AS (SELECT amount FROM union_sales ORDER BY label) SELECT * FROM s UNION ALL SELECT sum(amount) FROM s OFFSET 598 LIMIT 5;

-- A LIMIT ends an endless branch, and no branch beyond it raises its error.
-- ordered
SELECT count(*) FROM other UNION ALL SELECT generate_series(1, 1000000000000) LIMIT 3;
SELECT count(*) FROM other UNION ALL SELECT 1 / (id - id) FROM union_sales LIMIT 1;

-- Unions may be nested, and convert their columns.
-- ordered
((SELECT amount FROM union_sales ORDER BY label) UNION ALL SELECT 1) UNION ALL (SELECT 2.5 UNION ALL (SELECT id FROM people ORDER BY id DESC));
((SELECT amount FROM union_sales ORDER BY label) UNION ALL SELECT 1 LIMIT 4) UNION ALL SELECT 0;

-- A sort key may be a row or an array, and a sorted branch may return sets or have subqueries.
-- ordered
(SELECT id FROM union_sales ORDER BY (amount % 5, label)) UNION ALL (SELECT id FROM union_sales ORDER BY ARRAY[amount]) UNION ALL SELECT 0;
(SELECT generate_series(id + 1, id, -1) FROM union_sales ORDER BY amount) UNION ALL SELECT 0;
(SELECT id, (SELECT count(*) FROM items i WHERE i.id = amount) FROM union_sales ORDER BY label) UNION ALL SELECT 0, 0;
(SELECT DISTINCT ON (id % 9) id FROM union_sales ORDER BY id % 9, amount) UNION ALL SELECT 0;

-- A client may wrap the union in a subquery.
-- ordered
-- many plans
SELECT * FROM ((SELECT label, amount FROM union_sales ORDER BY amount) UNION ALL SELECT 'total', 0) q LIMIT 1000;
SELECT upper(label) FROM ((SELECT label, amount FROM union_sales ORDER BY amount) UNION ALL SELECT 'total', 0) q WHERE amount < 20 LIMIT 30;
WITH report AS MATERIALIZED ((SELECT label FROM union_sales ORDER BY amount) UNION ALL SELECT 'total') SELECT * FROM report;
WITH report AS MATERIALIZED ((SELECT label FROM union_sales ORDER BY amount) UNION ALL SELECT 'total') SELECT label, (SELECT count(*) FROM report) FROM report WHERE label LIKE '%t%' OFFSET 598 LIMIT 5;

-- Conversions, conditions and barriers between the result and the union apply to each branch.
-- ordered
-- many plans
(SELECT id FROM union_sales ORDER BY label) UNION ALL SELECT 1 FROM union_sales UNION ALL SELECT 2.5 UNION ALL (SELECT amount::float8 FROM union_sales ORDER BY id DESC);
(SELECT id FROM union_sales ORDER BY label) UNION ALL SELECT 1 FROM union_sales UNION ALL SELECT 2.5 OFFSET 590 LIMIT 20;
SELECT amount + 1, amount + 1, md5(label) FROM ((SELECT label, amount FROM union_sales ORDER BY amount) UNION ALL SELECT 'total', 0 OFFSET 0) q WHERE 1000 / (amount + 1) > 3 OFFSET 240 LIMIT 20;
SELECT FROM union_sales UNION ALL SELECT FROM items LIMIT 610;

-- A user's own first key may be a constant of each branch.
-- ordered
-- many plans
SELECT 1::bigint AS part, id FROM union_sales UNION ALL SELECT 2, id FROM items ORDER BY part, id DESC OFFSET 595 LIMIT 10;
SELECT 2::bigint AS part, id FROM union_sales UNION ALL SELECT 1, id FROM items ORDER BY part, id;
SELECT 1::bigint AS part, id FROM union_sales UNION ALL SELECT 1, id FROM items ORDER BY part, id;
SELECT 1::bigint AS part, id FROM union_sales UNION ALL SELECT 2, id FROM items ORDER BY part DESC, id;

-- A sorted branch may add rows or number them.
-- ordered
-- many plans
SELECT tag, amount FROM ((SELECT amount, unnest(ARRAY[label, 'x']) AS tag FROM union_sales ORDER BY amount DESC) UNION ALL SELECT count(*), 'items' FROM items) report LIMIT 3;
SELECT n FROM (SELECT count(*) AS n FROM items UNION ALL SELECT generate_series(id, id + 1) FROM (SELECT id FROM union_sales ORDER BY amount) s) report WHERE n > 0;
SELECT n FROM (SELECT id * row_number() OVER () AS n FROM (SELECT id FROM union_sales ORDER BY amount) s UNION ALL SELECT count(*) FROM items) report WHERE n > 0;
SELECT n FROM (SELECT n FROM (SELECT id FROM union_sales ORDER BY amount LIMIT 20) s, generate_series(id, id + 1) n UNION ALL SELECT count(*) FROM items) report WHERE n > 0;

-- A WITH query counts as a subquery in FROM.
-- ordered
-- many plans
WITH report AS (SELECT 'sales' AS label, count(*) FROM union_sales UNION ALL SELECT 'items', count(*) FROM items UNION ALL SELECT 'end', 0) SELECT * FROM report;
WITH report AS MATERIALIZED (SELECT 'sales' AS label, count(*) FROM union_sales UNION ALL SELECT 'items', count(*) FROM items UNION ALL SELECT 'end', 0) SELECT * FROM report LIMIT 2;
WITH report AS (SELECT count(*) FROM union_sales WHERE random() < 2 UNION ALL SELECT 0), copy AS (TABLE report) TABLE copy;
WITH report AS (SELECT count(*) FROM union_sales UNION ALL SELECT count(*) FROM items UNION ALL SELECT 0) TABLE report UNION ALL TABLE report;

-- A select list keeps the order.
-- ordered
-- many plans
WITH u AS (SELECT count(*) AS id, 'sales' AS label FROM union_sales UNION ALL SELECT count(*), 'items' FROM items UNION ALL SELECT 0, 'end') SELECT id FROM u;
SELECT upper(label), id + 1 FROM (SELECT count(*) AS id, 'sales' AS label FROM union_sales UNION ALL SELECT count(*), 'items' FROM items UNION ALL SELECT 0, 'end') u LIMIT 2;
