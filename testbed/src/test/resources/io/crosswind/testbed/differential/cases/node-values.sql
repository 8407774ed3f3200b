-- Values that a node's stages move or compute.

-- at a b
CREATE TABLE node_values (id int, document xml, label name COLLATE "default", period tstzrange, lsn pg_lsn,
  relation regclass, instant timestamp, measurement float8, parcel_count int);

-- at a
INSERT INTO node_values VALUES
  (1, '<?xml version="1.0" encoding="UTF-8"?><waybill/>', 'a', '[2026-03-01+00,2026-03-02+00)', '0/1', 'pg_class', '2026-01-01', 1, 2),
  (2, '<waybill/>', 'B', NULL, '1/0', 'pg_type', '294276-12-31 23:59:59.999999', 2, 4);

-- at b
INSERT INTO node_values VALUES
  (3, '<?xml version="1.1" standalone="yes" ?><a/>', 'c', NULL, NULL, NULL, NULL, 1e200, 5),
  (4, NULL, 'D', NULL, '0/FF', 'pg_proc', NULL, NULL, 0);

-- at c
CREATE TABLE node_keys (id int, word text);
INSERT INTO node_keys VALUES (1, 'b'), (2, 'b'), (3, 'C'), (5, NULL);

-- The text of an xml value keeps its declaration, and its output does not.
SELECT id, document, document::text, xmlserialize(CONTENT document AS text), ARRAY[document] FROM node_values;
SELECT id, document, document::text || word FROM node_values FULL JOIN node_keys USING (id);
SELECT id FROM node_values WHERE document::text LIKE '%UTF-8%';

-- A column keeps a default collation that is not its type's.
SELECT max(label), min(label) FROM node_values;
SELECT v.id, k.id FROM node_values v JOIN node_keys k ON label < word;
SELECT array_agg(id ORDER BY label) FROM node_values;

-- Constants are printed with the session's settings.
SET TimeZone = 'Europe/Berlin';
SELECT id, coalesce(period, '[2026-01-01,)') FROM node_values FULL JOIN node_keys USING (id);
SELECT '{2026-01-01}'::timestamptz[], count(*) FROM node_values;
SET bytea_output = escape;
SELECT 'abc'::bytea, count(*) FROM node_values;
SET IntervalStyle = iso_8601;
SELECT '{1 day}'::interval[], count(*) FROM node_values;
SELECT 'node_keys'::regclass, count(*) FROM node_values;

-- Columns of type pg_lsn and regclass cross nodes.
SELECT id, lsn FROM node_values ORDER BY id;
SELECT count(lsn), max(lsn), count(relation) FROM node_values;
SELECT id, relation FROM node_values ORDER BY id;
SELECT id, relation, word FROM node_values JOIN node_keys USING (id);

-- A window aggregate skips the rows that are in no frame.
-- without retry
SELECT id, sum(20 / parcel_count) OVER (ORDER BY id ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING) FROM node_values;
SELECT id, count(*) FILTER (WHERE 20 / parcel_count > 4) OVER (ORDER BY id DESC ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING) FROM node_values;

-- Up to PostgreSQL 15, a difference of timestamps overflows without an error.
-- without retry
  SELECT current_setting('server_version_num')::int < 160000 AS is_wrapping \gset
\if :is_wrapping
SELECT max(instant) - timestamp '4714-11-24 BC' FROM node_values;
\endif

-- Extreme values round and overflow as in PostgreSQL.
SELECT extract(epoch FROM max(instant)) FROM node_values;
SELECT avg(measurement) FROM node_values;
SELECT avg(measurement + k.id) FROM node_values v FULL JOIN node_keys k USING (id);

-- The average of negative zeros is positive, unlike their sum.
SELECT avg(-(0 * id)::float8), sum(-(0 * id)::float8), avg(-(0 * id)::real) FROM orders;
SELECT branch, avg(-(0 * id)::float8) FROM orders JOIN items USING (id) GROUP BY 1;
SELECT DISTINCT avg(-(0 * id)::float8) OVER (), avg(-(0 * id)::float8) OVER (ORDER BY id) FROM orders;

-- The smallest time of an interval has an output that is no valid input.
SELECT id, interval '-9223372036854775808 microseconds' + id * interval '1 second' FROM node_keys;
SELECT id, ('{"1 day -9223372036854775808 microseconds"}'::interval[])[id] FROM node_keys;
