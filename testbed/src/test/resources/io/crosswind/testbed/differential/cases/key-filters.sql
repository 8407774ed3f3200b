-- A key filter must pass every row that its join matches.

-- at b
CREATE TABLE key_lanes AS SELECT i / 50 AS origin_id, i % 50 AS destination_id FROM generate_series(0, 2499) i;
CREATE TABLE key_scans AS SELECT timestamptz '2024-03-09 06:00Z' + i * interval '10 seconds' AS scanned FROM generate_series(0, 12000) i;

-- at a
CREATE TABLE key_pickups (id, planned) AS VALUES (1, timestamp '2024-03-10 02:45'), (2, '2024-03-10 03:10');

-- One branch of a union does not have all keys of the union.
-- many plans
WITH claimed AS (SELECT id, count(*) AS total FROM people GROUP BY 1 ORDER BY 1 LIMIT 9)
  SELECT count(*), count(total), count(items.id) FROM (SELECT id FROM claimed UNION SELECT id FROM homes) active
  LEFT JOIN claimed USING (id) LEFT JOIN items ON items.id = active.id;
WITH claimed AS (SELECT id, count(*) AS total FROM people GROUP BY 1 ORDER BY 1 LIMIT 9)
  SELECT count(*), count(total) FROM (SELECT id FROM claimed UNION ALL SELECT id FROM homes) active
  LEFT JOIN claimed USING (id) JOIN items ON items.id = active.id;

-- Keys from two scans of one WITH query need not be in one of its rows.
-- many plans
WITH hubs AS (SELECT id FROM items ORDER BY id LIMIT 40)
  SELECT count(*), count(origin_id) FROM hubs o JOIN hubs d ON o.id <> d.id
  LEFT JOIN key_lanes ON origin_id = o.id AND destination_id = d.id;
WITH hubs AS (SELECT id FROM items ORDER BY id LIMIT 40)
  SELECT count(*) FROM hubs o JOIN hubs d ON o.id < d.id
  WHERE NOT EXISTS (SELECT FROM key_lanes WHERE origin_id = o.id AND destination_id = d.id);

-- Local times change their order in the hour that daylight saving time skips.
-- many plans
SET TimeZone = 'America/New_York';
SELECT id, count(*) FROM key_pickups JOIN key_scans ON scanned BETWEEN planned AND planned + interval '1 minute' GROUP BY 1;

-- Each replica of a top-N breaks its ties alike, so every chosen row finds its match.
-- many plans
SELECT count(*), count(i.id) FROM (SELECT id FROM orders WHERE id BETWEEN 1 AND 4000 ORDER BY id % 2 LIMIT 7 OFFSET 3) o LEFT JOIN items i ON i.id = o.id + 1;
