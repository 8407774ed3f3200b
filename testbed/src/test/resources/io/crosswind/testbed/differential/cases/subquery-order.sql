-- Values that depend on the order of a sorted subquery.

-- at a
CREATE TABLE sorted_accounts AS SELECT id FROM generate_series(1, 21) id;

-- at a b
CREATE TABLE sorted_scans (id int, account_id int, score int);

-- at a
INSERT INTO sorted_scans SELECT i, i % 20 + 1, i * 37 % 601 FROM generate_series(1, 300) i;

-- at b
INSERT INTO sorted_scans SELECT i, i % 20 + 1, i * 37 % 601 FROM generate_series(301, 600) i;

-- A correlated LIMIT keeps its order.
-- many plans
SELECT a.id, (SELECT array_agg(id) FROM (SELECT s.id FROM sorted_scans s WHERE s.account_id = a.id ORDER BY s.score DESC LIMIT 9) q) FROM sorted_accounts a;
SELECT a.id, (SELECT id FROM (SELECT s.id FROM sorted_scans s WHERE s.account_id = a.id ORDER BY s.score DESC LIMIT 9) q WHERE id > 50 OFFSET 2 LIMIT 1) FROM sorted_accounts a;
SELECT a.id, ARRAY(SELECT id * row_number() OVER () + count(*) OVER () FROM (SELECT s.id FROM sorted_scans s WHERE s.account_id = a.id ORDER BY s.score DESC LIMIT 9) q) FROM sorted_accounts a;
SELECT a.id, (SELECT sum(id) FROM (SELECT DISTINCT ON (id > 0) id FROM (SELECT s.id FROM sorted_scans s WHERE s.account_id = a.id ORDER BY s.score DESC LIMIT 9) q) r) FROM sorted_accounts a;

-- A correlated LIMIT keeps its order for an operator that cannot take sort keys.
SELECT a.id, ARRAY(SELECT lag(id) OVER () + rank() OVER () FROM (SELECT s.id FROM sorted_scans s WHERE s.account_id = a.id ORDER BY s.score DESC LIMIT 9) q) FROM sorted_accounts a;
SELECT a.id, (SELECT array_agg(n) FROM (SELECT generate_series(id, id + 1) n FROM (SELECT s.id FROM sorted_scans s WHERE s.account_id = a.id ORDER BY s.score DESC LIMIT 9) q) r) FROM sorted_accounts a;

-- LATERAL keeps the order of both inputs.
SELECT a.id, json_agg(q.id)::text FROM sorted_accounts a LEFT JOIN LATERAL (SELECT s.id FROM sorted_scans s WHERE s.account_id = a.id ORDER BY s.score DESC LIMIT 9) q ON true GROUP BY 1;
SELECT a.id, array_agg(q.id) FROM sorted_accounts a, LATERAL (SELECT s.id FROM sorted_scans s WHERE s.account_id = a.id ORDER BY s.score DESC) q GROUP BY 1;
SELECT array_agg(id * 10 + n) FROM (SELECT s.id FROM sorted_scans s ORDER BY s.score DESC) q, generate_series(1, id % 3) n;
SELECT id, n FROM (SELECT s.id FROM sorted_scans s ORDER BY s.score DESC) q, generate_series(1, id % 3) n OFFSET 3 LIMIT 2;
SELECT array_agg(id * 10 + n) FROM (SELECT id FROM generate_series(1, 5) id ORDER BY 1 DESC) q, generate_series(1, id) n;

-- A sort for GROUP BY keeps the order of a LATERAL subquery, in whichever order the outer pages are read.
-- many plans
SELECT a.id, json_agg(q.id)::text FROM sorted_accounts a LEFT JOIN LATERAL (SELECT s.id FROM sorted_scans s WHERE s.account_id = a.id ORDER BY s.score DESC LIMIT 9) q ON true GROUP BY 1;
SELECT account_id, string_agg(id::text, ',') FILTER (WHERE id > 9), count(*) FROM (SELECT * FROM sorted_scans ORDER BY score DESC LIMIT 150) q GROUP BY 1;

-- A subquery that becomes a join keeps the order of a common table or a function.
WITH q AS (SELECT id FROM sorted_scans ORDER BY score DESC LIMIT 50)
SELECT array_agg(id) FROM q WHERE id > (SELECT min(id) FROM q) AND (SELECT count(*) FROM sorted_scans s WHERE s.score = q.id) > 0;
WITH q AS (SELECT id FROM sorted_scans ORDER BY score DESC LIMIT 50)
SELECT ARRAY(SELECT (SELECT max(s.id) FROM sorted_scans s WHERE s.score = q.id) FROM q), ARRAY(TABLE q UNION ALL TABLE q), 65 IN (TABLE q);
SELECT ARRAY(SELECT (SELECT max(id) FROM sorted_scans WHERE score = n) FROM generate_series(700, 1, -1) n);

-- Sort keys do not shift the columns of a common table over a join.
WITH t AS (SELECT id, n FROM (SELECT id FROM sorted_accounts ORDER BY id LIMIT 2) a, generate_series(100, 100 + id) n)
SELECT id, array_agg(n), (SELECT sum(n) FROM t) FROM t GROUP BY 1;
WITH w AS MATERIALIZED (SELECT id FROM sorted_scans ORDER BY score DESC LIMIT 3), t AS (SELECT * FROM w, LATERAL (SELECT count(*) n FROM sorted_accounts a WHERE a.id < w.id) c)
SELECT id, array_agg(n), (SELECT sum(n) FROM t), (SELECT count(*) FROM w) FROM t GROUP BY 1;

-- Sort keys do not shift the columns of a common table over a window.
WITH w AS MATERIALIZED (SELECT id FROM sorted_scans ORDER BY score DESC LIMIT 3), t AS (SELECT id, max(id) OVER () m FROM w)
SELECT id, array_agg(m + n), (SELECT sum(m) FROM t), (SELECT count(*) FROM w) FROM t, generate_series(id, id + 1) n GROUP BY 1;

-- A granted view, which is a subquery with OFFSET 0, does not return its sort key.
WITH w AS MATERIALIZED (SELECT * FROM (SELECT id FROM sorted_scans WHERE id < 4 ORDER BY score DESC OFFSET 0) v), t AS (SELECT * FROM w, generate_series(1, id) n)
SELECT id, array_agg(n), (SELECT sum(n) FROM t), (SELECT count(*) FROM w) FROM t GROUP BY 1;

-- UNION ALL keeps the order of its inputs.
SELECT array_agg(id) FROM (SELECT id FROM (SELECT s.id FROM sorted_scans s ORDER BY s.score DESC) q UNION ALL SELECT 0 UNION ALL (SELECT id FROM sorted_accounts ORDER BY id::text)) r;
SELECT ARRAY((SELECT id FROM generate_series(1, 5) id ORDER BY 1 DESC) UNION ALL SELECT 0);

-- A sort is not pruned below a removed join, or below DISTINCT ON that sorts only by its keys.
SELECT array_agg(id) FROM (SELECT s.id FROM sorted_scans s ORDER BY s.score DESC) q LEFT JOIN (SELECT DISTINCT id FROM sorted_accounts) a USING (id);
SELECT DISTINCT ON (account_id) account_id, id FROM (SELECT * FROM sorted_scans ORDER BY account_id, score DESC) q ORDER BY account_id;

-- A LIMIT does not fail on a row after its last.
SELECT (SELECT count(*) FROM sorted_scans WHERE id = n) / (3 - n) FROM generate_series(1, 5) n LIMIT 1;
SELECT 6 / (3 - n) FROM generate_series(1, 5) n UNION ALL SELECT id FROM sorted_accounts LIMIT 1;

-- An input without sort keys keeps its order.
SELECT array_agg(n) FROM (SELECT id FROM sorted_accounts ORDER BY id DESC LIMIT 10) a, LATERAL (SELECT unnest(ARRAY[id + 2, id, id + 6]) n) r;
SELECT generate_series(1, 20) UNION ALL (SELECT id FROM generate_series(1, 50) id ORDER BY id DESC) OFFSET 4 LIMIT 2;

-- A LIMIT does not read its whole input.
SET statement_timeout = '20s';
SELECT count(*) FROM (SELECT generate_series(1, 10000000000) UNION ALL VALUES (1), (2) LIMIT 5) q;

-- A sort for GROUP BY keeps the elements of a set-returning select list in order.
-- many plans
SELECT id, array_agg(n) FROM (SELECT id FROM sorted_accounts ORDER BY id DESC LIMIT 10) a, LATERAL (SELECT unnest(ARRAY[id + 2, id, id + 6]) n) r GROUP BY id;
SELECT id, string_agg(n, ',') FROM (SELECT id, score FROM sorted_scans ORDER BY id DESC LIMIT 10) s LEFT JOIN LATERAL (SELECT string_to_table(score || ' c a b', ' ') n) r ON n <> 'a' GROUP BY id;

-- at a
CREATE TABLE keyed_accounts (id int PRIMARY KEY, team int);
INSERT INTO keyed_accounts SELECT i, i % 3 FROM generate_series(1, 21) i;

-- A join on the group key keeps the order of a LATERAL subquery.
-- many plans
SELECT v.* FROM sorted_scans k JOIN (SELECT a.id, array_agg(q.id) FROM keyed_accounts a, LATERAL (SELECT s.id FROM sorted_scans s WHERE s.account_id = a.id ORDER BY s.score DESC) q GROUP BY 1) v ON v.id = k.account_id WHERE k.score < 4;
SELECT a.id, team, array_agg(q.id * 10 + n) FROM keyed_accounts a LEFT JOIN LATERAL (SELECT s.id FROM sorted_scans s WHERE s.account_id = a.id ORDER BY s.score DESC) q ON true, generate_series(0, team) n WHERE a.id > 3 GROUP BY 1, 2;

-- A window or a set-returning select list keeps the order of a union.
-- many plans
SELECT array_agg(n) FROM (SELECT generate_series(id, id + 1) n FROM (SELECT id FROM (SELECT * FROM sorted_scans ORDER BY score DESC) s UNION ALL SELECT 0) q) r;
SELECT id, lag(id) OVER (), rank() OVER () FROM (SELECT id FROM (SELECT * FROM sorted_scans ORDER BY score DESC) s UNION ALL SELECT 0) q;
SELECT id, row_number() OVER () FROM (SELECT id FROM (SELECT * FROM sorted_scans ORDER BY score DESC) s UNION ALL SELECT 0) q;

-- A sorted input of a union keeps its order beside an unsorted one.
-- many plans
SELECT array_agg(id) FROM (SELECT id FROM (SELECT * FROM sorted_scans ORDER BY score DESC) s UNION ALL SELECT 0 FROM sorted_scans) q;

-- A LIMIT takes the first rows of a sorted LATERAL subquery, or of a function.
-- many plans
SELECT id FROM generate_series(3, 3) k, LATERAL (SELECT id FROM sorted_scans WHERE id > k ORDER BY score DESC) q LIMIT 2;
SELECT id, (SELECT n FROM unnest(ARRAY[id * 17, id, id * 5]) n WHERE (SELECT count(*) FROM sorted_scans s WHERE s.id = n) > 0 LIMIT 1) FROM sorted_accounts;

-- A join keeps the order of its sorted input.
-- many plans
SELECT array_agg(s.id) FROM (SELECT * FROM sorted_scans ORDER BY score DESC) s LEFT JOIN sorted_accounts a ON a.id = account_id AND a.id > 3 WHERE a.id IS NULL;
SELECT s.id, a.id, row_number() OVER () FROM sorted_accounts a JOIN (SELECT * FROM sorted_scans ORDER BY score DESC) s ON a.id = account_id;
SELECT s.id, a.id, b.id FROM (SELECT * FROM sorted_scans ORDER BY score DESC) s LEFT JOIN sorted_accounts a ON a.id = account_id LEFT JOIN sorted_accounts b ON b.id = a.id + 1 LIMIT 5;
WITH s AS MATERIALIZED (SELECT id, account_id FROM sorted_scans ORDER BY score DESC LIMIT 90)
SELECT string_agg(s.id || ':' || a.id, ','), (SELECT count(*) FROM s) FROM s JOIN sorted_accounts a ON a.id = account_id;
