# A takeover went on with an incomplete catalog

**Found by** a review of the design. It was not reproduced.

**Cause.** A node that was still importing schemas waited for 60 s, and then analyzed the query anyway, although names and types may then resolve differently.

**Fix.** It hands the query to another node, or fails it with `57P03`.

**Test.** None: it needs an import that lasts over a minute.
