-- Joins on an OR of equalities, for each of which Java builds a hash table.

-- at a
CREATE TABLE stops AS SELECT nullif(i % 40, 7) AS id, (i % 9)::bigint AS zone, repeat('s', i % 30) AS label FROM generate_series(1, 120) i;

-- at b
CREATE TABLE legs AS
  SELECT i AS leg, nullif(i % 50, 3) AS origin, nullif(i * i % 50, 4) AS destination, i % 11 AS zone, repeat('s', i % 45) AS label
  FROM generate_series(1, 200) i;

-- A pair that satisfies two operands is returned once, and NULL matches nothing.
-- many plans
SELECT leg, id FROM legs JOIN stops ON id IN (origin, destination);
SELECT leg, id FROM legs LEFT JOIN stops ON id IN (origin, destination);
SELECT count(*) FROM legs JOIN stops ON id = ANY (ARRAY[leg, leg + 1]);
SELECT leg, id FROM legs RIGHT JOIN stops ON id = ANY (ARRAY[origin, destination, origin + 1]);
SELECT leg, id FROM legs LEFT JOIN stops ON id = ANY (ARRAY[origin, NULL, destination]);

-- Equal keys do not make a match if the rest of their operand fails.
-- many plans
SELECT leg, id FROM legs l LEFT JOIN stops s ON (id = origin AND s.zone < l.zone) OR (id = destination AND s.zone = l.zone) OR s.label = l.label;
SELECT leg, id FROM legs l LEFT JOIN stops s ON id IN (origin, destination) AND s.zone > l.zone;

-- Semi and anti joins.
-- many plans
SELECT leg FROM legs l WHERE EXISTS (SELECT FROM stops s WHERE (id = origin OR s.label = l.label) AND s.zone <> l.zone);
SELECT leg FROM legs l WHERE NOT EXISTS (SELECT FROM stops s WHERE id = ANY (ARRAY[origin, destination]));

-- A key that another condition protects is not computed for every row.
-- many plans
SELECT leg, id FROM legs l LEFT JOIN stops s ON id = origin OR (l.zone <> 0 AND id = destination / l.zone);

-- Outside a join, the test is NULL if no element matches and one is NULL.
-- many plans
SELECT leg, id, id = ANY (ARRAY[origin, destination]) FROM legs l JOIN stops s ON s.label = l.label;

-- Keys that Java cannot evaluate are computed below the join.
-- many plans
SELECT leg, id FROM legs l LEFT JOIN stops s ON upper(s.label) = upper(l.label) OR id = origin;
SELECT leg, id FROM legs l JOIN stops s ON (md5(s.label) = md5(l.label) AND s.zone < l.zone) OR md5(s.label) = md5(l.label || 's');
SELECT leg FROM legs l WHERE NOT EXISTS (SELECT FROM stops s WHERE upper(s.label) = upper(l.label) OR id = origin);
SELECT DISTINCT l.zone, s.zone FROM legs l JOIN stops s ON upper(s.label) = upper(l.label) OR id = origin;
SELECT leg, id FROM legs l LEFT JOIN stops s ON id = origin OR (l.label = '' AND id = (l.label || '7')::int);
