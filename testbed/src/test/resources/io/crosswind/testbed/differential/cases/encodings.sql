-- Values whose text depends on the encoding of their source.

-- at win1252
CREATE TABLE encoding_words AS SELECT 1 AS id, array_to_tsvector(ARRAY['ÿ', '€']) AS words;

-- at ascii
CREATE TABLE encoding_codes AS SELECT 1 AS id, ARRAY['é']::char(3)[] AS codes;

-- The lexemes of a tsvector are in the order of UTF-8.
SELECT words FROM encoding_words;
SELECT words::text FROM encoding_words;
SELECT ARRAY[words] FROM encoding_words JOIN other USING (id);

-- The elements of a char(n) array are padded to n characters.
SELECT codes FROM encoding_codes;
SELECT codes::text FROM encoding_codes;
SELECT unnest(codes) FROM encoding_codes;
SELECT codes[1] FROM encoding_codes;

-- at win1252
CREATE DOMAIN encoding_lexemes AS tsvector;
CREATE TYPE encoding_document AS (id int, words tsvector);
CREATE TABLE encoding_documents AS SELECT words::encoding_lexemes AS lexemes, ROW(id, words)::encoding_document AS document FROM encoding_words;

-- The same holds inside a domain and a composite type.
SELECT lexemes, document FROM encoding_documents;
SELECT lexemes::text, document::text FROM encoding_documents;
SELECT (document).words::text, ROW(lexemes)::text FROM encoding_documents;

-- at latin1
CREATE DOMAIN encoding_payload AS jsonb;
CREATE TABLE encoding_objects AS
SELECT id, body, ARRAY[body] AS bodies, body::encoding_payload AS payload, plain::json AS plain, plain AS source_text
FROM (VALUES (1, '{"é": 1, "zz": 2}'), (2, '{"é": 2, "zz": 1}'), (3, '{"a": {"éé": 1, "abc": 2}}')) AS documents (id, plain), CAST(plain AS jsonb) AS body;

-- at a latin1 win1252
CREATE TABLE encoding_shards (id int, body jsonb);

-- at a
INSERT INTO encoding_shards VALUES (1, '{"é": 1, "zz": 2}');

-- at latin1
INSERT INTO encoding_shards VALUES (2, '{"é": 1, "zz": 2}');

-- at win1252
INSERT INTO encoding_shards VALUES (3, '{"é": 1, "zz": 2}');

-- The keys of a jsonb value are in the order of their lengths in UTF-8.
SELECT body FROM encoding_objects;
SELECT bodies FROM encoding_objects;
SELECT payload FROM encoding_objects;
SELECT body FROM encoding_shards;

-- Casts of jsonb print its keys in that order.
SELECT body::text FROM encoding_objects;
SELECT body::varchar, body::json FROM encoding_objects;
SELECT bodies::text, bodies::text[] FROM encoding_objects;
SELECT payload::text, payload::jsonb::text FROM encoding_objects;
SELECT plain::jsonb::text, source_text::jsonb::text FROM encoding_objects;
SELECT count(DISTINCT body::text), count(DISTINCT body) FROM encoding_shards;
SELECT id FROM encoding_objects WHERE body::text = source_text;

-- Functions, subscripts and records of jsonb use that order.
SELECT body['a'], bodies[1] FROM encoding_objects;
SELECT body ->> 'a', concat(body), md5(body || '{}' #>> '{}'), jsonb_pretty(body) FROM encoding_objects;
SELECT id, key, ordinal FROM encoding_objects, jsonb_object_keys(body) WITH ORDINALITY AS keys (key, ordinal);
SELECT ROW(id, body) FROM encoding_objects;
SELECT o FROM encoding_objects o;
SELECT (SELECT body FROM encoding_objects i WHERE i.id = o.id)::text FROM encoding_objects o;

-- Sorting and grouping of jsonb use that order.
SELECT id FROM encoding_objects ORDER BY body DESC LIMIT 1;
SELECT id, rank() OVER (ORDER BY payload) FROM encoding_objects;
SELECT a.id, b.id FROM encoding_objects a JOIN encoding_objects b ON a.body < b.body;
SELECT array_agg(DISTINCT body) FROM encoding_objects;
SELECT body, count(*) FROM encoding_shards GROUP BY body;

-- at win1252
CREATE EXTENSION IF NOT EXISTS hstore;
CREATE TABLE encoding_searches AS
SELECT id, word::tsquery AS search, hstore(ARRAY[word, 'zz'], ARRAY['1', '2']) AS tags, ('$."' || word || '"')::jsonpath AS path
FROM unnest(ARRAY['é', '€', 'ÿ', 'ü', 'š']) WITH ORDINALITY AS words (word, id);

-- The order of tsquery values and of hstore keys does not depend on the source's encoding.
SELECT id, rank() OVER (ORDER BY search) FROM encoding_searches;
SELECT search, search::text, path, path::text FROM encoding_searches;
SELECT tags FROM encoding_searches;
SELECT tags::text, tags::json, akeys(tags) FROM encoding_searches;

-- A record prints a field of a user-defined type as in UTF-8.
SELECT ROW(id, tags) FROM encoding_searches;
SELECT ROW(id, payload) FROM encoding_objects;
SELECT array_agg(ROW(payload)) FROM encoding_objects WHERE id = 1;

-- Conditional expressions, arrays, aggregates and set operations pass jsonb on.
SELECT coalesce(body, '{}'), CASE WHEN id > 1 THEN body END, nullif(body, '{}'), ARRAY[body] FROM encoding_objects;
SELECT array_agg(body ORDER BY id), jsonb_agg(body ORDER BY id), json_agg(body ORDER BY id) FROM encoding_objects;
SELECT lag(body) OVER (ORDER BY id), to_json(body), format('%s', body), body::text || 'x' FROM encoding_objects;
SELECT ARRAY(SELECT body FROM encoding_objects ORDER BY id), ARRAY(SELECT body FROM encoding_objects ORDER BY id)::text;
SELECT body FROM encoding_shards UNION SELECT body FROM encoding_objects;
SELECT body::text FROM encoding_shards INTERSECT SELECT body::text FROM encoding_objects;
SELECT s.id, o.id FROM encoding_shards s JOIN encoding_objects o USING (body);
SELECT length(min(body::text)), max(body::text COLLATE "C") FROM encoding_shards;

-- at latin1
CREATE TABLE encoding_escapes AS SELECT '{"price": "\u20ac"}'::text AS source_text, '{"price": "\u20ac"}'::json AS plain;

-- An escape may denote a character that the source's encoding lacks.
SELECT source_text::jsonb, plain::jsonb, plain ->> 'price' FROM encoding_escapes;
SELECT count(*) FROM encoding_escapes WHERE plain::jsonb IS NOT NULL;

-- at ascii
CREATE TABLE encoding_bytes AS SELECT '{"é": 1, "zz": 2, "abc": 3}'::jsonb AS body;

-- A source without an encoding stores the bytes of UTF-8.
SELECT body, body::text FROM encoding_bytes;

-- An export and a temporary table have the keys in the order of UTF-8.
COPY (SELECT body FROM encoding_objects) TO STDOUT;
COPY encoding_shards TO STDOUT;
CREATE TEMPORARY TABLE encoding_copy AS SELECT body, body::text AS printed FROM encoding_objects;
TABLE encoding_copy;
