# Values whose output text is another value

**Problem.** Constants, parameters, keys, rows between stages and temporary tables travel as text. On a new workload,
`WHERE pattern = 'x & (y & z)'` returned the row with `(x & y) & z`: both `tsquery` values print as `'x' & 'y' & 'z'`.

**Survey.** On PostgreSQL 15, 74 extreme values of the built-in types and of `cube`, `hstore`, `isn` and `ltree` were printed, parsed and compared with
`record_image_eq`. Each difference was then checked with `=` and the send function. The integers, `boolean`, `uuid`, `bytea`, `citext` and the MAC addresses were not sampled.

| Type | What the output loses | Now |
|---|---|---|
| `tsquery` | The parentheses of an AND or OR on the right of the same operator | Rebuilt from `tsquerysend` |
| `issn` | The two variant digits, which `=` compares | Printed as `issn13`. 0A000 if the source's role cannot use the extension's schema |
| `xml` | The declaration | A cast to text, as before |
| `seg` | Digits after the sixth | An opaque type: text only, no operators |
| `jsonpath` such as `(exists($)).type()`, a `circle` of negative radius | The output is no valid input | PostgreSQL's own error where a stage parses it |
| The sign of a NaN, the point flag of a `cube`, the nesting of an `ltxtquery` | Bits that no operator of the type reads | Unchanged. Only a send function or `*=` shows them |

**Options.**

- *Binary transfer of every value.* `isn` and `seg` have no binary format, and arrays and composites contain OIDs that differ between servers.
- *Refuse `tsquery` wherever it travels.* `document @@ 'a & b'` is ordinary SQL.
- *An exact text for each lossy type (chosen).* `ExactText` already did this for `xml` on every path, through arrays, domains and composites. It gained
  ranges and multiranges. A `tsquery` of fewer than five nodes, or one that survives a round trip, is only printed. Others take a recursive query that is quadratic in their nodes.
- *`seg` from its bounds* was the previous attempt. Some values, such as unions, have no input text at all, and sources never used it. It is deleted.

**Paths that the first fix of `xml` had missed.** Binary parameters and binary results went through the output text. A deparsed definition does too:
a saved view now keeps its client's text, a source's view is not inlined, and a temporary table's definition is refused if its constants change on the way.

**Wrong guess.** `read_datum` was assumed to work for any constant. `issn` is passed by value, and gave a pointer as its number.

**Test.** `LossyOutputTest`, with 200 generated `tsquery` values.
