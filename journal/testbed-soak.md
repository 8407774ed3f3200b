# Detecting growth in a long run

## Problem

A leak of a few hundred bytes for each query is invisible in a benchmark of three minutes. Several resources also grow for a
while by design: reports are kept for 10 minutes beyond the retention time, and the query log is truncated only at snapshots.

## Choices

- **Sample from outside.** `soak` reads `/proc`, the data directory, the catalogs and a class histogram after a full collection,
  so a wrong gauge cannot hide a leak. The histograms are kept and name the class that grew.
- **Compare peaks, not a slope.** Heap and disk are sawtooths. In one run the three heaps together went from 123 to 164 MB and
  back to 140 within 22 minutes, so a slope over a few periods has either sign. The verdict compares the peak of the last quarter
  with that of the second, and tolerates 10% or a fixed noise level.
- **Shorten the retention** to 60 s, so that the first quarter fills every window.

## A leak that was not one

After an hour, each peak of the heaps was about 5 MB above the last. The histograms named Ratis's log entries: at the peaks one
voter held 10,274, 11,390, 12,427, 13,584 and 14,673 of them. A snapshot is taken every 10,000 entries, but only whole segments are
purged, and a segment of 8 MB held about 9,000. The remainder therefore grows by 1,000 with each snapshot until two segments go at
once. That happened after 100 minutes, when the heaps fell from 191 to 142 MB. The bound is one snapshot interval plus one
segment, so nothing was changed.

The audit log does grow throughout a run of two hours, by about 750 bytes for each query. It rotates at 1.1 GiB.

## A voter that stopped at its first snapshot

Ten minutes into a run with the analyst workload, one follower's Raft server stopped and was restarted 2 s later. No query failed.
Until a snapshot exists, Ratis lists the snapshot directory for each append and records the result, and recording "none" throws if
the first snapshot was recorded in between. `SnapshotStorage` now lists the directory only at start-up and after an installed snapshot.

## Two runs with the analyst workload

Both ended with the verdict `FAILED`, and neither had a wrong answer. A run of two hours on an idle machine is still needed.

| Run | Queries | Growth, from the second quarter's peak to the last's |
|---|---|---|
| Two hours, on a shared machine whose load average reached 170 | 58,234 correct, 455 refused, 1,805 failed (those read were timeouts, 57P03 and 08001) | Heaps 286 to 315 MB; file descriptors 720 to 801, with source connections 117 to 128 |
| 59 minutes at twice the rate, on a machine of its own | 60,207 correct, none refused or failed | Disk 361 to 408 MB; everything else steady |

In the first run the heaps fell back to 245 MB in the last quarter, and the descriptors stayed near 778 for the last 16 minutes.
In the second, the audit log would explain about half of the growth and the query log's sawtooth the rest. bugs/bug-K20.md has the later measurements, and the change to segments and snapshots.
