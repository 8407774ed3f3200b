# history-45, history-46, history-47: a partition's proof rested on inputs that no hash covered

**Found by** an independent test of the proofs.

**Symptom.** A partition was skipped for good, and rows were missing, after any of these changes: a CHECK was dropped behind a view that renames its column (history-45); a partition's bound was widened (history-46); NOT NULL was dropped behind a view or on a child, a CHECK's function was replaced, or the role came under another policy (history-47).

**Cause.** The prover is PostgreSQL's planner, which uses more than the definition hash covered. The dependency hash also selected constraints by a column's name, which a view can change.

**Fix.** Each input is either hashed or rules the proof out.
- Hashed: the bounds of a named partition and its ancestors, each member's NOT NULL columns, the names of constrained columns, and the identity and inherited constraints of a view's inputs. Behind a view, every constraint counts.
- Ruled out by `UnhashedProofInputs`: user-defined functions that planning can inline or evaluate, policies that could contribute, foreign tables and virtual columns. A table that can have no row proves nothing either.

Every table's hash changes, so stored proofs are made again.

**Test.** `ProofInputsTest`. Eight of its first twelve cases failed without the fix. The other four check inputs that had not shown a fault.

**Cost.** A partition whose proof is ruled out is read, with a guard, by every query of its table. A proof takes one more EXPLAIN. Nodes with the earlier hash cannot read a source together with newer ones. Not measured.
