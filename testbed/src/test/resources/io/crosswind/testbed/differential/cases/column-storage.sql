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

-- So they do for the row that a window function selects.
SELECT id, pg_column_size(lag(note) OVER w), pg_column_compression(lead(note, 2) OVER w), pg_column_size(nth_value(amount, 3) OVER w) FROM storage_notes WINDOW w AS (ORDER BY id);
SELECT id, pg_column_size(note), pg_column_size(first_value(note) OVER (PARTITION BY id % 2 ORDER BY id DESC)), pg_column_size(last_value(note) OVER (ORDER BY id ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING)) FROM storage_notes;
SELECT o.id, pg_column_size(previous) FROM other o LEFT JOIN (SELECT id, lag(note) OVER (ORDER BY id) AS previous FROM storage_notes) n USING (id);

-- A table function's result has a short header if that fits, and is not compressed.
SELECT id, pg_column_size(element), pg_column_compression(element) FROM storage_notes, unnest(ARRAY[note, 'abc']) element;
SELECT id, index, pg_column_size(part) FROM storage_notes, string_to_table(note, 'o') WITH ORDINALITY p (part, index);
SELECT id, pg_column_size(n), pg_column_size(a), pg_column_size(p) FROM storage_notes, unnest(ARRAY[amount], ARRAY['::1'::inet, NULL], ARRAY[point(id, 1)]) u (n, a, p);
