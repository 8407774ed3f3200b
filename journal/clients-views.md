# Views as grants, and views that users save

## Granting a view

A user's condition must never run on a row that the view hides: `WHERE name::int = 0` shows the
value in its error.

| Option | Result |
|---|---|
| Every view is a barrier | Rejected: views that only unite or rename would lose the pushdown of most conditions. |
| A barrier for the users who lack the tables | Rejected: each user needs another analysis, and a saved view over the view is expanded once for all users. |
| A `security_barrier` key | Rejected: forgetting it must not be a leak, and a grant that does nothing without it surprises. |
| **A barrier if any grant names the view** | Chosen. A change of the users file reinstalls the views before the next analysis. |

The barrier is a subquery with `OFFSET 0`, which also stops PostgreSQL's planner at a source. The
grant holds only if the analyzed query carries the barrier's text for that view, so a query that was
analyzed just before the grant cannot use it.

Wildcards do not grant views. `public.*` never revealed a source table through a view, and an
upgrade must not start to.

## Saved views

They have their reader's rights, never their owner's, so that nobody can pass on a table. A grant
that happens to name a saved view does nothing.

The saved text is `pg_get_viewdef` of a temporary view. The client's text would change its meaning
with `search_path` and the time zone. The canonical text has other views expanded and the user
substituted, which would lose grants on views and later replacements.

bugs/bug-clients-2.md describes how changes commit, bugs/bug-clients-5.md how other nodes see them, and
bugs/bug-clients-1.md and bugs/bug-clients-24.md where the deparsed text is not enough.
