# The duration of CI

## Problem

`.ci/run` took 31 minutes on 32 cores. It ran the tests of the three modules, the distribution, the demo and the fault run one after another, with at most six test JVMs. The goal was 15 minutes, with every assertion kept and no new sporadic failures.

## Where the time went

One run of 0.3.0 with 14 test JVMs, on 32 cores that other builds shared (load average 20 to 80). Every test passed. It took 24.7 minutes without the demo and the fault run, so more JVMs alone are not enough: a module takes as long as its longest class, and Surefire started the classes in the order of the file system.

| Step | Classes | Sum of the classes | Elapsed |
|---|---|---|---|
| `planner` | 20 | 78 s | 46 s |
| `server` | 191 | 4,743 s | 638 s |
| `testbed` | 28 | 1,841 s | 798 s |
| Format check, linters and packaging, on 11 cores | | | 147 s |
| Demo, on 6 cores | | | 76 s |
| Fault run, on 6 cores | | | 99 s |

| Class | Seconds | Cause |
|---|---|---|
| `CasesTest` | 790 | Two passes over the case files and 16 more fleets, in one thread |
| `ViewRecoveryTest` | 437 | Nine takeovers, each after a drain of 20 s; two waits for a whole minute of the clock |
| `LogRecoveryTest` | 356 | 45 tests that wait for elections |
| `UpgradeTest` | 198 | |
| `ExactnessTest` | 186 | Computes |
| `QuorumLossTest` | 173 | Outages in real time |
| `OpenOverloadBugsTest` | 168 | Saturates a core on purpose |

`scripts/test-durations.tsv` lists every class, from a later run. `scripts/print-test-durations` prints it from the reports.

## Changes

| Change | Gain by itself |
|---|---|
| One build, then concurrent phases: server tests on 16 cores with 10 JVMs, planner and testbed tests on 10 with 3, demo and fault run on 6 | The longest phase instead of the sum |
| Longest classes first (Surefire's `balanced` order; a new class starts before all others) | Removes the idle end of a module. The server's last four minutes had at most three busy JVMs. |
| `CasesTest` split into three classes | Longest testbed class: 790 s to 339 s, both under load |
| A drain of 3 s for a test node whose queries are blocked, and at teardown | 17 s for each such stop. `TakeoverTest` and `DownloadDrainTest` keep the real timeout. |
| Intermittent tests in their own target | About 600 s of class time, including the tests that saturate cores |

The phases get disjoint cores because tests assert that a healthy node does not count as stalled, and the demo and the differential tests use all the CPU time that they get. The JVMs of one phase share its cores, since most of them wait at any moment. With fewer than 24 cores the demo and the fault run follow the tests, and with fewer than 16 the modules also run sequentially. Two cores get one JVM, as before.

As a stress test, all phases ran at once on 11 shared cores, unpinned, with seven JVMs for the server and two for the testbed (the machine's load average reached 105). That took 17.7 minutes and 8,650 s of CPU time: build 142 s, server 875 s, planner 117 s, testbed 791 s, demo 76 s, faults 112 s. Two classes failed, both regardless of the load.

## Shared resources

- Ports: a listening socket reserves a block of 50 against all other JVMs, below the ephemeral range.
- Network namespaces have no names. Cgroups and PostgreSQL's sockets are named after a temporary directory.
- Two files were shared: the lag proofs of `TestGateway` and the logs of `CaseFleet`. Their names now contain the process ID.
- `make dist` replaces the jars that nodes run, so it comes last.
- Maven 3.8 does not lock its repository. The build therefore runs one test class, which downloads what Surefire needs before several Mavens start.

## Rejected

- **A template instead of `initdb`.** A copy takes 0.12 s instead of 0.75 s. The server tests start 324 nodes, whose `initdb` is product code under test. Even 600 source servers would save under 40 s of a phase with ten JVMs. Copies also share the system identifier, by which a gateway tells a replica from an unrelated server. The testbed already copies a template within each fleet.
- **A short drain for every stop.** Some tests rely on the drain to let a stage send its rows first, so each test chooses.
- **An injected monotonic clock.** The remaining long waits are in Ratis, in PostgreSQL or across process restarts. Together they do not bound a phase, so this was not tried.

## Quick tests

`make test-quick` omits the linters, each class that starts nodes of its own (recognized by its fixture), and each class with `@Tag("slow")`. It keeps the clients on the shared clusters, analysis, planning, sources and the engine: about 950 tests. From a clean checkout on two shared cores, a first version took 340 s. With five more classes tagged and without the optimizing JIT compiler it took 209 s; the two changes were not timed separately.

Later, a fresh clone failed twice, which no checkout with a built jar and `.tools` showed: a subclass inherited a fixture that starts nodes from the jar, and one test needed PostgreSQL 18. The target had also grown to 455 s, of which two simulations took 135 s side by side. Tagging them and 16 classes of about 10 s or more gave 284 s, with 415 s of CPU time, on two cores of which other processes used a fifth. Each figure is one run.

## Intermittent tests

`@IntermittentFailure` turned a failed assertion into a skip. Now it only tags the test for `make test-intermittent`, which runs it five times and requires the range of pass rates in `scripts/intermittent-tests.tsv`. Of 23 tests, in five runs on shared cores, three always passed, four sometimes and 16 never.

Another test aborted itself on a timeout, and now has the annotation too.

None became an expected failure in CI. Each depends on a race or on the machine's speed, and one unexpected pass would fail the whole run. A test that rarely passes can only show that its issue is fixed, or that another exception has appeared.

## The recovery tests

In a later run at a load average of 60 to 140, `LogRecoveryTest` and `ViewRecoveryTest` took 510 s each. They are now five and four classes, whose tests
summed to at most 193 s in that run. The server phase took 807 s, bounded by the sum of its classes, so the split gains time only with more JVMs or idle cores.

## The 32-core layout

On a fresh clone of `eff02958`, with other work on the machine, `.ci/run` took 10:04 against 31 minutes before: tests 508 s, demo 56 s, faults 83 s, dist 7 s. At `3181b7fe`, under a load average
of 60 to 140, it took 17:23, and two tests failed; both were fixed in the product.

Outside CI they went unwatched, and 13 were accepted at a pass rate of 0%. In two more runs on four cores, 12 of the 18 never passed. Five of those fail for a reason that no machine's speed changes, and are plain expected failures now.
The other seven lose a race for a core or against a timer, so a fast or a stalled machine could pass one, and an expected failure that passes would fail CI. They keep the tag. `.ci/run` runs all tagged tests once, on the fault run's cores, and only reports the result.

## Eight cores

On 8 cores and 32 GiB the phases run one after another, and every test passed unchanged at the first attempt. That run took 61 minutes, beside other builds that raised the load average to 56.
With less competition the server's tests take 21 minutes in five JVMs, and keep the cores 80 to 95% busy, so more JVMs would gain little. The testbed's tests get three JVMs, as they do on ten cores, and then leave a quarter to a half of the cores idle.
