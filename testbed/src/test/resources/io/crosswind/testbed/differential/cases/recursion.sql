-- When a recursion ends.

-- A recursion ends at its first empty iteration.
-- many plans
WITH RECURSIVE chain (id) AS (
  SELECT id + 9000 FROM people
  UNION (WITH previous AS (TABLE chain) SELECT id FROM items WHERE id = (SELECT coalesce(max(id), 7) FROM previous)))
  TABLE chain;

-- A LIMIT ends a recursion that starts at one source and is filtered by another.
SET statement_timeout = '20s';
WITH RECURSIVE days (day) AS (SELECT k::bigint FROM people WHERE id = 1 UNION ALL SELECT day + 1 FROM days)
  SELECT day FROM days WHERE day NOT IN (SELECT id FROM other) LIMIT 1;
WITH RECURSIVE days (day) AS (SELECT k::bigint FROM people WHERE id = 1 UNION ALL SELECT day + 1 FROM days)
  SELECT EXISTS (SELECT FROM days WHERE day > (SELECT max(id) FROM other));

-- A LIMIT also ends a recursion that is read twice.
SET statement_timeout = '20s';
WITH RECURSIVE days (day) AS (SELECT k::bigint FROM people WHERE id = 1 UNION ALL SELECT day + 1 FROM days)
  SELECT (SELECT day FROM days WHERE day NOT IN (SELECT id FROM other) LIMIT 1), (SELECT day FROM days WHERE day > 6 LIMIT 1);
