-- Composite values whose output does not parse back.

-- at a b
CREATE TYPE envelope AS (body xml, sent date);
CREATE TABLE envelopes (id int, envelope envelope, history envelope[]);

-- at a
INSERT INTO envelopes SELECT 1, value, ARRAY[value, NULL]
  FROM (SELECT ('<?xml version="1.0" encoding="UTF-8"?><a/>', '2026-01-02')::envelope AS value) s;

-- at b
INSERT INTO envelopes VALUES (2, '(,)', '{}'), (3, NULL, NULL);

-- Fields keep their declaration between stages, and the output omits it.
-- many plans
SELECT * FROM envelopes ORDER BY id;
SELECT a.id, b.envelope, b.envelope::text, (coalesce(b.envelope, a.envelope)).body::text, ((a.history || b.history)[1]).body::text
  FROM envelopes a JOIN envelopes b ON a.id <= b.id;
SELECT (lag(envelope) OVER (ORDER BY id)).body::text FROM envelopes;
SELECT ((array_agg(envelope ORDER BY id))[1]).body::text FROM envelopes;
