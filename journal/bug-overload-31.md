# overload-31: accepted queries run late under an overload of the heap (open)

**Found by** repeating `bin/crosswind-testbed overload HEAP` (admission-overload-matrix.md), each run on six cores of a busy machine.

| Build | Capacity, queries/s | Late of accepted at 2x, 5x and 10x | Longest, s |
|---|---|---|---|
| `d4ae4070` | 2.8 | 30 of 84, 61 of 124, 60 of 111 | 49.5 |
| With the fix of bug-slow-start-estimates.md | 3.1 | 9 of 93, 65 of 132, 30 of 61 | 47.8 |
| The same | 1.6 | 1 of 46, 9 of 45, 13 of 57 | 31.4 |

No node exited and no checked answer was wrong. The checker also counts a failure of its reference as a wrong answer, which probably explains the one in the matrix's fourth run.

**Cause.** Not traced. The median estimate is a third to a half of the actual time, and goodput falls to between 6 and 87% of the capacity.

**No fix was tried.** Only that command shows the bug; it has no JUnit test.
