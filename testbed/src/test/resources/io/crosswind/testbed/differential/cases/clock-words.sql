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
CREATE TABLE word_tasks AS
  SELECT 1 AS id, '2020-01-02' AS day, '{"today":"2020-01-02"}'::jsonb AS payload, 'ship now' AS mode, NULL::varchar AS "it's (null";
CREATE VIEW past_word_tasks WITH (security_barrier) AS SELECT * FROM word_tasks WHERE day::date < now();
CREATE VIEW condition_word AS SELECT id, now() AS at, (CASE WHEN mode = 'ship now' THEN day END)::date AS day FROM word_tasks;
CREATE VIEW key_word AS SELECT id, now() AS at, (payload->>'today')::date AS day FROM word_tasks;
CREATE VIEW clockless_words WITH (security_barrier) AS
  SELECT id, (CASE WHEN mode = 'ship now' THEN day END)::date AS day, (payload->>'today')::date AS key_day, nullif(day, 'now')::date AS nullable_day FROM word_tasks;
CREATE VIEW nested_words AS
  SELECT ('tomorrow ' || id || ':00')::timestamp AS due_at, coalesce(CASE id WHEN 2 THEN day ELSE 'now' END, day)::time AS at FROM word_tasks;
CREATE VIEW grouped_word AS
  SELECT now() AS at, coalesce("it's (null", 'now')::timestamptz AS word_at FROM word_tasks GROUP BY coalesce("it's (null", 'now');
CREATE VIEW subquery_word AS SELECT word::timestamptz AS at FROM (SELECT 'now' AS word) w;
CREATE VIEW barrier_word WITH (security_barrier) AS SELECT coalesce(nullif(day, day), 'now')::timestamptz AS at FROM word_tasks;
CREATE VIEW function_word AS SELECT lower('NOW')::timestamptz AS at;
CREATE VIEW trimmed_word AS SELECT trim(upper(coalesce(nullif(day, day), ' now')))::timestamptz AS at FROM word_tasks;
CREATE TABLE stored_words AS
  SELECT id::int, word, word::char(20) AS padded, word::name AS name, jsonb_build_object('at', word) AS payload
  FROM unnest('{now,TODAY,10:00 tomorrow,Yesterday,2020-01-02,2 October 2020,epoch,infinity,NULL}'::text[]) WITH ORDINALITY w (word, id);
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

-- A view with a word in another constant and a cast from text has its source's clock.
SELECT at = now() FROM default_word;
SELECT at = now() FROM case_word;
SELECT at = now() FROM range_word;
SELECT at = now() FROM barrier_word;
SELECT at = now() FROM function_word;
SELECT at = now() FROM trimmed_word;
SELECT at = now() FROM subquery_word;
SELECT at = word_at FROM grouped_word;
SELECT max(period), max(day) FROM unrelated_word;
SELECT count(DISTINCT at) FROM (SELECT at, random() FROM condition_word UNION ALL SELECT at, random() FROM key_word) s;
SELECT x.at = y.at, x.day, y.day FROM condition_word x, other o, key_word y WHERE o.id = x.id AND o.id = y.id;
SELECT x.at = y.at, y.at = z.at FROM default_word x, case_word y, range_word z, other;
SELECT max(a.period), max(b.day) FROM unrelated_word a, unrelated_word b;
SELECT count(*) FROM clockless_words x JOIN clockless_words y USING (id);
SELECT x.at = y.word_at FROM grouped_word x, grouped_word y, other;
SELECT due_at - current_date, at = localtime FROM nested_words;

-- A word reaches its cast through an ordered-set aggregate.
SELECT (mode() WITHIN GROUP (ORDER BY word))::timestamptz = now() FROM (SELECT 'now'::text AS word FROM word_tasks) w;
SELECT (percentile_disc(0.5) WITHIN GROUP (ORDER BY word))::timestamptz = now() FROM (SELECT 'now'::text AS word FROM word_tasks) w;

-- A JSON value can be a clock word, but a key or path cannot.
SELECT ('{"at":"now"}'::jsonb ->> 'at')::timestamptz = now() FROM word_tasks;
SELECT (payload #>> '{today}')::date, (payload ->> 'today')::date, (payload::json #>> '{today}')::date FROM past_word_tasks;
SELECT (jsonb_path_query_first(payload, '$.today') #>> '{}')::date, ('{"today":"2020-01-02"}'::jsonb ->> mode)::date FROM past_word_tasks;
SELECT (jsonb_set(payload, '{today}', '"2020-01-03"') #>> '{today}')::date, (payload #- '{today}' ->> mode)::date FROM past_word_tasks;

-- A constant that is one word equals the clock's expression.
SET TimeZone = 'Asia/Kolkata';
SELECT day - current_date FROM due_days WHERE day BETWEEN ' Yesterday'::text::date AND 'tomorrow'::text::date;
SELECT 'today'::text::timestamptz = current_date, 'tomorrow'::text::timestamp(0) - current_date, 'now'::text::timestamptz(0) = now()::timestamptz(0) FROM other;

-- A stored word has the query's time.
SET TimeZone = 'Asia/Kolkata';
SELECT id, word::timestamptz = now(), padded::timestamp = localtimestamp, name::date = current_date, (payload->>'at')::timestamp = localtimestamp FROM stored_words;
SELECT id FROM stored_words WHERE word::timestamp >= localtimestamp;
SELECT word::time = localtime, word::timetz = current_time FROM stored_words WHERE id = 1;
SELECT word::timestamp = localtimestamp, count(*) FROM stored_words GROUP BY word::timestamp;
SELECT o.id, s.id, word::date < current_date FROM other o LEFT JOIN stored_words s ON s.id = o.id AND word::timestamp = localtimestamp;
SELECT id, unnest(ARRAY[word, '2020-01-03'])::timestamp = localtimestamp FROM stored_words;
SELECT id, (SELECT word FROM stored_words s WHERE s.id = o.id)::timestamp = localtimestamp FROM other o;
SELECT id, (word || repeat(' ', (random() * 2)::int))::timestamp = localtimestamp, (word COLLATE "POSIX")::date::text::date = current_date FROM stored_words;
SELECT mode::date FROM word_tasks;
SELECT id, (ARRAY[word, NULL, '2020-01-03']::timestamp[])[1] = localtimestamp, (ARRAY[[padded]]::date[])[1][1] - current_date FROM stored_words WHERE id < 5;

-- So does a word from an uncorrelated subquery, which is evaluated only if a row needs it.
SELECT id, (SELECT word FROM stored_words WHERE id = 1)::timestamp = localtimestamp FROM other;
SELECT count(*) FILTER (WHERE current_date = ((SELECT 'today') || ' 10:00')::timestamp::text::date) FROM other;
SELECT (SELECT word FROM stored_words WHERE id = 1)::date - current_date + id, count(*) FROM other GROUP BY 1;
SELECT o.id, s.id FROM other o LEFT JOIN stored_words s ON s.id = o.id + ((SELECT word FROM stored_words WHERE id = 1)::date - current_date);
SELECT id, CASE WHEN id < 0 THEN (SELECT word FROM stored_words)::date END, (SELECT word FROM stored_words WHERE id < 0)::date FROM other;

-- A zone may be further west of UTC than the numeric offset of a literal.
SET TimeZone = 'ZONE+16:18';
SET DateStyle = 'German';
SELECT id, word::timestamptz = now(), word::timestamp = localtimestamp, word::date = current_date FROM stored_words;
SELECT word::time = localtime, word::timetz = current_time, lower(('[' || word || ',)')::tstzrange) = now() FROM stored_words WHERE id = 1;

-- It may be as far east.
SET TimeZone = 'ZONE-40';
SELECT id, word::timestamptz = now(), word::timestamp = localtimestamp, word::date = current_date FROM stored_words;
