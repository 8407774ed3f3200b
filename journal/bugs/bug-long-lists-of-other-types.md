# A long `IN` list of timestamps or floats was refused

**Found by** an independent test of the protocol.

**How it showed.** A query of 1.3 MB with 52,000 timestamp strings failed with `54000`, although 4 MiB are allowed.

**Cause.** `ListAnalyzer` formed one array only for integers, numerics, strings and uuids.

**Fix.** It also does for dates, times, timestamps, floats, `smallint`, `bytea` and `inet`, under the session's settings. A list with a word such as `today` is analyzed literal by literal, which gives it the query's time.

**Test.** `LongListTest.answersAsPostgres`. Two of its rows asserted that lists of `real` and `date` are not one value, and now assert that they are.

**Cost.** None. Lists for other types, such as enums and intervals, keep the limit of 1,048,576 characters.
