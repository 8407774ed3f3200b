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
