-- Words that stand for the query's time in a cast from text.

-- They have the value of now().
SET TimeZone = 'Asia/Kolkata';
SET DateStyle = 'German';
SELECT 'now'::text::timestamptz = now(), ' NOW'::varchar::timestamp = localtimestamp, 'now'::text::time = localtime, 'now'::text::timetz = current_time FROM other;
SELECT 'now'::text::date = current_date, 'tomorrow'::text::date - current_date, 'yesterday 12:00'::text::timestamp - current_date FROM other;
SELECT id, lower('[now,)'::text::tstzrange) = now(), (CASE WHEN id = 1 THEN 'now' ELSE '2020-01-02' END)::timestamptz = now() FROM other;
SELECT word::timestamptz = now() FROM (SELECT 'now'::text AS word FROM people OFFSET 0) w, other;
SELECT 'today'::text::time FROM other;
