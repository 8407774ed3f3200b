-- Words that stand for the query's time in a cast from text.

-- They have the value of now().
SET TimeZone = 'Asia/Kolkata';
SET DateStyle = 'German';
SELECT 'now'::text::timestamptz = now(), ' NOW'::varchar::timestamp = localtimestamp, 'now'::text::time = localtime, 'now'::text::timetz = current_time FROM other;
SELECT 'now'::text::date = current_date, 'tomorrow'::text::date - current_date, 'yesterday 12:00'::text::timestamp - current_date FROM other;
SELECT id, lower('[now,)'::text::tstzrange) = now(), (CASE WHEN id = 1 THEN 'now' ELSE '2020-01-02' END)::timestamptz = now() FROM other;
SELECT word::timestamptz = now() FROM (SELECT 'now'::text AS word FROM people OFFSET 0) w, other;
SELECT 'today'::text::time FROM other;

-- A word may follow the time of day.
SET DateStyle = 'SQL, YMD';
SELECT '10:00 tomorrow'::text::timestamp - current_date, '10:00 pm +02 yesterday'::text::timestamptz - current_date FROM other;
SELECT 'today 1030'::text::timestamp - current_date, 'today+02'::text::timestamptz - current_date, 'today T10:00'::text::timestamp - current_date FROM other;
SELECT upper('[today,tomorrow)'::text::daterange) - current_date, ('{yesterday}'::text::date[])[1] - current_date FROM other;

-- A word reaches its cast through each kind of operator.
SELECT word::timestamptz = now() FROM (VALUES ('2020-01-02'), ('now')) w (word), other;
SELECT word::timestamptz = now() FROM (SELECT '2020-01-0' || id AS word FROM other UNION SELECT 'now' FROM people) w;
WITH w AS MATERIALIZED (SELECT id, 'now'::text AS word FROM people) SELECT word::timestamptz = now() FROM w JOIN other USING (id);
SELECT max(word)::timestamptz = now() FROM (SELECT lag('now'::text) OVER (ORDER BY id) AS word FROM other) w;
SELECT (SELECT 'now'::text FROM people LIMIT 1)::timestamptz = now() FROM other;
SELECT word::timestamptz = now() FROM other, unnest(ARRAY['now', '2020-01-02']) word;
SELECT word::timestamptz = now() FROM other, unnest('{now,2020-01-02}'::text[]) word;
WITH RECURSIVE r (n, word, next_word) AS (SELECT 1, '2020-01-02', '2020-01-02' UNION ALL SELECT n + 1, next_word, 'now' FROM r WHERE n < 3)
  SELECT n, word::timestamptz = now() FROM r, other;

-- at a
CREATE SCHEMA dated;
CREATE TYPE dated.memo AS (note text, amount int);
CREATE TYPE dated.slot AS ENUM ('today', 'later');
GRANT USAGE ON SCHEMA dated TO PUBLIC;
CREATE TABLE reminders (memo dated.memo, slot dated.slot, memo_text text, slot_text text, day text);
INSERT INTO reminders VALUES (NULL, 'today', '("ship now, not tomorrow",1)', 'today', '2020-01-02');
CREATE VIEW past_reminders WITH (security_barrier) AS SELECT day FROM reminders WHERE day::date < now();
CREATE VIEW varchar_word AS SELECT 'now'::varchar::timestamptz AS at;
CREATE VIEW default_word AS SELECT coalesce(nullif(day, day), 'Now')::timestamptz AS at FROM reminders;
CREATE VIEW case_word AS SELECT (CASE WHEN length(day) > 1 THEN 'now' ELSE day END)::timestamptz AS at FROM reminders;
CREATE VIEW range_word AS SELECT lower('[now,)'::text::tstzrange) AS at;
CREATE VIEW unrelated_word AS
  SELECT nullif(day, 'unknown')::date AS day, CASE WHEN day::date > '2020-01-01' THEN 'today' END AS period, day::timestamp AS at FROM reminders;
CREATE TABLE due_days AS SELECT id, date '2020-01-01' + id AS day FROM generate_series(1, 20000) id;

-- A word that reaches no cast does not read the query's clock.
SELECT CASE WHEN day::date = '2020-01-02' THEN 'today' END FROM past_reminders;
WITH w AS MATERIALIZED (SELECT 'today' AS period, day FROM past_reminders UNION SELECT 'now', '2020-01-03') SELECT period, day::date FROM w;
SELECT (CASE WHEN day <> 'now' THEN day END)::date FROM past_reminders;

-- A type in a schema whose name starts with "date" is no date type.
SELECT memo_text::dated.memo, slot_text::dated.slot FROM reminders WHERE slot_text = 'today';
SELECT '(now,1)'::text::dated.memo, coalesce(slot_text, 'today')::dated.slot FROM reminders;

-- A word in a source's view has the value of now().
SELECT at = now() FROM varchar_word;
SELECT at = now() FROM default_word;
SELECT at = now() FROM case_word;
SELECT at = now() FROM range_word;

-- A view whose word reaches no cast reads no clock.
SELECT max(a.period), max(b.day) < now() FROM unrelated_word a, unrelated_word b;

-- A constant that is one word equals the clock's expression.
SET TimeZone = 'Asia/Kolkata';
SELECT day - current_date FROM due_days WHERE day BETWEEN ' Yesterday'::text::date AND 'tomorrow'::text::date;
SELECT 'today'::text::timestamptz = current_date, 'tomorrow'::text::timestamp(0) - current_date, 'now'::text::timestamptz(0) = now()::timestamptz(0) FROM other;
