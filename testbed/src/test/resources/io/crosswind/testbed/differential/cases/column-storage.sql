-- Functions that describe how a value is stored.

-- at a b
CREATE TABLE storage_notes (id int, note text, amount numeric);

-- at a
INSERT INTO storage_notes VALUES (1, 'short', 1.5), (2, repeat('x', 100000), NULL);

-- at b
INSERT INTO storage_notes VALUES (3, repeat('ab', 3000), 1e30), (4, NULL, 0);

-- They see the source's value.
SELECT id, pg_column_size(id), pg_column_size(note), pg_column_compression(note), pg_column_size(amount) FROM storage_notes;
SELECT sum(pg_column_size(note)) FROM storage_notes n JOIN other USING (id);
SELECT pg_column_size(o.*) FROM other o;
SELECT id FROM (SELECT id, note FROM storage_notes OFFSET 0) n WHERE pg_column_size(note) > 1000;
SELECT pg_column_size(note || 'x'), pg_column_size('abc'::text), pg_column_size(id + 1) FROM storage_notes;
SELECT pg_column_size(array_agg(id)) FROM storage_notes;

-- So they do below an outer join.
SELECT o.id, pg_column_size(note) FROM other o LEFT JOIN storage_notes n ON n.id = o.id + 2;

-- So they do in windows, beside ordered aggregates and under COLLATE.
SELECT id, sum(pg_column_size(note)) OVER (), lag(pg_column_size(note COLLATE "C")) OVER (ORDER BY id) FROM storage_notes;
SELECT sum(pg_column_size(note)), array_agg(pg_column_size(note) ORDER BY id), percentile_disc(0.5) WITHIN GROUP (ORDER BY pg_column_size(note)) FROM storage_notes;
