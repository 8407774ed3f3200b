-- Operations whose operands have different implicit collations.

-- at a b
CREATE TABLE collation_words (id int, word text, code text COLLATE "C", label text COLLATE "POSIX");

-- at a
INSERT INTO collation_words VALUES (1, 'a', 'B', 'c'), (2, 'D', NULL, 'e');

-- at b
INSERT INTO collation_words VALUES (3, 'f', 'g', 'H');

-- The COLLATE clause of a subquery's column is implicit outside it.
SELECT length(a || b), concat(a, b), coalesce(a, b), ARRAY[a, b], CASE WHEN id = 1 THEN a ELSE b END
FROM (SELECT id, word COLLATE "C" AS a, word COLLATE "POSIX" AS b FROM collation_words) s;
SELECT a || b || a, string_agg(a, b) OVER (ORDER BY id) FROM (SELECT id, 'x' COLLATE "C" AS a, word COLLATE "POSIX" AS b FROM collation_words) s;
SELECT id, string_agg(a, b), (a || b) COLLATE "C" < 'b' FROM (SELECT id, word COLLATE "C" AS a, word COLLATE "POSIX" AS b FROM collation_words) s GROUP BY 1, 3;
SELECT code || label, unnest(ARRAY[code]) || label FROM collation_words JOIN other USING (id);
SELECT max(code) || max(label), length(min(word COLLATE "C") || 'x') FROM collation_words;

-- A comparison without a collation fails.
-- collation conflict
SELECT id FROM (SELECT id, word COLLATE "C" AS a, label FROM collation_words) s WHERE a < label;
SELECT id FROM (SELECT id, word COLLATE "C" AS a, label FROM collation_words) s WHERE a || label < 'b';
SELECT id FROM collation_words WHERE code || label = 'Bc';
