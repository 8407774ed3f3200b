# overload-41: stages that need little memory ran one at a time

**Found by** a test of the fix of bug-overload-31.md, which caused it.

**How it showed.** Three windows over 1.4 million rows ran out of memory together. After that, windows over 60,000 rows with 3 s of arithmetic used one core of three.

**Cause.** A shape consists of operators and input types. Every stage of the failed shape with an estimate above 0.1 s was exclusive, whatever its size.

**Fix.** `OperatorSlots` records the input bytes of the shape's last failed stage. A stage whose complete inputs are under a quarter of that runs as an ordinary one. If it runs out of memory beside another stage, its size becomes the recorded one.

Each row is three bursts of nine such queries, on one node with three cores and a heap of 1 GB.

| Build | Longest, s | Refused |
|---|---|---|
| Control, patched to make no stage exclusive | 8.3, 8.3, 9.3 | 0, 0, 0 |
| `e1408f8e` | 18.1, 20.0, 19.3 | 3, 1, 2 |
| Fixed | 8.8, 8.3, 7.2 | 1, 1, 2 |

`bin/crosswind-testbed overload HEAP` was repeated with all processes on three cores of a busy machine, where the measured capacity varied from 0.8 to 2.0 queries a second. At 5x no query was late, before or after the fix. At 10x, 0 of 56 and **2 of 45** were late before it, and **4 of 54**, **9 of 47** and **6 of 45** after it. The last run logged each decision, and the fix exempted none of its 34 exclusive stages.

**Test.** `OperatorSlotsTest.stageWithMuchSmallerInputsThanTheFailedOneIsNotExclusive` and the two tests after it.

**Cost.** Smaller stages that do not fit together must fail once before they are exclusive.

**What remains.** A stage's size is unknown until its inputs are complete. It waits for them, and counts as exclusive meanwhile (bug-overload-42.md). A stage with large inputs and little state is still exclusive.
