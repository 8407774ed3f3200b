-- Joins on composite keys that are unique on neither side, below aggregates that ignore duplicates and some that do not. preconditions.sql describes the syntax.

-- rule FAN_OUT_QUERY
SELECT DISTINCT {JOIN_OUTPUT}[||, {JOIN_OUTPUT}] FROM {JOINS}{RESIDUAL};
SELECT {DISTINCT_CALL}[|, {DISTINCT_CALL}] FROM {JOINS}{RESIDUAL};
SELECT {JOIN_OUTPUT}, {DISTINCT_CALL}[||, {DISTINCT_CALL}|, count(*)|, sum(c.g)] FROM {JOINS}{RESIDUAL} GROUP BY 1;
SELECT a.g, d.region, {DISTINCT_CALL} FROM {JOINS} GROUP BY [ROLLUP|CUBE] (1, 2);
SELECT count(DISTINCT x), max(y) FROM (SELECT [a.g + d.g|c.id|generate_series(1, b.g % 3)|count(*) OVER (PARTITION BY b.g)] AS x, d.id AS y FROM {JOINS}{RESIDUAL}) s[| WHERE x < y];
SELECT count(DISTINCT format('%s', [a.{V}|b.{W}]) COLLATE "C"), {DISTINCT_CALL} FROM {JOINS};
SELECT {JOIN_OUTPUT} FROM {JOINS} UNION[| ALL] SELECT NULL;
SELECT id FROM {C} e WHERE id < 90 AND [|NOT ]EXISTS (SELECT FROM {JOINS} WHERE [a|c|d].[id|g] = e.id);

-- rule JOIN_OUTPUT
[a|b|c|d].[g|region|id|k];
[a|b|c].g [+|*] [c|d].id;

-- rule DISTINCT_CALL
count(DISTINCT {JOIN_OUTPUT});
count(DISTINCT {JOIN_OUTPUT}) FILTER (WHERE [a|b|c|d].g > 1);
[min|max]([a|b|c|d].[id|g]);
[sum|array_agg](DISTINCT [a|b|c|d].g);
bool_[and|or](a.g < [c|d].id);

-- rule JOIN_FILTER
[id < 25|id < 25|id < 60 AND g > 0|id < 70 AND region = 'a'];

-- rule OUTER
[|||||LEFT |LEFT |RIGHT |FULL ]JOIN;

-- rule JOINS
(SELECT * FROM {A} WHERE {JOIN_FILTER}) a {OUTER} (SELECT * FROM {B} WHERE {JOIN_FILTER}) b ON [b.g = a.g AND b.region = a.region|b.id = a.id|b.{W} = a.{V} AND b.g = a.g]
  {OUTER} (SELECT * FROM {C} WHERE {JOIN_FILTER}) c ON [c.g = b.g AND c.region = b.region|c.g = a.g AND c.id < b.id|c.id = b.g|c.id = a.id AND c.region = b.region]
  {OUTER} (SELECT * FROM [{A}|{B}|{C}] WHERE {JOIN_FILTER}) d ON [d.g = c.g AND d.region = c.region|d.id = a.id|d.id = b.id|d.id = c.id|d.g = a.g AND d.id = c.g];
(SELECT * FROM {A} WHERE id < [40|300]) a [|LEFT ]JOIN {B} b ON b.[id|k] = a.[id|k] AND b.[g = a.g|region = a.region]
  [|LEFT ]JOIN {C} c ON c.id = [a|b].[id|k] AND c.[g = b.g|region = b.region|g = a.g AND c.region = a.region]
  JOIN [{A}|{B}|{C}] d ON d.id = [b|c].id[| AND d.g = c.g| AND d.k = c.k];
(SELECT * FROM {A} WHERE {JOIN_FILTER}) a JOIN (SELECT * FROM {B} WHERE {JOIN_FILTER}) b ON b.id [<|= 1 +|BETWEEN a.g AND] a.id
  JOIN (SELECT * FROM {C} WHERE {JOIN_FILTER}) c ON [c.id = a.id OR c.id = b.g|c.id = a.g + b.g|c.g = b.g AND c.region IS NOT DISTINCT FROM b.region]
  JOIN (SELECT * FROM {B} WHERE id < 6) d ON [true|d.g = c.g|d.id > c.id];

-- rule RESIDUAL
[||| WHERE a.id <> d.id| WHERE a.g = 1 OR c.g = 2| WHERE coalesce(b.id, 0) + c.id > d.g];
[| WHERE {MATCH_TEST}];

-- rule MATCH_TEST
[|NOT ]EXISTS (SELECT FROM {C} x WHERE x.id = b.id AND x.g = c.g);
