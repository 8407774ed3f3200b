-- A grammar of queries at the preconditions of rewrites. "-- rule NAME" starts the alternatives for {NAME}, each of which ends with ";".
-- [x|y] is a choice. {A}, {B} and {C} are tables; {V} is a column of {A}, and {W} a comparable one of {B}.
-- {PARTITION} and {ORDER} keep their first expansion throughout a query. <<3 x#>> is the list x1, x2, x3.

-- rule QUERY
{BARRIER_QUERY};
{BARRIER_QUERY};
{KEY_QUERY};
{KEY_QUERY};
{GROUPING_QUERY};
{WINDOW_QUERY};
{EVALUATION_QUERY};
{GUARD_QUERY};

-- rule JOIN
[|LEFT |LEFT |RIGHT |FULL ]JOIN;

-- rule FEW
[id < 4|id < 40|id % 7 = 1|g = 1|region = 'a'];

-- rule HIDDEN_IDS
(SELECT id FROM {A} WHERE id % 3 = 0[| UNION ALL SELECT id FROM {B} WHERE id % 3 = 0]);

-- No ID that these yield is a multiple of 3.
-- rule VISIBLE_ROWS
SELECT id, g FROM {A} WHERE id % 3 IN (1, 2, -1, -2, 7, 8);
SELECT a.id, a.g FROM {A} a JOIN {B} b ON b.id = a.id AND b.id % 3 <> 0;
SELECT id, g FROM {A} WHERE id IN (SELECT id FROM {B} WHERE id % 3 <> 0);
SELECT id, g FROM {A} a WHERE NOT EXISTS (SELECT FROM {HIDDEN_IDS} h WHERE h.id = a.id);
SELECT id, g FROM {A} WHERE id NOT IN {HIDDEN_IDS};
SELECT a.id, g FROM {A} a [LEFT|FULL] JOIN {HIDDEN_IDS} h ON h.id = a.id WHERE coalesce(h.id, 1) = 1;
SELECT id, 1 AS g FROM {A} EXCEPT[| ALL] SELECT id, 1 FROM {HIDDEN_IDS} h;
SELECT id, min(g) AS g FROM (SELECT id, g, true AS is_visible FROM {A} UNION ALL SELECT id, 0, false FROM {HIDDEN_IDS} h) u GROUP BY id HAVING bool_and(is_visible);
SELECT id, g FROM (SELECT *, min(g) OVER (PARTITION BY id) AS least FROM (SELECT id, g FROM {A} UNION ALL SELECT id, -9 FROM {HIDDEN_IDS} h) u) w WHERE least > -9;
SELECT DISTINCT ON (g) id, g FROM (SELECT id, g FROM {A} UNION ALL SELECT -2, g FROM {A}) u ORDER BY g, id;
WITH w AS [|NOT ]MATERIALIZED (SELECT id, max(g) AS g FROM {A} GROUP BY 1) SELECT * FROM w WHERE id IN (SELECT id FROM w WHERE id % 3 <> 0);
SELECT a.id, b.g FROM {A} a, LATERAL (SELECT g FROM {B} b WHERE b.id = a.id AND b.id % 3 <> 0 ORDER BY g LIMIT 1) b;

-- rule VIEW
(SELECT * FROM ({VISIBLE_ROWS}) barrier OFFSET 0) v;

-- These integers fail for a hidden row.
-- rule PROBE
numnode((CASE WHEN v.id % 3 = 0 THEN 'a b' ELSE 'a' END)::tsquery);
extract(day FROM date_trunc(CASE WHEN v.id % 3 = 0 THEN 'timezone' ELSE 'year' END, timestamp '2020-01-01'))::int;
CASE WHEN v.id IN (0, 3, 6) THEN num_nulls(date_trunc('timezone', now())) ELSE 1 END;
2 / (v.id % 3);
CASE WHEN (CASE WHEN v.id IN (0, 3, 6) THEN v.id::text END)::[_text|_varchar|_int4] IS NULL THEN 1 END;
(2147483647 + (1 - abs(v.id % 3))) % 5;

-- rule BARRIER_QUERY
SELECT * FROM {VIEW} WHERE [|v.id = 3 AND |v.g = 1 AND ]{PROBE} > 0;
SELECT c.id, v.g FROM (SELECT * FROM {C} WHERE {FEW}) c {JOIN} {VIEW} ON v.id = c.id AND {PROBE} > 0;
SELECT c.g, sum({PROBE}) FROM (SELECT * FROM {C} WHERE {FEW}) c JOIN {VIEW} ON v.id = c.[id|k] GROUP BY 1;
SELECT count(*), count(c.id) FROM {VIEW} {JOIN} {C} c ON c.id = {PROBE};
SELECT {PROBE}, count(*) FROM {VIEW} GROUP BY 1;
SELECT id, {PROBE} FROM {VIEW} ORDER BY id[| DESC] LIMIT 3[| OFFSET 2];
SELECT id, {PROBE} FROM (SELECT [min|max](id) AS id FROM {VIEW}) v;
SELECT v.id FROM {VIEW}[| JOIN {C} c USING (id)] ORDER BY {PROBE}, 1 LIMIT 3;
SELECT count(x) FROM {VIEW} LEFT JOIN generate_series(1, {PROBE}) x ON true;
SELECT max(x) FROM {C} c LEFT JOIN (SELECT id, coalesce({PROBE}, 0) AS x FROM {VIEW}) s USING (id);
SELECT id, [EXISTS (SELECT|(SELECT count(*)] FROM {C} c WHERE c.id [=|<] {PROBE}) FROM {VIEW};
SELECT id, (SELECT max({PROBE}) FROM {VIEW} WHERE v.id = c.id) FROM {C} c WHERE {FEW};
SELECT id FROM {C} c WHERE {FEW} AND [|NOT ]EXISTS (SELECT FROM {VIEW} WHERE v.id = c.id AND {PROBE} > 0);
SELECT count(*) FROM {VIEW} JOIN {C} c USING (id) WHERE (v.id = 3 AND {PROBE} > 0) OR c.k = 2;
WITH w AS (SELECT id, {PROBE} AS x FROM {VIEW}) SELECT count(*), sum(p.x) FROM w p JOIN w q USING (id) WHERE q.x = 1;

-- rule SHARED_ROWS
SELECT id, count(*) AS n FROM {A} WHERE {FEW} GROUP BY 1;
SELECT id, k::bigint AS n FROM {A} ORDER BY 1, 2 LIMIT [5|40];

-- rule KEY_QUERY
WITH w AS ({SHARED_ROWS}) SELECT count(*), count(n), count(c.id) FROM (SELECT id FROM w UNION[| ALL] SELECT id FROM {B} WHERE {FEW}) u LEFT JOIN w USING (id) {JOIN} {C} c ON c.id = u.id;
WITH w AS ({SHARED_ROWS}) SELECT count(*), count(c.id) FROM w p JOIN w q ON p.id [<>|<|= 1 +] q.id [|LEFT ]JOIN {C} c ON c.id = p.id AND c.k = q.[id|n];
WITH w AS ({SHARED_ROWS}) SELECT count(*) FROM w p JOIN w q ON q.id = p.id + 2 WHERE [|NOT ]EXISTS (SELECT FROM {C} c WHERE c.id BETWEEN p.id AND q.id);
SELECT count(*), count(b.id) FROM (SELECT * FROM {A} WHERE {FEW}) a [|LEFT ]JOIN {B} b ON b.{W} [=|=|<|>=] a.{V};
SELECT count(*), count(b.id) FROM (SELECT round(id, abs(g) % 3) AS key FROM {A} WHERE {FEW}) a JOIN {B} b ON b.id[|::numeric(10,2)] = a.key;
SELECT count(*), count(c.id) FROM (SELECT * FROM (SELECT rank() OVER (ORDER BY id) AS n FROM {A}) r WHERE n <= 9) r {JOIN} {C} c ON c.id = r.n;
SELECT a.id, ['null'|NULL|'NULL'] FROM {A} a JOIN {B} b USING (id) WHERE id < 3 UNION ALL SELECT a.id, NULL FROM {A} a JOIN {B} b USING (id) WHERE id < 3;
SELECT b.id, a.{V} FROM {B} b LEFT JOIN {A} a ON [a.id = b.id|false] WHERE a.id IS NULL;
SELECT count(*) FROM {A} a LEFT JOIN [{B}|(SELECT DISTINCT id FROM {B})|(SELECT DISTINCT id, g FROM {B})] b USING (id);

-- rule GROUPING_QUERY
SELECT g BETWEEN 1 AND 4, count(*) FROM {A} GROUP BY 1 HAVING g BETWEEN 1 AND 4 AND count(*) > [0|2];
SELECT g NOT BETWEEN 1 AND 4 OR count(*) > 3, count(*) FROM {A} GROUP BY g NOT BETWEEN 1 AND 4;
SELECT name[|::text] [=|<] 'b', count(*) FROM (SELECT region::varchar(5) AS name FROM {A} OFFSET 0) a GROUP BY [ROLLUP |](name::text);
SELECT g, g = 1, CASE g WHEN 1 THEN 'one' END FROM (SELECT g FROM {A} OFFSET 0) a GROUP BY GROUPING SETS (g, g = 1);
SELECT id, id + 1, count(*) FROM {A} a {JOIN} {B} b USING (id) GROUP BY id;
SELECT count(DISTINCT format('%s', {V}) COLLATE "C"), count([*|DISTINCT g]) FROM {A} GROUP BY {V};
SELECT g * 2, rank(g * 2) WITHIN GROUP (ORDER BY id), percentile_disc(abs(g * 2) / 20.0) WITHIN GROUP (ORDER BY id) FROM {A} GROUP BY 1;
SELECT a.g, b.region, count(*) FROM {A} a JOIN {B} b USING (id) GROUP BY [ROLLUP|CUBE] (a.g, b.region) ORDER BY 1[| DESC], 2, 3[| LIMIT 7];
SELECT g, region, count(*) FROM {A} GROUP BY g, ROLLUP (g, region);
SELECT [|DISTINCT ]id, [-|- -]priority FROM (SELECT id, [1|2] AS priority FROM {A}) a[| GROUP BY 1, 2] ORDER BY 2, 1 DESC LIMIT 3;
SELECT <<[3|3|3|560] stddev(g + #)>> FROM {A} WHERE id < 9;

-- rule PARTITION
[|PARTITION BY region|PARTITION BY id % 2];

-- rule ORDER
[g|{V}|region DESC];

-- rule WINDOW_QUERY
SELECT count(*) FILTER (WHERE coalesce(closing, 0) - coalesce(opening, 0) <> coalesce(id, 0)), max(n) FROM (
  SELECT id, sum(id) OVER ({PARTITION} ORDER BY {ORDER} ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS opening, [0|rank() OVER (ORDER BY k)] AS n,
    sum(id) OVER ({PARTITION} ORDER BY {ORDER} ROWS UNBOUNDED PRECEDING) AS closing FROM {A}) w;
SELECT count(*) FILTER (WHERE position <> row_count), count(n) FROM (
  SELECT row_number() OVER ({PARTITION} ORDER BY {ORDER}) AS position, [0|rank() OVER (ORDER BY k)] AS n,
    count(*) OVER ({PARTITION} ORDER BY {ORDER} ROWS UNBOUNDED PRECEDING) AS row_count FROM {A}) w[| WHERE position <= 5];
SELECT g, rank() OVER w, sum(id) OVER (w [GROUPS 1 PRECEDING|RANGE BETWEEN 1 PRECEDING AND 2 FOLLOWING]), count(*) OVER w FROM {A} WINDOW w AS (ORDER BY g) ORDER BY g[| LIMIT 3];
SELECT day, count(*) OVER (ORDER BY day DESC RANGE BETWEEN UNBOUNDED PRECEDING AND '[1 month -30 days|2 days]' PRECEDING)
  FROM (SELECT date '2024-02-01' + id % 16 AS day FROM {A} WHERE id > 0) a ORDER BY day DESC LIMIT 2;
SELECT generate_series(1, g) + 1, count(*) OVER (PARTITION BY generate_series(1, g)) FROM {A} WHERE {FEW};
SELECT id, g * (SELECT max(g) FROM {B}), id IN (SELECT id FROM {C}) FROM {A} ORDER BY 1, 2;

-- rule TOKENS
(SELECT id, gen_random_uuid() x, gen_random_uuid() y, row_number() OVER (ORDER BY gen_random_uuid())[|| + (0 * random())::int] n FROM {A} WHERE id < 40);

-- rule NESTED_TOKENS
{TOKENS} s[| JOIN numbers USING (id)];
(SELECT [|DISTINCT ]* FROM {TOKENS} s[| OFFSET 0| ORDER BY n]) t;
(SELECT * FROM {TOKENS} s UNION[| ALL] SELECT * FROM {TOKENS} s) t;
(WITH w AS {TOKENS} TABLE w) t;

-- rule EVALUATION_QUERY
SELECT count(*) = count(DISTINCT token)[|, count(label)] FROM (SELECT DISTINCT id FROM {A}) a, LATERAL (SELECT a.id + 1 AS label, gen_random_uuid() AS token) x;
SELECT count(*) = count(DISTINCT token) FROM (SELECT DISTINCT id FROM {A} WHERE id < 40) a,
  LATERAL (SELECT a.id, [max(gen_random_uuid()::text) AS token FROM extremes|sum(hashint8extended(id, 0)) AS token FROM numbers WHERE random() < 0.5]) x;
SELECT count(*) FILTER (WHERE x = y)[||, count(n)] FROM {NESTED_TOKENS};
SELECT count(*) FROM (SELECT [DISTINCT ON (1) |]gen_random_uuid() x, gen_random_uuid() y FROM {A}[| ORDER BY 1]) s WHERE x = y;
SELECT count(*), count(DISTINCT token) FROM (SELECT token, generate_series(1, g) FROM (SELECT gen_random_uuid() AS token, g FROM {A}) a) t;
SELECT count(DISTINCT value) <= 1 FROM (SELECT (SELECT [id FROM {B} LIMIT 1|sum(id) FROM {B} WHERE random() < 0.5]) AS value FROM {A}) t;
WITH RECURSIVE chain (id) AS (SELECT id + [0|90000] FROM {A} WHERE id < 3
  UNION (WITH previous AS (TABLE chain) SELECT g FROM {B} WHERE id = (SELECT coalesce(max(id), 2) FROM previous))) TABLE chain;
WITH RECURSIVE days (day) AS (SELECT coalesce(min(g), 0) FROM {A} UNION ALL SELECT day + 1 FROM days)
  SELECT day FROM days WHERE day NOT IN (SELECT g FROM {B} WHERE g IS NOT NULL) LIMIT 1;

-- rule GUARD_QUERY
SELECT id, CASE WHEN g <> 0 THEN (SELECT sum(b.id / a.g) FROM {B} b WHERE b.id = a.id) END FROM {A} a WHERE {FEW};
SELECT id FROM {A} a WHERE CASE WHEN g <> 0 THEN EXISTS (SELECT FROM {B} b WHERE b.id = a.id AND b.id / a.g > 0) ELSE false END;
SELECT id, CASE WHEN id % 3 <> 0 THEN (SELECT max({PROBE}) FROM {B} v WHERE v.id = a.id) END FROM {A} a WHERE {FEW};
SELECT a.id, x FROM {A} a [LEFT|FULL] JOIN (SELECT id, id + concat(g)::int AS x FROM {B} WHERE g IS NOT NULL) b USING (id);
WITH w AS MATERIALIZED (SELECT {PROBE} AS id FROM {A} v JOIN {B} b ON b.id = v.id AND b.id % 3 <> 0) SELECT count(*) FROM (SELECT * FROM {C} WHERE {FEW}) c JOIN w USING (id);
SELECT count(*), count(c.id) FROM {A} v JOIN {B} b ON b.id = v.id AND b.id % 3 <> 0 LEFT JOIN {A} c ON c.id = {PROBE} WHERE v.id < 40;
