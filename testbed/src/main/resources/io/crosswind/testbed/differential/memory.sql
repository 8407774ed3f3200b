-- Queries whose intermediate results are large, wide or skewed. Most exceed the memory of a node with a heap of 320 MB.
-- preconditions.sql describes the syntax, and tables.sql has the tables.

-- rule PAIRS
(SELECT 50000 * n.id + s.id AS id, g, amount FROM scans s, numbers n WHERE n.id < [2|6|14]) pairs;

-- rule SKEWED_PARTITION
PARTITION BY CASE WHEN s.id < [20000|45000] THEN 0 ELSE s.id END;

-- rule MEMORY_QUERY
SELECT count(m), min(m) FROM (SELECT [min|max](repeat('x', [30|90]) COLLATE "C" || id) OVER (ORDER BY id ROWS [1|6] PRECEDING) m FROM {PAIRS}) t;
SELECT <<40 count(c#)>> FROM (SELECT <<40 lag(id, #) OVER (ORDER BY id) c#>> FROM {PAIRS}) t;
SELECT count(*), count(DISTINCT length(m::text)) FROM (SELECT avg(1e240 / (s.id + 1) * 1e[100|240]) OVER ({SKEWED_PARTITION} ORDER BY s.id ROWS 6 PRECEDING) m
  FROM scans s LEFT JOIN numbers USING (id)) t;
SELECT * FROM (SELECT s.id, length([first_value(long_text)|nth_value(long_text, 2)]
  OVER ({SKEWED_PARTITION} ORDER BY s.id)) m FROM scans s LEFT JOIN remarks USING (id)) t WHERE id % 2 = 0;
SELECT count(*), sum(length(concat(<<6 c#>>, x.id))) FROM scans x LEFT JOIN (
  SELECT 50000 * n.id + s.id AS id, <<6 c#>> FROM scans s LEFT JOIN (SELECT id, <<6 short_text || # AS c#>> FROM remarks OFFSET 0) r ON r.id = s.id / 500
  CROSS JOIN numbers n WHERE n.id < [2|5]) p ON p.id = [1|2] * x.id;
SELECT sum(length(m)) FROM (SELECT [lag|lead]([short|long]_text) OVER (ORDER BY s.id) m FROM scans s JOIN remarks r ON r.id = s.id / 500) t;
SELECT *, upper(concat(a.c1, b.c1)) FROM wide a JOIN numbers n USING (id) [|LEFT ]JOIN wide b ON b.id = 999 - n.id WHERE a.id < [100|700];
SELECT count(*) FROM scans c WHERE id < 20000 AND [|NOT ]EXISTS (SELECT FROM (SELECT * FROM {PAIRS} OFFSET 0) p WHERE p.g = c.g AND p.id <> c.id);
SELECT s.id, amount * (SELECT max(g) FROM extremes), length(to_tsvector('simple', concat(note, ' ', left(long_text, 40))))
  FROM scans s JOIN remarks r ON r.id = s.id % 100 WHERE s.id < [6000|25000] ORDER BY s.id;
SELECT count(*) FILTER (WHERE closing - coalesce(opening, 0) <> amount) FROM (
  SELECT amount, sum(amount) OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS opening, sum(amount) OVER (w ROWS UNBOUNDED PRECEDING) AS closing
  FROM {PAIRS} WINDOW w AS (ORDER BY g[|::text])) t;
SELECT <<60 count(DISTINCT s.id + coalesce(n.id, #))>> FROM scans s FULL JOIN numbers n USING (id);
SELECT <<150 count(c#)>> FROM (SELECT <<150 max(note || short_text || #) c#>> FROM scans s JOIN remarks r ON r.id = s.id % 100 WHERE s.id < [500|2000] GROUP BY s.id + r.id) t;
