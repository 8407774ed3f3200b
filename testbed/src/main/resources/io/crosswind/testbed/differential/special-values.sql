-- Queries over uncommon types, extreme values, version-dependent overloads and views that print values.
-- preconditions.sql describes the syntax, and tables.sql has the tables.

-- rule VALUE_QUERY
/*strict*/ {TYPE_QUERY};
/*strict*/ {TYPE_QUERY};
/*strict*/ {DEPENDENT_COLUMN_QUERY};
/*strict*/ {EXTREME_QUERY};
/*strict*/ {EXTREME_QUERY};
/*strict*/ {LABEL_QUERY};

-- rule OTHER_IDS
(SELECT id FROM [numbers|extremes|specials|{A}] WHERE id BETWEEN [0|3|12] AND [12|30]) o;

-- rule OPTIONAL_JOIN
[|{JOIN} {OTHER_IDS} USING (id)|{JOIN} {OTHER_IDS} USING (id)];

-- rule SPECIAL_COLUMN
[code|tags|document|documents|terms|label|address|period|lsn|flags|transaction_id|words|initials];

-- rule SPECIAL_VALUE
{SPECIAL_COLUMN};
{SPECIAL_COLUMN}::text;
[ARRAY(SELECT {SPECIAL_COLUMN}::text)|ROW({SPECIAL_COLUMN}, id)::text|{SPECIAL_COLUMN} IS NULL|concat({SPECIAL_COLUMN}, id)];
relation[|::text];
[xmlserialize(CONTENT document AS text)|document::text LIKE '%UTF-8%'|documents::_text];
coalesce(document, '<?xml version="1.0"?><d/>')[|::text];
coalesce(documents, '{"<?xml version=\"1.0\"?><d/>"}')[|::_text];
coalesce(period, '(2026-01-01,)');
['{2026-01-01}'::_timestamptz|'{1 day}'::_interval|'{0.987654321}'::_float8|'(0.123456789012345678,1)'::point|'abc'::bytea];
[pg_column_size(code)|pg_column_size(terms)];
[label < 'b'|address = 'ann@'|upper(label)];
[label|address]::text::[bytea|"char"::int];

-- rule TYPE_QUERY
SELECT id, {SPECIAL_VALUE} AS x, {SPECIAL_VALUE} AS y FROM specials {OPTIONAL_JOIN}[| ORDER BY id];
SELECT g, count({SPECIAL_COLUMN}), [min|max]([label|address|lsn|code]), count(DISTINCT [label|address|lsn|flags|period]) FROM specials {OPTIONAL_JOIN} GROUP BY 1;
SELECT id, [length(textcat(x, y))|x < y|coalesce(x, y)] FROM (SELECT id, code COLLATE "C" AS x, label::text COLLATE "POSIX" AS y FROM specials) s {OPTIONAL_JOIN};
SELECT s.id, count(*) FROM specials s JOIN {A} a ON s.[label|address] [=|<] a.region GROUP BY 1;
SELECT array_agg(id ORDER BY [label|address|lsn|period], id) FROM specials {OPTIONAL_JOIN};
SELECT o.id, code, {SPECIAL_COLUMN} AS x FROM {OTHER_IDS} LEFT JOIN specials s ON [s.id = o.id|false] WHERE s.id IS NULL;
SELECT count(*), max(concat(code, c.g)) FROM {OTHER_IDS} LEFT JOIN specials s USING (id) JOIN {C} c ON c.id = o.id;
SELECT flags, transaction_id, count(*) FROM specials {OPTIONAL_JOIN} GROUP BY GROUPING SETS (flags, transaction_id[|, ()]);
SELECT id, j.* FROM specials {OPTIONAL_JOIN}, JSON_TABLE(terms, '$' COLUMNS (weights [_int4|jsonb|text FORMAT JSON|_text] PATH '$.weights')) j;

-- rule DEPENDENT_COLUMN_QUERY
SELECT s.id, {SPECIAL_COLUMN}, count(*) FROM specials s {OPTIONAL_JOIN} GROUP BY s.id[| HAVING tags IS NOT NULL];
SELECT s.id, [tags|{SPECIAL_COLUMN}], count(*) FROM specials s {OPTIONAL_JOIN} GROUP BY s.id, [ROLLUP|CUBE] (s.id, g);
SELECT s.id, percentile_disc(s.g / 4.0) WITHIN GROUP (ORDER BY o.id) FROM specials s JOIN {OTHER_IDS} ON o.id <= s.id GROUP BY s.id;

-- rule EXTREME_VALUE
[extract(quarter FROM span)|extract(week FROM span)|date_part('quarter', span)|extract(epoch FROM span)];
extract([epoch|epoch|year|julian|doy|microseconds] FROM instant);
instant - [due::timestamp|timestamp 'infinity'|timestamp '4714-11-24 BC'|instant];
(instant - due::timestamp) [+ span|* 2|* 0|/ 2|< span];
[span * 2|span * id|span * 1.5|span / 0.5|span + span|- span|justify_interval(span)];
[instant|due|signed] [+|-] span;
[signed AT LOCAL|reverse(digest)|digest::int|id::bytea|to_jsonb(nullif(g, 1))::int];
coalesce(to_jsonb(nullif(g, 1)), 'null')::int;
generate_series(signed, signed + '1 day', '1 day', 'UTC');
[measurement * measurement|measurement::real|measurement::numeric|instant::date];

-- One row at most can fail, so that the error is the same under every plan.
-- rule EXTREME_QUERY
SELECT id, {EXTREME_VALUE} AS x FROM extremes WHERE id = [1|2|3|4|5|6|7|9|12|20];
SELECT id, {EXTREME_VALUE} AS x FROM (SELECT * FROM extremes WHERE id = [1|2|3|4|5|6|7|9|12|20]) e FULL JOIN (SELECT id FROM numbers WHERE id = 1) n USING (id);
SELECT [avg|sum|max]([measurement|measurement|-(0 * id)::float8]) FROM extremes {OPTIONAL_JOIN}[| WHERE measurement < 9];
SELECT [min|max]([digest|ROW(id, due)|span|instant])::text FROM extremes {OPTIONAL_JOIN};
SELECT id, [sum(46 / (23 - id))|count(*) FILTER (WHERE 46 / (23 - id) > 4)] OVER (ORDER BY id [ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING|DESC ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING]) FROM extremes;
SELECT k.id, count(*) FROM (SELECT id, timestamp '2024-03-10 02:45' + id * interval '25 minutes' AS planned FROM specials WHERE id < [2|3]) k
  JOIN extremes ON signed BETWEEN planned AND planned + interval '[10|12] minutes' GROUP BY 1;

-- rule LABEL
[due_text|measurement_text|span_text|digest_text|instant_text];

-- rule LABEL_QUERY
SELECT id, {LABEL}, [due|span|signed|measurement = 0.9876708984375] FROM labels {OPTIONAL_JOIN};
SELECT {LABEL}, count(*), max(due) FROM labels {OPTIONAL_JOIN} GROUP BY 1;
SELECT count(*) FROM labels l JOIN extremes e ON [l.due_text = concat('due ', e.due)|l.measurement_text = e.measurement::text|l.span_text = e.span::text];
