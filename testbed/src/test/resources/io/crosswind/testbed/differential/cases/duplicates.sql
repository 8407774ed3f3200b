-- Duplicates may be removed between joins only below an aggregate that cannot tell.

-- at a b
CREATE TABLE duplicate_uses (team text, service text, package text, weight numeric);

-- at a
INSERT INTO duplicate_uses SELECT 't' || i % 12, 's' || i % 30, 'p' || nullif(i % 7, 6), round(1, i % 3) FROM generate_series(0, 299) i;
CREATE TABLE duplicate_owners AS SELECT 'p' || i % 5 AS package, 'o' || i % 3 AS owner FROM generate_series(0, 29) i;
ANALYZE duplicate_uses;

-- at b
INSERT INTO duplicate_uses SELECT 't' || i % 12, 's' || i % 20, 'p' || i % 4, round(1, i % 2) FROM generate_series(0, 99) i;
ANALYZE duplicate_uses;

-- at c
CREATE TABLE duplicate_hosts AS SELECT 't' || i % 12 AS team, 's' || nullif(i % 45, 7) AS service, i % 50 AS host FROM generate_series(0, 399) i;
ANALYZE duplicate_hosts;

-- A composite key passes each of its tuples, and a join keeps the columns of later conditions.
-- many plans
SELECT owner, count(DISTINCT host), min(service), count(DISTINCT host) FILTER (WHERE package = 'p1')
  FROM duplicate_owners JOIN duplicate_uses USING (package) JOIN duplicate_hosts USING (team, service) GROUP BY ROLLUP (1);
SELECT DISTINCT host FROM duplicate_owners JOIN duplicate_uses USING (package) JOIN duplicate_hosts USING (team, service)
  WHERE owner = 'o1' OR host < length(package);
SELECT DISTINCT owner, host FROM duplicate_uses LEFT JOIN duplicate_owners USING (package) FULL JOIN duplicate_hosts USING (team, service);

-- Each row counts for another call, and for a window below the aggregate.
-- many plans
SELECT count(DISTINCT host), count(*) FROM duplicate_owners JOIN duplicate_uses USING (package) JOIN duplicate_hosts USING (team, service);
SELECT DISTINCT owner, count(*) OVER (PARTITION BY owner)
  FROM duplicate_owners JOIN duplicate_uses USING (package) JOIN duplicate_hosts USING (team, service);

-- A volatile call is evaluated for each duplicate.
-- many plans
SELECT count(DISTINCT owner || gen_random_uuid())
  FROM duplicate_owners JOIN duplicate_uses USING (package) JOIN duplicate_hosts USING (team, service);

-- Equal numbers with different scales are not duplicates.
-- many plans
SELECT DISTINCT weight::text || owner || host
  FROM duplicate_owners JOIN duplicate_uses USING (package) JOIN duplicate_hosts USING (team, service);

-- An empty input stays empty, also if none of its columns is read.
-- many plans
SELECT DISTINCT host FROM duplicate_hosts, duplicate_owners JOIN duplicate_uses USING (package) WHERE weight > 1;
