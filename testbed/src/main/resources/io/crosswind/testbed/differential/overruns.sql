-- Joins of the larger tables under conditions that PostgreSQL misestimates, so that stages overrun and plans switch without being forced.
-- preconditions.sql describes the syntax, and tables.sql has the tables.

-- rule MISESTIMATED
id BETWEEN [0|700|9000] AND [1000|12000|19000];
id % [2|3|7|200] = 1;
abs(id) = id;
id + 0 < [50|900|15000];
id BETWEEN 300 AND 16000 AND abs(id) = id;
id % 5 = 2 AND id % 10 = [2|7];
true;

-- Every m has two decimals, so that equal values are equal as text.
-- rule LARGE_INPUT
(SELECT id, g AS k, account_id AS r, amount::numeric(10,2) AS m FROM postings WHERE {MISESTIMATED});
(SELECT id, g AS k, id / 3 AS r, amount AS m FROM scans WHERE {MISESTIMATED}[| AND note LIKE '%a%']);
(SELECT id, id % 11 AS k, previous_id AS r, id::numeric(10,2) AS m FROM links WHERE {MISESTIMATED});

-- The rows have the columns k, j, id and m.
-- rule LARGE_JOIN
SELECT a.k, b.k AS j, a.id, b.m FROM {LARGE_INPUT} a [|LEFT |FULL ]JOIN {LARGE_INPUT} b ON b.id[| + 0] = a.r;
SELECT a.k, b.k AS j, b.id, a.m FROM {LARGE_INPUT} a [|LEFT ]JOIN {LARGE_INPUT} b ON b.r = a.id;
SELECT a.k, c.k AS j, a.id, b.m FROM {LARGE_INPUT} a JOIN {LARGE_INPUT} b ON b.id = a.r [|LEFT ]JOIN {LARGE_INPUT} c ON c.id = b.r;
SELECT a.k, a.r AS j, a.id, a.m FROM {LARGE_INPUT} a WHERE [|NOT ]EXISTS (SELECT FROM {LARGE_INPUT} b WHERE b.r = a.id);
SELECT * FROM (SELECT k, r AS j, id, m FROM {LARGE_INPUT} a UNION ALL SELECT k, r, -id, m FROM {LARGE_INPUT} b) u WHERE k >= 0;

-- rule LARGE_BLOCK
SELECT count(*) AS a, count(j) AS b, sum(m) AS c FROM ({LARGE_JOIN}) r;
SELECT k::bigint AS a, count([*|DISTINCT j]) AS b, sum(m) AS c FROM ({LARGE_JOIN}) r GROUP BY [k|ROLLUP (k)];
SELECT DISTINCT k::bigint AS a, j::bigint AS b, 0.00 AS c FROM ({LARGE_JOIN}) r;
SELECT id::bigint AS a, j::bigint AS b, m AS c FROM ({LARGE_JOIN}) r ORDER BY [1, 2, 3|3 DESC, 1, 2] LIMIT [5|50|1000];
SELECT count(*) AS a, 0::bigint AS b, 0.00 AS c FROM (SELECT * FROM ({LARGE_JOIN}) r LIMIT [100|5000]) l;
SELECT id::bigint AS a, count(*) OVER (PARTITION BY k) AS b, m AS c FROM ({LARGE_JOIN}) r;

-- rule OVERRUN_QUERY
{LARGE_BLOCK};
{LARGE_BLOCK};
{LARGE_JOIN};
{INTERACTION_QUERY};
SELECT * FROM (({LARGE_BLOCK}) [UNION ALL|UNION|EXCEPT ALL] ({LARGE_BLOCK})) u WHERE a >= 0;
WITH s AS [|MATERIALIZED |NOT MATERIALIZED ]({LARGE_JOIN}) SELECT k, count(*), max(n) FROM s JOIN (SELECT k, count(*) AS n FROM s GROUP BY k) t USING (k) GROUP BY 1;
SELECT id % 10, count(*), sum(m) FROM {LARGE_INPUT} t WHERE id IN (SELECT a FROM ({LARGE_BLOCK}) x) GROUP BY 1;
-- The answer is wrong if it combines two evaluations of s.
WITH s AS (SELECT [(random() * 19999)::int|id % 20000] AS id FROM {LARGE_INPUT} t LIMIT [50|3000|15000])
  SELECT id FROM s EXCEPT ALL SELECT x.id FROM s JOIN [postings|scans|links] x ON x.id[| + 0] = s.id;
