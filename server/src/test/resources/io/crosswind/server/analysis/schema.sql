CREATE TYPE mood AS ENUM ('sad', 'ok');
CREATE DOMAIN label AS varchar(5);
CREATE COLLATION caseless (PROVIDER = icu, LOCALE = 'und-u-ks-level2', DETERMINISTIC = false);
CREATE TABLE a (id int PRIMARY KEY, k int, t text, n numeric, v varchar(5), arr int[], j json, js json[], m mood);
INSERT INTO a SELECT i, nullif(i % 4, 3), (ARRAY['x', 'Y', 'y', NULL, '7'])[1 + i % 5],
  (ARRAY[1, 1.0, 1.00, 2.5, NULL])[1 + i % 5], 'v' || i % 3, CASE WHEN i % 4 > 0 THEN ARRAY[i, 3, 1] END,
  json_build_object('i', i), CASE WHEN i > 2 THEN ARRAY['1'::json] END, (ARRAY['sad', 'ok'])[i % 3]::mood
FROM generate_series(1, 9) i;
CREATE TABLE b (id bigint NOT NULL, k smallint, c text COLLATE "C", ci text COLLATE caseless, l label, p char(3), r real);
INSERT INTO b SELECT i / 2 + 3, nullif(i % 5, 4), (ARRAY['x', 'Y', '7'])[i % 4], (ARRAY['x', 'X', 'y'])[i % 4],
  'l' || i % 2, (ARRAY['x', 'y '])[i % 3], i * 0.5
FROM generate_series(1, 16) i;
CREATE TABLE empty (id int NOT NULL, k int);
CREATE TABLE parts (id int, g int NOT NULL, k int);
CREATE TABLE parts_0 () INHERITS (parts);
CREATE TABLE parts_1 () INHERITS (parts);
INSERT INTO parts_0 SELECT i, 1 + i % 2, i % 3 FROM generate_series(1, 6) i;
INSERT INTO parts_1 SELECT i, 3, nullif(i % 3, 0) FROM generate_series(5, 9) i;
CREATE TABLE "Odd ""name"" {x}" ("<>" int, "a b" text, ":location" int);
INSERT INTO "Odd ""name"" {x}" VALUES (1, E'it''s \\ }', 2);
CREATE TABLE far AS SELECT i AS id, nullif(i % 4, 0) AS k FROM generate_series(2, 10) i;
