-- The data of the cases. A block runs on the sources after "at", and once on the reference.
-- "only at" omits the reference. Source d has the private PostgreSQL's version.

-- at a b
CREATE TABLE orders (id int, branch int NOT NULL);
CREATE TABLE visits (id int, region varchar(5) NOT NULL);
CREATE TABLE codes (id int, code char(2) NOT NULL);

-- at a
INSERT INTO orders SELECT i, 1 FROM generate_series(1, 20000, 2) i;
INSERT INTO visits SELECT i, 'eu' FROM generate_series(1, 20000, 2) i;
INSERT INTO codes VALUES (1, 'eu');

-- at b
INSERT INTO orders SELECT i, 2 FROM generate_series(2, 20000, 2) i;
INSERT INTO visits SELECT i, 'us' FROM generate_series(2, 20000, 2) i;
INSERT INTO codes VALUES (2, 'us');

-- only at a
ALTER TABLE orders ADD CHECK (branch = 1);
ALTER TABLE visits ADD CHECK (region = 'eu');
ALTER TABLE codes ADD CHECK (code = 'eu');

-- only at b
ALTER TABLE orders ADD CHECK (branch = 2);
ALTER TABLE visits ADD CHECK (region = 'us');
ALTER TABLE codes ADD CHECK (code = 'us');

-- at a
CREATE TABLE people (id int PRIMARY KEY, name text, k int);
INSERT INTO people VALUES (1, 'x', 1), (2, 'y', 2), (3, NULL, NULL);
CREATE TABLE salaries AS SELECT 'secret' AS who;
CREATE TABLE parent (id int);
CREATE TABLE child () INHERITS (parent);
INSERT INTO parent VALUES (1);
INSERT INTO child VALUES (2);
CREATE TABLE ranges (id int) PARTITION BY RANGE (id);
CREATE TABLE ranges_default PARTITION OF ranges DEFAULT;
INSERT INTO ranges VALUES (1), (2);
CREATE TABLE events AS
  SELECT timestamptz '2026-12-01 00:00+00' + i * interval '20 min' AS ts FROM generate_series(1, 2000) i;
CREATE TABLE samples (id int PRIMARY KEY, ts timestamptz[], during tstzrange, spot point, doc json);
INSERT INTO samples VALUES (1, '{2024-01-01 00:00+00}', '[2024-01-01 00:00+00,)', '(0.123456789,1)', '{"a":  1}');
CREATE TABLE mixed (i int, r real);
INSERT INTO mixed VALUES (16777217, 0);

-- at b
CREATE TABLE lookups AS SELECT 'k1' AS code;

-- at c
CREATE TABLE other AS SELECT generate_series(1, 3) AS id;
CREATE TABLE homes (id int PRIMARY KEY, branch numeric(5,1), region char(4), weight float8);
INSERT INTO homes VALUES (8, 2, 'us', 2);
CREATE TABLE items AS SELECT generate_series(1, 5000) AS id;
ALTER TABLE items ADD PRIMARY KEY (id);
CREATE VIEW stamped AS SELECT id, now() AS at FROM items;
CREATE VIEW restamped AS SELECT id, at, 'public.stamped' AS label, (SELECT max(s.at) FROM stamped s) AS latest FROM stamped;
CREATE VIEW "Twice ""restamped""" AS SELECT id, at, latest, label FROM restamped JOIN other USING (id);
CREATE VIEW nested_clock AS SELECT * FROM "Twice ""restamped""";
CREATE VIEW sampled AS SELECT id FROM items WHERE random() < 0.5;
CREATE TABLE imports AS SELECT '01/02/2024'::text AS s;
CREATE VIEW parsed AS SELECT s::date AS day FROM imports;

-- at c
CREATE TABLE attributes AS
  SELECT i AS id, CASE WHEN i % 2 = 0 THEN 'x' ELSE '1' END AS val FROM generate_series(1, 50000) i;
ALTER TABLE attributes ADD PRIMARY KEY (id);

-- at d
CREATE TABLE later_events AS
  SELECT timestamptz '2026-12-01 00:00+00' + i * interval '20 min' AS ts FROM generate_series(1, 2000) i;

-- at a
CREATE TABLE quantities AS
  SELECT i % 6 AS item, nullif(i % 5, 4) - 1 AS n, CASE WHEN i % 6 > 0 THEN round(i / 7.0, i % 3) END AS weight FROM generate_series(1, 3000) i;

-- at b
CREATE TABLE prices (item int, price numeric(6,2), rate numeric, factor int);
INSERT INTO prices VALUES (0, 1.5, 1, 2), (1, NULL, 'Infinity', NULL), (2, 0, 2.50, 2147483647), (2, 'NaN', 3, -1), (3, -2.25, NULL, 0);

-- at a d
CREATE TABLE readings (n numeric, at timestamptz, zone text, spelled text);

-- at a
INSERT INTO readings VALUES (1.5, '2026-12-01 07:30+00', 'America/Vancouver', '2026-12-01 12:00 America/Vancouver');

-- at d
INSERT INTO readings VALUES (1.5, '2026-12-01 07:30+00', 'America/Vancouver', '2026-12-01 12:00 America/Vancouver');

-- at b d
CREATE TABLE ticks (id int);
CREATE VIEW clocks AS
  SELECT at, localtimestamp(3) AS local, current_date AS day, 'now()' AS label FROM ticks, now() at;

-- at b
INSERT INTO ticks VALUES (1);

-- at d
INSERT INTO ticks VALUES (2);

-- at b c
CREATE EXTENSION citext;

-- at b
CREATE TABLE logins AS SELECT ('user' || i)::citext AS login FROM generate_series(1, 2000) i;

-- at c
CREATE TABLE admins AS SELECT 'USER7'::citext AS login;

-- at latin1
CREATE TABLE latin_attributes AS SELECT 'k' || i AS code, i % 2 AS divisor FROM generate_series(1, 50000) i;
ALTER TABLE latin_attributes ADD PRIMARY KEY (code);
