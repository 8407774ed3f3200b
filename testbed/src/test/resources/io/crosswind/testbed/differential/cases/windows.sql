-- The rows that window calls see, and their order.

-- at a b
CREATE TABLE window_payments (id int, day date, amount int);

-- at a
INSERT INTO window_payments SELECT i, date '2024-02-01' + i % 16, i * 37 % 101 FROM generate_series(1, 300) i;

-- at b
INSERT INTO window_payments SELECT i, date '2024-02-01' + i % 16, i * 37 % 101 FROM generate_series(301, 600) i;

-- Windows with the same keys see peers in one order.
-- many plans
SELECT count(*) FILTER (WHERE closing - coalesce(opening, 0) <> amount), max(amount_rank) FROM (
  SELECT amount, sum(amount) OVER (ORDER BY day ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS opening,
    rank() OVER (ORDER BY amount) AS amount_rank, sum(amount) OVER (ORDER BY day ROWS UNBOUNDED PRECEDING) AS closing
  FROM window_payments) s;
SELECT count(*) FILTER (WHERE ids[position] <> id OR row_count <> position), max(amount_rank) FROM (
  SELECT id, row_number() OVER w AS position, rank() OVER (ORDER BY amount) AS amount_rank,
    count(*) OVER (w ROWS UNBOUNDED PRECEDING) AS row_count,
    array_agg(id) OVER (w RANGE BETWEEN UNBOUNDED PRECEDING AND '1 day' FOLLOWING) AS ids
  FROM window_payments WINDOW w AS (PARTITION BY id % 7 ORDER BY day)) s;

-- Each of their calls keeps its frame, also under a LIMIT.
-- many plans
SELECT id, sum(amount) OVER w, sum(amount) OVER (w ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING), min(amount) OVER (w GROUPS 3 PRECEDING EXCLUDE CURRENT ROW)
  FROM window_payments WINDOW w AS (ORDER BY id) ORDER BY id LIMIT 5;

-- An interval with mixed signs can make a frame that ends at PRECEDING read later rows.
SELECT day, sum(amount) OVER (ORDER BY day DESC RANGE BETWEEN UNBOUNDED PRECEDING AND '1 month -30 days' PRECEDING)
  FROM window_payments ORDER BY day DESC LIMIT 1;

-- A set-returning window key is expanded once.
SELECT upper(unnest(ARRAY[name, 'z'])), count(*) OVER (PARTITION BY unnest(ARRAY[name, 'z'])) FROM people;
SELECT generate_series(1, k) + 1, generate_series(1, 3), rank() OVER (ORDER BY generate_series(1, k)) FROM people;

-- A stage with a second input keeps the order of its first, also if PostgreSQL could scan that in parallel.
\o | md5sum
SELECT i.id, q.n, (SELECT max(id) FROM people), length(to_tsvector('simple', q.label) || to_tsvector('english', q.label)), length(q.padding || i.id)
  FROM items i, (SELECT id AS n, id::text AS label, repeat('x', id % 2 + 50) AS padding FROM orders WHERE id <= 40 OFFSET 0) q ORDER BY 1, 2;
\o
