-- Whether a column that repeats a volatile window key has the key's value.

-- A window is unused also if only unused columns read it, at any depth.
SELECT count(*) FROM (SELECT * FROM (SELECT id, gen_random_uuid() x, gen_random_uuid() y, row_number() OVER (ORDER BY gen_random_uuid()) n FROM people) s) t WHERE x = y;
SELECT count(*) FROM (SELECT x, y, lag(n) OVER () FROM (SELECT id, gen_random_uuid() x, gen_random_uuid() y, row_number() OVER (ORDER BY gen_random_uuid()) n FROM people) s OFFSET 0) t WHERE x = y;
SELECT count(*) FROM (SELECT id, gen_random_uuid() x, gen_random_uuid() y, row_number() OVER (ORDER BY gen_random_uuid()) n FROM people) s JOIN other USING (id) WHERE x = y;
SELECT count(*) FROM ((SELECT id, gen_random_uuid() x, gen_random_uuid() y, row_number() OVER (ORDER BY gen_random_uuid()) n FROM people) UNION ALL SELECT id, NULL, NULL, 0::bigint FROM other) s WHERE x = y;
SELECT EXISTS (SELECT n FROM (SELECT id, gen_random_uuid() x, gen_random_uuid() y, row_number() OVER (ORDER BY gen_random_uuid()) n FROM people) s WHERE x = y);
BEGIN;
CREATE VIEW volatile_tokens AS (SELECT id, gen_random_uuid() x, gen_random_uuid() y, row_number() OVER (ORDER BY gen_random_uuid()) n FROM people);
SELECT count(*) FROM volatile_tokens WHERE x = y;
SELECT count(n) FROM volatile_tokens WHERE x = y;
ROLLBACK;

-- A volatile column, a WITH query and a UNION use the window, although nothing reads them.
SELECT count(*) FROM (SELECT x, y, n + random() FROM (SELECT id, gen_random_uuid() x, gen_random_uuid() y, row_number() OVER (ORDER BY gen_random_uuid()) n FROM people) s) t WHERE x = y;
WITH s AS (SELECT id, gen_random_uuid() x, gen_random_uuid() y, row_number() OVER (ORDER BY gen_random_uuid()) n FROM people) SELECT count(*) FROM s WHERE x = y;
SELECT count(*) FROM ((SELECT id, gen_random_uuid() x, gen_random_uuid() y, row_number() OVER (ORDER BY gen_random_uuid()) n FROM people) UNION SELECT id, NULL, NULL, 0 FROM other) s WHERE x = y;
SELECT count(*) FROM (SELECT random() x, random() y, sum(random()) OVER (ORDER BY random()) FROM people) s WHERE x = y;

-- A key of both an unused window and ORDER BY has one value.
SELECT count(*) FROM (SELECT random() x, random() y, rank() OVER (ORDER BY random()) FROM people ORDER BY random()) s WHERE x = y;

-- The same holds without a source table.
SELECT count(*) FROM (SELECT * FROM (SELECT id, gen_random_uuid() x, gen_random_uuid() y, row_number() OVER (ORDER BY gen_random_uuid()) n FROM generate_series(1, 3) id) s) t WHERE x = y;

-- A condition that is always true does not use the window.
SELECT count(*) FROM (SELECT random() x, random() y, rank() OVER (ORDER BY random()) n FROM people) s WHERE x = y AND (n > 0 OR true);
SELECT count(*) FILTER (WHERE x = y), sum(CASE WHEN false THEN n END) FROM (SELECT random() x, random() y, rank() OVER (ORDER BY random()) n FROM people) s;
