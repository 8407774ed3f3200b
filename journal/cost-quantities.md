# One estimator over physical quantities

## Problem

Gateways learned rows, width and time for each statement shape. A plan that had never run therefore had none of what its
equivalents had shown, and looked cheaper. A gateway also saw only its own stage: if 40,000 keys arrived where 320 were expected, it
charged the hundredfold time to the statement, and the next plan, which expected 40,000 keys, paid for them twice.
Both follow from the code; their cost was not measured apart from the plans described below.

## Options

| Option | Outcome |
|---|---|
| Keep learning at the gateways, and send the terms of each estimate with the stage | Not built. The gateway lacks the true rows of the inputs' inputs, so an upstream error still lands on the wrong term. |
| Scale a stage's estimate by its inputs' errors, with an elasticity for each operator | Not built. It is a second, cruder copy of the cardinality formulas. |
| The coordinator builds the running plan again with the observed rows, and compares each fragment with its stages | Chosen. The same code corrects the running query and teaches later ones. |

An estimate is a sum of terms, each proportional to some quantities: rows of a filter, rows for each key of an edge, seconds of an
access path, of a filter, of an operator chain, and start-up. A measurement's log error is divided as in a Kalman update, by share
times variance, in steps of at most 0.5 because a sum is not linear in the logarithms. A new measurement of the same fragment replaces
the old one, so reviews do not accumulate. Times depend on rows, so the plan is built up to three times.

A rebuild costs as much as planning. A cheap query learns with probability 2/n after n samples, which is also about the gain of a sample.

## What was wrong on the way

- **A second quantity for the constants.** A hot key must not make its edge look expensive for all keys, or plans avoid the edge and never
  correct it. On paper, a separate quantity for each set of constants takes most of each error once the shared one has a few samples, and the shared one then
  stops learning. Instead, a sample is clipped for the shared mean, and stored whole under its constants if it differs twofold.
- **A change point after two outliers** let a slowdown that probes miss become work: the load model saw 3.7x of 5x. The run must now be as
  long as the square root of the samples.
- **A factor on an edge's selectivity**, learned from 20 keys without matches, also shrank the estimate for all 200,000 keys, and a query
  moved to a key filter that removed nothing (6.2 s against 3.8). It is now a factor on the odds.
- **Scans were credited twice their CPU time.** Two chunks shared one core, but the count of running chunks was a one-second average that began
  at zero: 1.44 s of work in 0.86 s. The same lag made probes take our own chunks for other sessions (a load of 2.6 on an idle server), and queries moved away from themselves.
  The average now starts with the scan, the probe counts our statements itself, and each chunk is divided by the load of its own interval.
  Estimates of a 0.8 s scan fell from 1.3 to 1.9 s to 0.7 to 1.0 s.
- **Stopped backends raised the core count** from 1 to 3, and it stayed there. Two probes that only our own statements delay now reset it.
- **A slow sample locked a plan out.** Under load, a keyed statement of `dashboard` was timed at 1,700 ms against 270 ms for the unkeyed one. It was never chosen again,
  so never sampled again, and stayed wrong at idle (110 ms against 45). A correction that makes one plan look slow now expires after five minutes. The gain was not timed alone.

## What the corrected estimates exposed

Once the underestimated query knew its 40,000 keys, it chose a chunked scan with the keys joined at the source, and took 2.4 to 3.0 s instead of 1.4.
An array has no statistics, so PostgreSQL priced a hash join with it as one with 200 distinct values. For one chunk of 884,000 rows:

| Statement | PostgreSQL's plan | ms |
|---|---|---|
| Join with `unnest` | Sorts the chunk | 1,026 |
| `enable_mergejoin = off` | Looks up every key, in each chunk | 1,364 |
| Also `= ANY` of the keys | Hashes | 280 |

A chunked scan now keeps its key filter and disables the other two methods. The key filter also precedes the scan's own conditions, because
PostgreSQL keeps the written order of conditions that it thinks equally costly: with a costly function first, the scan took 8.4 s, and 2.5 to 3.4 s after the change.

## The simulator

Its true work was the prior times a bias for each shape. Stages no longer carry a prior, so the truth is now the estimate times noise,
and the simulation learns only deviations. It tests the load and link models. `WorkModelTest` and `PlanSwitchTest` test the learning of work.
