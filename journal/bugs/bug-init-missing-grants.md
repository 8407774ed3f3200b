# `init` left out the rows of a database that lacked a grant

**Found by** an independent test of the operator's tools.

**How it showed.** With `branch_*`, a total had 300 of 400 rows if the role lacked `CONNECT` on one database. It had 301 if the role could read only `staging.orders` there, and not `public.orders`.

**Cause.** Both the databases and the tables were listed only if the role could read them, and tables were grouped by their bare names.

**Fix.** `init` refuses a pattern that matches a database without `CONNECT`. A lone `*` only names such databases, because hosting providers have some of their own. An unreadable table keeps its name from another schema's table, and the entry names the schema, without which a node would still find the other table. So the member stays in its group, and queries of that table fail until it is granted. MySQL hides what an account may not read, so this holds only for PostgreSQL.

The first version also counted unreadable tables when it chose a name's schema. A second independent test showed that one readable base table then took the name from a view that all members could read, so only readable tables count.

**Test.** `InitAndCheckTest.initOmitsNoMatchAndTakesNoOtherSchemaForLackOfAGrant` and `initPrefersTheSchemaThatEveryMatchCanRead`.

**Cost.** `init` connects once more to each source. A pattern must exclude a database that is locked on purpose.
