# A long IN list as one value

## Problem

A list of 50,000 integers took 7.6 times as long as in PostgreSQL. Each element was a node of the analyzed tree, was printed by the private PostgreSQL, and was visited by every rule.
30,000 uuids exceeded the limit of 1,048,576 characters.

## Options

| Option | Verdict |
|---|---|
| Fold the elements after the analysis | Rejected on paper: the tree has been built and read by then. |
| Rewrite the text to `= ANY ('{...}')` | Rejected on paper: it has another precedence, and takes its type from the left operand alone, so `small_column IN (70000)` would fail. |
| **Analyze `IN ($n, $n)`, and replace the array that PostgreSQL forms** | Chosen. PostgreSQL still resolves the type and the operator. |

The parameter has the type of the widest literal. If it ends up anywhere but in an array of one of `ListAnalyzer`'s types, or the analysis fails, the unchanged text is analyzed.
So is a list with casts or mixed literals, and any list in a session with temporary tables.

The limit of characters now applies outside such lists. The lists may have as many tokens as that text could, and the whole must fit an entry of the query log.

## Measurement

50,000 integers over two partitions, on a busy machine: 380 ms against PostgreSQL's 185, which is 2.1 times. The list still travels as text to the query log and to each source.
