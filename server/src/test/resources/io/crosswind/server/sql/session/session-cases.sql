-- Each paragraph is one session, with one statement on each line; ⏎ is a line break within one.
-- A line that starts with SOURCE runs at the source. This paragraph defines the source's schema.
CREATE EXTENSION citext; CREATE EXTENSION isn;
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE TABLE staff (id positive, name text COLLATE "en-x-icu", department citext, book isbn13);
INSERT INTO staff VALUES (1, 'alpha', 'Fleet'), (2, 'Beta', 'fleet'), (3, 'zed', 'Executive');
CREATE DOMAIN short_codes AS varchar(3)[]; CREATE DOMAIN nested_codes AS short_codes; CREATE DOMAIN bit_pairs AS bit(2)[];
CREATE TABLE coded (codes short_codes, nested nested_codes, bits bit_pairs);
CREATE TABLE shipments (id int PRIMARY KEY, order_id int, cost int);
CREATE TABLE invoices (id int, order_id int, net int);
CREATE TABLE refunds (legacy int, order_id int, gross int, fee int);
CREATE TABLE payments (order_id int, paid int);
INSERT INTO shipments VALUES (7, 1, 100); INSERT INTO invoices VALUES (7, 1, 500);
INSERT INTO refunds VALUES (0, 1, 30, 3); INSERT INTO payments VALUES (1, 9);
CREATE EXTENSION seg; CREATE DOMAIN markup AS xml; CREATE TYPE letter AS (body markup, parts xml[], span seg, sent date);
CREATE TABLE letters (id int, letter letter, archive letter[], note markup, span seg, spans seg[]);
INSERT INTO letters SELECT id, letter, array_fill(letter, '{2,1}', '{0,3}'), body, span, ARRAY[span, NULL]
  FROM unnest('{1 .. 3.12346,1.50 .. 2}'::seg[]) WITH ORDINALITY s (span, id),
    CAST('<?xml version="1.0" encoding="UTF-8"?><a/>' AS xml) body, LATERAL (SELECT (body, ARRAY[body], span, '2026-01-02')::letter AS letter) l;
INSERT INTO letters (id, letter, archive) VALUES (8, NULL, NULL), (9, '(,,,)', '{}'), (10, '("",{},,)', '{NULL,"(,,,)"}');

-- An extension's operators apply under a path without public.
CREATE VIEW visible_staff AS SELECT id FROM staff WHERE department IS DISTINCT FROM 'executive' AND pg_sleep(0) IS NOT NULL
CREATE VIEW without_table AS SELECT nullif('A'::citext, 'a')
SET search_path = crm
SELECT * FROM public.visible_staff ORDER BY 1
TABLE public.without_table

-- current_schema and regclass follow the session's path.
SET search_path = public, pg_catalog
SELECT current_schema, current_schemas(true), current_setting('search_path')
SELECT current_schema, count(*) FROM staff
SET search_path = pg_temp, public
SELECT current_schema LIKE 'pg_temp%'
SET search_path = pg_catalog
SELECT 'public.staff'::regclass

-- A view that is named like a system table does not affect analysis.
CREATE VIEW pg_proc AS SELECT 1 AS x
SET search_path = public, pg_catalog
SELECT 1 + 1
DROP VIEW public.pg_proc

-- A transaction reads its own changes of views, and savepoints scope them.
CREATE VIEW base AS SELECT id FROM staff
CREATE VIEW total AS SELECT sum(id) FROM base
BEGIN
CREATE OR REPLACE VIEW base AS SELECT id, name FROM staff WHERE id > 1
TABLE total
SAVEPOINT replaced
DROP VIEW base CASCADE
CREATE VIEW added AS SELECT id, name FROM staff
SELECT to_json(a), 'added'::regclass::text FROM (SELECT 1) a
SELECT to_json(a) FROM added a ORDER BY id
SELECT table_name FROM information_schema.views WHERE table_name IN ('base', 'total', 'added')
TABLE total -- 42P01
ROLLBACK TO replaced
CREATE VIEW doubled AS SELECT 2 * sum FROM total
TABLE doubled
COMMIT
TABLE doubled
TABLE added -- 42P01

-- A view keeps its columns when its tables gain or lose others.
CREATE VIEW net_total AS SELECT sum(net) FROM (shipments JOIN invoices USING (order_id)) j
CREATE VIEW report AS SELECT s.cost, r.gross, r.fee FROM shipments s FULL JOIN invoices i USING (order_id) LEFT JOIN refunds r ON r.order_id = s.order_id
CREATE VIEW paid AS SELECT count(*) FROM shipments JOIN payments USING (order_id) JOIN invoices USING (id)
CREATE VIEW by_key AS SELECT id, cost, to_json(s) FROM shipments s WHERE EXISTS (SELECT cost FROM shipments GROUP BY id)
SOURCE ALTER TABLE shipments ADD weight int; ALTER TABLE refunds DROP legacy, ADD reason int; ALTER TABLE payments ADD id int
TABLE net_total
TABLE report
TABLE paid
TABLE by_key

-- A replacement must keep the view's columns, and a view must not have a type's name.
CREATE VIEW costs AS SELECT id, cost FROM shipments
CREATE OR REPLACE VIEW costs AS SELECT id, cost::text FROM shipments -- 42P16
CREATE OR REPLACE VIEW costs AS SELECT cost, id FROM shipments -- 42P16
CREATE OR REPLACE VIEW costs AS SELECT id FROM shipments -- 42P16
CREATE VIEW tier AS SELECT 1 -- 42710

-- A view means what its query does, although its deparsed text would not.
CREATE VIEW documents AS SELECT to_jsonb(x) FROM (SELECT s.id, i.id FROM shipments s, invoices i) x
TABLE documents
CREATE VIEW compared (n) AS SELECT id FROM staff WHERE (department, id) < ('fleet', 2)
SELECT n FROM compared ORDER BY 1
SET search_path = crm
CREATE VIEW public.pairs AS SELECT count(*) FROM public.staff a JOIN public.staff b USING (department)
RESET search_path
TABLE pairs

-- An alias named public is no dependency.
CREATE VIEW independent AS SELECT 1
CREATE VIEW aliased AS SELECT public.independent FROM (SELECT 1 AS independent) public, staff
DROP VIEW independent

-- An unqualified name does not drop a view that the path hides.
CREATE VIEW hidden AS SELECT 1
SET search_path = crm
DROP VIEW hidden -- 42P01
RESET search_path
CREATE TEMP TABLE hidden (a int)
DROP VIEW hidden -- 42809
TABLE public.hidden

-- CREATE TABLE AS keeps collations and domains.
CREATE TEMP TABLE t AS TABLE staff
SELECT name FROM t ORDER BY name
INSERT INTO t VALUES (-1) -- 23514

-- SELECT INTO creates a temporary table.
SELECT id AS into, name INTO TEMP "#top" FROM customers ORDER BY id LIMIT 2
SELECT * FROM "#top" ORDER BY 1
WITH one AS (SELECT 1 AS n) SELECT n INTO LOCAL TEMPORARY TABLE pg_temp.united FROM one UNION ALL SELECT 2
SELECT * FROM united ORDER BY n
SELECT 'into' AS word INTO TEMP constant
TABLE constant
SELECT 1 AS n INTO TEMP constant -- 42P07
SELECT missing INTO TEMP failed FROM customers -- 42703

-- Serial columns continue, also after a failure and a rollback.
CREATE TEMP TABLE t (id serial PRIMARY KEY, big bigserial, n int CHECK (n > 0))
INSERT INTO t (n) VALUES (1), (2)
INSERT INTO t (n) VALUES (0) -- 23514
BEGIN; INSERT INTO t (n) VALUES (3); ROLLBACK
INSERT INTO t (n) SELECT id FROM customers WHERE id = 1
ALTER TABLE t RENAME TO renamed
INSERT INTO renamed (n) VALUES (4)
SELECT * FROM renamed ORDER BY id
TRUNCATE renamed RESTART IDENTITY
INSERT INTO renamed (n) VALUES (5)
TABLE renamed

-- A dropped index no longer constrains its table.
CREATE TEMP TABLE t (a int, b int PRIMARY KEY)
CREATE UNIQUE INDEX "T a" ON t (a)
INSERT INTO t VALUES (1, 1)
BEGIN; DROP INDEX "T a"; ROLLBACK
INSERT INTO t VALUES (1, 2) -- 23505
DROP INDEX IF EXISTS missing, pg_temp."T a"
INSERT INTO t VALUES (1, 2)
DROP INDEX t_pkey -- 2BP01
SELECT * FROM t ORDER BY b

-- Identity columns continue, and generated columns survive other writes.
CREATE TEMP TABLE t (id int GENERATED ALWAYS AS IDENTITY (START 5) PRIMARY KEY, net int, gross int GENERATED ALWAYS AS (net * 2) STORED, s serial)
INSERT INTO t (net, s) VALUES (1, 0), (2, 0)
INSERT INTO t (net, s) SELECT cost, 0 FROM shipments
DELETE FROM t WHERE net = 1
ALTER TABLE t ALTER id RESTART WITH 20
INSERT INTO t (net, s) VALUES (3, 0)
SELECT * FROM t ORDER BY id
TRUNCATE t RESTART IDENTITY
INSERT INTO t (net, s) VALUES (3, 0)
TABLE t

-- A definition does not change with later settings or time.
CREATE TEMP TABLE t (d date CHECK (d < '02/03/2026'), cutoff timestamptz DEFAULT '2026-01-01', created timestamptz DEFAULT 'now', author text DEFAULT current_user, level tier)
INSERT INTO t VALUES ('2026-02-01')
SET TimeZone = 'Asia/Tokyo'
SET DateStyle = 'ISO, DMY'
SET search_path = crm
INSERT INTO t VALUES ('2026-02-20') -- 23514
INSERT INTO t VALUES ('2026-02-02')
SELECT count(DISTINCT cutoff), count(DISTINCT created), max(author) FROM t

-- Deferred constraints are checked, and NOT VALID ones spare the existing rows.
CREATE TEMP TABLE t (id int PRIMARY KEY DEFERRABLE INITIALLY DEFERRED)
INSERT INTO t VALUES (4), (4) -- 23505
INSERT INTO t VALUES (-1), (1)
ALTER TABLE t ADD CHECK (id > 0) NOT VALID
DELETE FROM t WHERE id < 0
TABLE t

-- PostgreSQL resolves the name and the key of a temporary table.
CREATE TEMP TABLE staff (id int PRIMARY KEY, note text)
INSERT INTO staff VALUES (7, 'x')
SELECT to_regclass('pg_temp.staff') IS NOT NULL
SELECT attname FROM pg_attribute WHERE attrelid = 'staff'::regclass AND attnum > 0 ORDER BY attnum
SELECT * FROM (WITH staff AS (SELECT 2) SELECT * FROM pg_temp.staff) nested
WITH staff AS (SELECT 2) TABLE staff
SELECT s.id, note, count(*) FROM staff s JOIN shipments USING (id) GROUP BY s.id
SELECT to_json(s), s FROM staff s JOIN shipments USING (id)
CREATE TEMP TABLE cost AS (WITH recent AS (TABLE shipments) SELECT id FROM recent JOIN staff USING (id))
CREATE VIEW distinct_costs AS SELECT DISTINCT cost FROM shipments
SET search_path = public, pg_temp
SELECT count(*) FROM staff

-- The target column decides the type of an inserted literal.
CREATE TEMP TABLE t (id int PRIMARY KEY, due date, code varchar(3), body xml)
INSERT INTO t SELECT id, NULL FROM staff
INSERT INTO t AS old SELECT id + 1, '2026-01-01' FROM staff ON CONFLICT (id) DO UPDATE SET code = old.id
INSERT INTO t (code, id) VALUES ('007', 10), ((SELECT max(id) FROM t), 11)
INSERT INTO t (id, code) SELECT 20, name FROM staff WHERE id = 1 -- 22001
INSERT INTO t (id, body) VALUES (12, '<?xml version="1.0" encoding="UTF-8"?><a/>')
SELECT id, due, code, body::text FROM t ORDER BY id

-- Tables are copied empty, truncated together and renamed.
CREATE TEMP TABLE t AS TABLE staff WITH NO DATA
CREATE TEMP TABLE u (LIKE staff, PRIMARY KEY (id))
INSERT INTO u TABLE staff
ALTER TABLE u RENAME TO renamed
CREATE TEMP TABLE u (LIKE renamed INCLUDING ALL)
INSERT INTO u VALUES (1), (1) -- 23505
SELECT count(*) FROM renamed
TRUNCATE t, renamed
SELECT count(*) FROM renamed

-- The rows of a query are stored exactly under lossy output settings.
SET extra_float_digits = -3
CREATE TEMP TABLE t AS SELECT id, id / 3::float8 AS third FROM staff
SET extra_float_digits = 1
SELECT * FROM t ORDER BY id

-- Queries and writes have the session's parameters.
SET application_name = 'monthly report'
SET client_min_messages = warning
SELECT current_setting('application_name'), current_setting('Client_Min_Messages', true), count(*) FROM staff
CREATE TEMP TABLE t AS SELECT 'old' AS note
SET statement_timeout = '1min'
SELECT name, setting FROM pg_settings WHERE name IN ('application_name', 'statement_timeout', 'block_size') ORDER BY 1
SET statement_timeout = 300
UPDATE t SET note = 'new' || pg_sleep(3)::text -- 57014
RESET statement_timeout
TABLE t

-- A string continues on the next line with its escapes.
SELECT E'it'⏎'\'s', 'a' -- comment⏎ 'b'
SET search_path = E'\xc3\xa9'
SHOW search_path

-- ROLLBACK TO closes the cursors that were declared after the savepoint.
BEGIN
DECLARE kept CURSOR FOR SELECT id FROM staff ORDER BY 1
SAVEPOINT attempt
DECLARE batch CURSOR FOR SELECT id FROM staff ORDER BY 1
ROLLBACK TO attempt
DECLARE batch CURSOR FOR SELECT id FROM staff ORDER BY 1 DESC
FETCH batch
FETCH kept

-- CREATE TABLE AS and cursors follow a source's new column.
SOURCE ALTER TABLE invoices ADD currency text
CREATE TEMP TABLE t AS TABLE invoices
TABLE t
SOURCE ALTER TABLE invoices ADD due date
BEGIN
DECLARE batch CURSOR FOR TABLE invoices
FETCH batch

-- FETCH prints its rows under the current settings.
BEGIN
DECLARE batch CURSOR FOR SELECT id, nullif(ordered_at, '2024-03-01 03:00+00'), id * interval '1 day', 'abc'::bytea FROM orders WHERE id < 5 ORDER BY 1
FETCH batch
SET TimeZone = 'Asia/Tokyo'
SET IntervalStyle = iso_8601
SET bytea_output = escape
FETCH 2 batch

-- 'now' inside a range or an array is the query's now().
SET TimeZone = 'Asia/Tokyo'
SELECT tstzrange '[now,now]' @> now(), ('{now}'::timestamp[])[1] = localtimestamp, count(*) FROM staff
SELECT tstzrange '[now,now]' @> now(), ('{now}'::time[])[1] = localtime

-- An XML constant keeps its declaration.
SELECT '<?xml version="1.0" encoding="UTF-8"?><a/>'::xml::text, '<?xml version="1.0" encoding="UTF-8"?><a/>'::xml, count(*) FROM staff

-- A syntax error prevents the whole message, including an earlier COMMIT.
CREATE VIEW spared AS SELECT 1
DROP VIEW spared; COMMIT; SELECT 1 + -- 42601
TABLE spared
BEGIN; DROP VIEW spared; COMMIT; SET TimeZone = 'UTC'
TABLE spared -- 42P01

-- A temporary table does not affect the names in an uncommitted view.
BEGIN
CREATE VIEW dated AS SELECT date '2026-01-01' AS day
CREATE TEMP TABLE date AS SELECT 1 AS a
SELECT * FROM dated, date

-- A temporary table can be sampled.
CREATE TEMP TABLE t AS TABLE staff
SELECT (SELECT count(*) FROM t TABLESAMPLE BERNOULLI (0)), count(*) FROM t TABLESAMPLE SYSTEM (100)

-- Parameters that cannot change an answer are accepted.
SET hash_mem_multiplier = 3; SET geqo = off; SET min_parallel_table_scan_size = 0; SET standard_conforming_strings = true

-- The name of a savepoint is truncated to 63 bytes.
BEGIN
SAVEPOINT s23456789012345678901234567890123456789012345678901234567890123_first
ROLLBACK TO s23456789012345678901234567890123456789012345678901234567890123_second

-- ALTER TABLE accepts IF EXISTS.
CREATE TEMP TABLE t AS SELECT 1 AS a
ALTER TABLE IF EXISTS t ADD b int
TABLE t

-- An assignment does not truncate the elements of an array.
CREATE TEMP TABLE t (codes varchar(2)[], flags bit(3)[])
INSERT INTO t SELECT array_agg(name) FROM staff -- 22001
INSERT INTO t (flags) SELECT ARRAY[B'1'] -- 22026
INSERT INTO t SELECT array_agg(name ORDER BY id)::varchar(2)[], ARRAY[B'101'] FROM staff
TABLE t

-- A write does not check the stored rows again.
SET TimeZone = 'Asia/Tokyo'
CREATE TEMP TABLE t (placed timestamptz PRIMARY KEY CHECK (placed::date = '2026-01-02'))
INSERT INTO t VALUES ('2026-01-02 01:00')
INSERT INTO t VALUES ('2026-01-02 02:00')
ALTER TABLE t ADD note text
UPDATE t SET note = current_schema
SELECT DISTINCT note FROM t

-- The rows of temporary tables and uncommitted views keep their field names.
BEGIN
CREATE TEMP TABLE t AS SELECT id, name::varchar(9) AS "a (b" FROM staff
CREATE VIEW people AS SELECT id, name FROM staff
CREATE VIEW nested AS SELECT p FROM people p
SELECT to_json(ROW(1, 'a')::people), to_json(ROW(1, 'a')::t)
SELECT to_json(p) FROM people p (x, y) ORDER BY x
SELECT (p).name FROM nested ORDER BY 1
SELECT to_json(CASE WHEN id = 1 THEN t END), (lag(t) OVER (ORDER BY id))."a (b" FROM t ORDER BY id

-- Output settings do not matter for values that they do not affect.
BEGIN
DECLARE batch CURSOR FOR SELECT ROW(id, name) FROM customers ORDER BY id
SET TimeZone = 'Asia/Tokyo'
FETCH batch
SET extra_float_digits = -3
CREATE TEMP TABLE t AS SELECT id::text, id / 3::float8 AS third FROM customers WHERE id = 1
SET extra_float_digits = 1
TABLE t

-- An assignment to a domain over an array checks the length of its elements.
CREATE TEMP TABLE t (codes short_codes, nested nested_codes, bits bit_pairs, plain varchar(3)[], padded char(3)[])
INSERT INTO t VALUES ('{alpha}') -- 22001
INSERT INTO t (plain) VALUES ((SELECT array_agg(name) FROM staff)), ('{a}') -- 22001
INSERT INTO t VALUES ((SELECT array_agg(name) FROM staff)), ('{a}') -- 22001
INSERT INTO t (padded, bits) VALUES ((SELECT ARRAY[max(name)] FROM staff), '{10}'), ('{a}', '{01}')
INSERT INTO t SELECT ARRAY[name] FROM staff -- 22001
INSERT INTO t SELECT '{alpha}' -- 22001
INSERT INTO t VALUES ((SELECT ARRAY['alpha'])), ('{a}') -- 22001
INSERT INTO t VALUES ('{a}'::short_codes), ((SELECT ARRAY['alpha'])) -- 22001
INSERT INTO t (nested) SELECT ARRAY[name::varchar] FROM staff -- 22001
INSERT INTO t (bits) SELECT ARRAY[B'101'] -- 22026
INSERT INTO t SELECT ARRAY[name], ARRAY[name], ARRAY[B'10'] FROM staff WHERE id = 3
INSERT INTO t SELECT ARRAY[name]::short_codes FROM staff WHERE id = 1
INSERT INTO t VALUES ((SELECT ARRAY['ab    '])), (NULL)
TABLE t

-- A write stores the session's schema.
CREATE TEMP TABLE t (a text)
INSERT INTO t VALUES (current_schema), (current_schemas(false))
SET search_path = missing, information_schema, public
INSERT INTO t VALUES (current_schema), (current_schema()), (current_setting('search_path'))
TABLE t

-- A write stores the session's settings.
SET statement_timeout = '77s'
SET work_mem = '5MB'
SET TimeZone = 'Asia/Tokyo'
SET extra_float_digits = 2
SET DateStyle = 'ISO, DMY'
CREATE TEMP TABLE t (a text, b text DEFAULT current_setting('TimeZone'))
INSERT INTO t VALUES (current_setting('extra_float_digits'), DEFAULT), (current_setting('DateStyle'), current_setting('IntervalStyle'))
INSERT INTO t VALUES (current_setting('statement_timeout')), (pg_catalog.current_setting('work_' || 'mem'))
UPDATE t SET b = b || current_setting('bytea_output', true)
TABLE t

-- Values with xml keep what their output omits.
SELECT * FROM letters ORDER BY id
SELECT id, (letter).body::text, (letter).parts[1]::text, (archive[1][3]).body::text, note::text, span, spans[1], (archive[0][3]).span FROM letters WHERE pg_sleep(0) IS NOT NULL ORDER BY id
SELECT id, letter::text, archive::text, span::text, spans::text, concat(note), l FROM letters l WHERE pg_sleep(0) IS NOT NULL ORDER BY id
SELECT id, letter::text, span::text, span::text || 'x' FROM letters JOIN orders USING (id) ORDER BY id
SELECT ('{"<?xml version=''1.0'' encoding=''UTF-8''?><a/>"}'::xml[])[1]::text, ('("<?xml version=''1.0'' encoding=''UTF-8''?><a/>",,,)'::letter).body::text
CREATE VIEW exact_constants AS SELECT id, '<?xml version="1.0" encoding="UTF-8"?><a/>'::xml::text FROM letters WHERE id = 1
TABLE exact_constants

-- A temporary table keeps what the output of xml omits.
CREATE TEMP TABLE copied AS TABLE letters
INSERT INTO copied SELECT id + 10, letter, archive, note, span, spans FROM copied
UPDATE copied SET id = id + 1
SELECT * FROM copied ORDER BY id
SELECT id, (letter).body::text, (letter).parts[1]::text, (archive[1][3]).body::text, note::text, span, spans[1], (archive[0][3]).span FROM copied ORDER BY id
CREATE TEMP TABLE documents AS SELECT (letter).parts[1] AS body FROM letters WHERE id = 1
SELECT body::text FROM documents

-- Dates are stored beside their text in a lossy style.
CREATE TEMP TABLE dated (day date, moment timestamptz, days date[], label text)
SET DateStyle = 'SQL, YMD'; INSERT INTO dated SELECT joined_on, joined_on, ARRAY[joined_on], joined_on::text FROM customers WHERE id < 3; INSERT INTO dated SELECT max(day) + count(*)::int, NULL, NULL, max(day)::text FROM dated; SET DateStyle = 'ISO, MDY'
SELECT * FROM dated ORDER BY day

-- A cursor returns records as text, also with fields that have no binary format.
BEGIN
DECLARE plain CURSOR FOR SELECT (id, name, tier, joined_on), CASE WHEN id > 1 THEN ARRAY[(id, 'a b')] END FROM customers ORDER BY id
FETCH 2 FROM plain
MOVE plain
FETCH ALL FROM plain
DECLARE books CURSOR FOR SELECT (id, '978-0-306-40615-7'::isbn13) FROM staff ORDER BY id
FETCH ALL FROM books
COMMIT

-- A read-only transaction changes no view.
CREATE VIEW guarded AS SELECT 1 AS value
BEGIN READ ONLY
RESET ALL
COMMIT AND CHAIN
DROP VIEW guarded -- 25006
ROLLBACK
BEGIN; SET TRANSACTION READ ONLY
CREATE VIEW refused AS SELECT 1 -- 25006
ROLLBACK
SET transaction_read_only = on
CREATE OR REPLACE VIEW guarded AS SELECT 2 AS value
SET default_transaction_read_only = on
CREATE OR REPLACE VIEW guarded AS SELECT 3 AS value -- 25006
BEGIN READ WRITE; CREATE OR REPLACE VIEW guarded AS SELECT 4 AS value; COMMIT
RESET default_transaction_read_only
CREATE OR REPLACE VIEW guarded AS SELECT 5 AS value
SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY
DROP VIEW guarded -- 25006
TABLE guarded
DISCARD ALL
DROP VIEW guarded

-- A cursor moves forward to a relative or absolute position.
BEGIN
DECLARE ids NO SCROLL CURSOR FOR SELECT id FROM customers ORDER BY id
FETCH FIRST FROM ids
FETCH RELATIVE 2 ids
MOVE ABSOLUTE 5 IN ids
FETCH 2 ids
FETCH ABSOLUTE 8 ids
MOVE RELATIVE 3 ids
FETCH ids
FETCH ABSOLUTE 100 ids
FETCH ABSOLUTE 2 ids -- 55000
ROLLBACK

-- Inserted values see the user's name and privileges.
CREATE TEMP TABLE rights (name text, is_granted boolean)
INSERT INTO rights VALUES (getpgusername(), has_table_privilege('orders', 'select'))
TABLE rights

-- The whole row of a temporary table has its field names.
CREATE TEMP TABLE pairs AS SELECT 1 AS id, 'a' AS label
SELECT to_json(pairs), row_to_json(pairs.*), (pairs).label, pairs FROM pairs
SELECT json_agg(p) FROM pairs p JOIN customers USING (id)

-- Byte escapes in SET, and a temporary table's enum under another path.
SET search_path = E'\xc3\xa9', public
SHOW search_path
CREATE TEMP TABLE tiers AS SELECT tier FROM customers WHERE id = 3
SET search_path = pg_catalog
INSERT INTO tiers VALUES ('silver')
SELECT * FROM tiers ORDER BY 1

-- A column's new type and values must pass its CHECK constraints.
CREATE TEMP TABLE checked (v int CHECK (v < 100), w int)
INSERT INTO checked VALUES (5, 5)
ALTER TABLE checked ADD CHECK (w > 100) NOT VALID
ALTER TABLE checked ALTER v TYPE bigint USING v * 100 -- 23514
ALTER TABLE checked ALTER v TYPE bigint USING v * 10, ALTER w TYPE bigint USING w * 2
TABLE checked

-- The fields of an interval decide the offset of a time zone.
SET TIME ZONE INTERVAL '2' HOUR
SELECT current_setting('TimeZone'), timestamptz '2026-01-01 00:00+00'::text
SET TIME ZONE INTERVAL '-3:30' HOUR
SHOW TIME ZONE
SET TIME ZONE INTERVAL '90' HOUR TO MINUTE
SHOW TIME ZONE
SET TIME ZONE INTERVAL '45' MINUTE
SHOW TIME ZONE
SET TIME ZONE INTERVAL (0) '3:59:59.9'
SHOW TIME ZONE
SET TIME ZONE INTERVAL 'x' HOUR -- 22007
SET TIME ZONE INTERVAL '2' DAY -- 42601

-- A volatile field of a temporary table's row type is evaluated for each row.
CREATE TEMP TABLE tokens (token uuid, kind text)
INSERT INTO tokens SELECT (ROW(gen_random_uuid(), 'order')::tokens).* FROM staff
SELECT count(DISTINCT token) FROM tokens
SELECT count(DISTINCT to_jsonb(ROW(gen_random_uuid(), 'order')::tokens)) FROM staff
SELECT count(DISTINCT (COALESCE(ROW(gen_random_uuid(), 'order')::tokens)).token) FROM staff
SELECT count(DISTINCT r) FROM (SELECT ROW(gen_random_uuid(), 'order')::tokens AS r FROM staff GROUP BY name) s
SELECT count(DISTINCT r) FROM staff, LATERAL (VALUES (ROW(gen_random_uuid(), 'order')::tokens, id)) v (r)
SELECT count(DISTINCT (SELECT ROW(gen_random_uuid(), 'order')::tokens)) FROM staff
SELECT count(*) BETWEEN 1 AND 998 FROM generate_series(1, 999) WHERE ROW(gen_random_uuid(), 'order')::tokens::text < '(8'
SELECT count(name) BETWEEN 1 AND 998 FROM generate_series(1, 999) LEFT JOIN staff ON id = 1 AND ROW(gen_random_uuid(), 'order')::tokens::text < '(8'
SELECT count(*) OVER (ORDER BY id ROWS length(ROW(gen_random_uuid(), 'order')::tokens::text) PRECEDING) FROM staff ORDER BY id
SELECT (ROW(NULL, generate_series(1, 3)::text)::tokens).kind

-- A temporary table accepts storage parameters.
CREATE TEMP TABLE filled (id int PRIMARY KEY, label text) WITH (fillfactor=100)
INSERT INTO filled VALUES (1, 'a')
CREATE TEMP TABLE copied USING heap WITH (fillfactor = 70, oids = false, toast.autovacuum_enabled, log_autovacuum_min_duration=-1) ON COMMIT PRESERVE ROWS AS TABLE filled
CREATE TEMP TABLE plain (id int) WITHOUT OIDS
SELECT id, label FROM copied JOIN customers USING (id)
CREATE TEMP TABLE invalid (id int) WITH (fillfactor = 1) -- 22023
CREATE TEMP TABLE invalid WITH (missing = 1) AS SELECT 1 -- 22023
