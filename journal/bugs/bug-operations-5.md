# operations-5: a half-copied configuration file was applied

**Found by** an independent test of the operator's tools.

**Symptom.** While a copy stalled, a table lost a partition and a granted view lost its filter. A lost `limits` section would also
have reset the retention time.

**Cause.** Most prefixes of the file are valid, and a file counted as complete after one second without a change.

**Fix.** `init` encloses the file in `# BEGIN crosswind` and `# END crosswind`. A file with only the first is refused, also at
start-up and by `check`. They are comments, so 0.2.0 accepts them. Requiring them would have stopped reloads of every existing
file, so a file without them is refused only if it lacks the last entry of the applied file, or part of its last value. It is
also refused if its last line is new, and ends without a line break, bracket or quote. No more is possible without the markers: a
new entry that is cut at a line break, or a file that is cut before a start, equals a complete file byte for byte.

**Test.** `ConfigReloaderTest` tries every prefix of a file, with and without markers.

**Cost.** Removing the last entry of a running node's file needs the markers, and a new last line needs its line break.
