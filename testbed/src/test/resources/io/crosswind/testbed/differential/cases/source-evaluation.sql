-- What a source evaluates must mean what it means in the private PostgreSQL, in the session.

-- at a
CREATE TABLE evaluation_contracts AS
  SELECT i AS id, make_interval(months => -i, days => 7 * i) AS remaining, int4send(i) AS digest, timestamptz '2024-03-10 06:00Z' AS signed,
    'infinity'::timestamp AS expires, 'null'::jsonb AS terms, date '2026-03-04' AS due, 0.987654321::float8 AS load_factor
  FROM generate_series(1, 4) i;
CREATE VIEW evaluation_labels AS SELECT id, due, load_factor, signed, 'due ' || due AS label, load_factor::text AS load_text FROM evaluation_contracts;

-- The fields of an interval, infinite differences and casts of JSON null changed between versions.
SELECT id, extract(quarter FROM remaining), date_part('quarter', remaining) FROM evaluation_contracts;
SELECT id, extract(week FROM remaining) FROM evaluation_contracts;
SELECT terms::int FROM evaluation_contracts;
SELECT (expires - due::timestamp)::text FROM evaluation_contracts;

-- Later versions added overloads and casts.
SELECT current_setting('server_version_num')::int >= 180000 AS is_version_18 \gset
\if :is_version_18
SELECT signed AT LOCAL FROM evaluation_contracts;
SELECT max(digest) FROM evaluation_contracts;
SELECT min(ROW(id, due))::text FROM evaluation_contracts;
SELECT reverse(digest) FROM evaluation_contracts;
SELECT digest::int FROM evaluation_contracts;
SELECT id::bytea FROM evaluation_contracts;
SELECT generate_series(signed, signed, '1 day', 'UTC') FROM evaluation_contracts;
\endif

-- A view prints dates and floats in the session's style, and its other columns keep their values.
SET DateStyle = 'SQL, DMY'; SET TimeZone = 'Asia/Kolkata';
SELECT label, due, signed FROM evaluation_labels;
SELECT count(*) FROM evaluation_labels JOIN other USING (id) WHERE label = 'due 04/03/2026';
SET extra_float_digits = -12;
SELECT load_text, load_factor * 1e9 - 987654321 FROM evaluation_labels ORDER BY id LIMIT 1;
SELECT label FROM evaluation_labels WHERE id < 0;

-- at latin1
CREATE TABLE evaluation_names AS SELECT 'Müller' AS name, 'Ü'::varchar AS initial;

-- The bytes of a text do not depend on its source's encoding.
SELECT count(*) FROM evaluation_names WHERE sha256(name::bytea) = sha256('\x4dc3bc6c6c6572');
SELECT count(*) FROM evaluation_names WHERE initial::"char"::int = -61;

-- at a
CREATE TABLE many_keys AS SELECT id FROM generate_series(1, 30000) id;

-- A source computes an uncorrelated aggregate below IN once, not for each row.
SET statement_timeout = '60s';
SELECT id FROM many_keys WHERE id IN (SELECT count(*)::int / 1000 FROM many_keys a, generate_series(1, 10));
SELECT id FROM many_keys WHERE id IN (SELECT max(id) FROM many_keys, generate_series(1, 10) GROUP BY id % 3);
SELECT id FROM many_keys WHERE id IN (SELECT id % 3 FROM many_keys, generate_series(1, 10) GROUP BY ROLLUP (1));

-- at a
CREATE TABLE repeated_keys AS SELECT id, id % 90000 AS unindexed_key, id % 3 AS indexed_key FROM generate_series(1, 100000) id;
CREATE INDEX ON repeated_keys (id);
CREATE INDEX ON repeated_keys (indexed_key);
ANALYZE repeated_keys;

-- So it does if the condition is on a group key, unless an index finds that key's few rows.
SET statement_timeout = '60s';
SELECT count(*) FROM repeated_keys WHERE id IN (SELECT unindexed_key FROM repeated_keys GROUP BY 1 HAVING count(*) > 1);
SELECT count(*) FROM repeated_keys WHERE id % 5 IN (SELECT indexed_key FROM repeated_keys GROUP BY 1 HAVING sum(id) > 1);
SELECT count(*) FROM repeated_keys WHERE unindexed_key IN (SELECT id / 2 FROM repeated_keys GROUP BY id HAVING count(*) = 1);
SELECT count(*) FROM repeated_keys WHERE unindexed_key IN (SELECT id FROM repeated_keys GROUP BY id HAVING count(*) = 1);
