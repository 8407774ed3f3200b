# K26: node-bound queries starved on 5 to 15 nodes (not reproduced)

**Found by** a run on separate machines; see scale-analyst-runs.md.

**How it showed.** The p99 was 12 to 19 s.

**Cause.** The engine's thread pool let new stages overtake older ones.

**Fix.** The scheduler was changed before 0.2.0. It did not repeat with five nodes on five cores: 30 clients ran 602 joins without an equality in 40 s, with a median of 2.0 s, a p99 of 3.1 s and a maximum of 3.6 s. Ten and fifteen nodes were not tried.

**Test.** None.
