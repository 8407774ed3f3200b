# What the catalog may assume about a source

## Partition values
**Problem.** Partitions were skipped after a periodic scan had found no stray row. A row written between two scans was missed, or
split a group, for 4 s and more. The scan also read every partition in full, again and again.

| Option | Verdict |
|---|---|
| Scan more often | Leaves a window, and competes for the source's disk |
| Check each skipped partition in the query's snapshot | Exact, but contacts every source, which skipping exists to avoid |
| Parse the constraint's text | A second implementation of PostgreSQL's comparisons |
| **`EXPLAIN` the violation with `constraint_exclusion = on`** | Chosen. It reads no row, and also proves constants in views and mapped columns. |

Partition pruning is off during the proof, so that partition bounds do not count: attaching a partition is routine, and dropping a
constraint is not. A partitioned table without partitions would prove anything, and is excluded. PostgreSQL proves nothing from a
list of over 100 values, so longer ones are printed in pieces. The proof is stored with the table's definition hash, which covers
constraints; a statement that reads the partition thereby verifies it. A skipped partition's proof is as old as the last poll.

Without a proof, each scan has a guard. As a column expression it would have run only if the column was used, and hidden the
column's index. It is therefore a WHERE condition, wrapped in `IS NOT NULL`, which PostgreSQL estimates at 99.5% instead of the
50% of a bare CASE. It adds 50 to 75 ns a row (`sum` over 3 million rows: 219 to 293 ms without it, 412 to 469 ms with it, three
alternate runs), and rules out index-only scans that lack the partition column.

## Keys of partitioned tables
**Problem.** `SELECT id, name ... GROUP BY id` failed with 42803 although every partition has the primary key `id`.

Treating that key as unique would let a planner drop a DISTINCT or a join, which is wrong if two regions use the same IDs. Plans
therefore get the key only if it includes the partition column, with proven and disjoint values. The private PostgreSQL gets it
always. Where a query relies on it, the dependent columns are grouped too, and a window count over the groups fails the query if one
key has two of them. Checking the table itself would have read all of it.

## Which table a name stands for
**Problem.** `public` won whenever a name was in several schemas, so creating a copy there silently replaced a partition.

Requiring `schema` would have broken existing files, and failing on ambiguity would let any CREATE TABLE take a table down.
Bindings are therefore kept with each source's cached state. They are not in Raft, because the earliest binding of each name is
a merge that needs no order. A new gateway collects the other nodes' states before it binds anything, which also lets a node
with an empty disk learn a source that is down.

## The source role's settings
**Problem.** Under `search_path = pg_catalog`, a function below a view resolved `=` on `citext` to text's operator, or could not
find its tables.

| Option | Verdict |
|---|---|
| Always use the role's path | Any statement could be captured by a user-defined overload |
| Parse under our path, and execute under the role's | SQL functions are inlined and folded while planning, and a changed path makes PostgreSQL parse again before it plans |
| **The role's settings only for statements that read a view or a policy** | Chosen |

Such a statement first lists the overloads on the path that could beat a built-in one, and fails if it uses such a name without a
schema. That takes 0.53 ms with `citext` and `hstore` installed. Our values are set after start-up instead of in the start-up
packet, so that resetting a parameter yields the role's; this costs one round trip for each new connection.

`lc_monetary` is never overridden: it sets the scale of stored values, so 1500 yen read as 15.00.
