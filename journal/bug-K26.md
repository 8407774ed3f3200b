# K26: node-bound queries starved on 5 to 15 nodes (open, unconfirmed)

**Found by** a run on separate machines; see scale-analyst-runs.md.

**How it showed.** The p99 was 12 to 19 s.

**Cause.** The engine's thread pool let new stages overtake older ones.

**Fix.** The scheduler was changed before 0.2.0. Whether that fixed it is unknown, because the run needs cores for 5 to 15 nodes and was not repeated.

**Test.** None.
