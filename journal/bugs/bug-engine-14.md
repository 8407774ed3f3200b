# engine-14, clients-10: constants ignored the session's output settings

**Found by** independent tests of execution and of the SQL clients.

**How it showed.** A `tstzrange` constant was printed in UTC among rows in Berlin time. `interval[]`, `bytea` and `regclass` constants ignored their settings too.

**Cause.** Analysis prints constants under canonical settings, and a Java stage copied that text to the result for every type that it does not know.

**Fix.** `JavaSupport` accepts such a constant only if the session prints its type canonically.

**Test.** `cases/node-values.sql` of `CasesTest`.

**Cost.** In other sessions the operator runs in PostgreSQL, also for an enum constant; not measured.
