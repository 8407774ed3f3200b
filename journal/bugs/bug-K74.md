# K74: checks that had no verdict or had not run

**Found by** a review of the earlier test records.

| Check | Outcome |
|---|---|
| Fault runs that stopped before their audit | New runs reached their verdicts: bug-K69.md. |
| An independent record with TLS, the central layout and clock skew | At `d95b5b17`, a regional run (45 faults, 749 IDs) and a central one with clock skew (29 faults, 287 IDs) lost no query. Both had one kind of wrong answer: bug-history-122.md. Their cores were saturated, so they give no verdict on time limits or estimates. |
| The same record at `e160e27b`, regional, on eight cores | 53 faults, 449 IDs and 842 answers: none lost or wrong. None of 80 accepted queries of an overload was late, and the median estimate error was 21% over 20 queries. One statement ran at a source that was cut off for 6.8 s after its query had ended. |
| The tarball on three nodes, with JDBC and pandas | An independent test followed docs/getting-started.md at `d95b5b17`. It held, also after a node was killed. |
| PostgreSQL 16 in `RoundTripTest` | No verdict: conda-forge's 16.14 has no ICU, which the fixture needs. The test passed with 17.10. |
| Sources of 200 GB; many and large sources together | Not run, because they do not fit on one machine. docs/sizing.md states this. |

No code changed.
