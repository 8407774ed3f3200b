# Review of the log's recovery, results, users and configuration for 0.4.0

An independent reading of the changes since 0.3.0, and ordinary operations on real node processes.

## Faults found

| Fault | How it showed | Outcome |
|---|---|---|
| A plain `cp` of the users file failed requests | 184 of 3,845 queries got 57P03 during 450 copies, because `cp` empties the file first. A longer prefix withdrew grants for a moment. | A lookup reads an incomplete file again for up to a second. The same 450 copies then failed none of 1,944. Using the previous users meanwhile was rejected: a stalled copy would delay a revocation. |
| A restarted node ran a query with a revoked grant | On a busy machine, it reached its running peers only after the 3 s that logins wait. The query was authorized, waited for a quorum, and then ran. | A query of a source is authorized only once the node has compared its file while a leader was known. A longer timeout would only move the window. Logins keep the 3 s, so results stay readable without a quorum. |
| Two of three voters had no quorum | One was down while the other was added, and the third then died. Ratis refuses a candidate that its own configuration does not list. | Open, and nothing is lost. A fix must store a vote behind Ratis's back. `electsAVoterThatWasAddedWhileTheOtherLiveVoterWasDown`. |

## What held

- A secured cluster of three, upgraded from 0.3.0, kept its IDs, results, views and users. The two versions refuse each other, and both log the protocol versions.
- A removal that only one node had applied at all three. Files with CRLF, a byte order mark or no final line break loaded. While another node has
  an earlier users file with other line ends, a new user is refused at every node, because the digests differ.
- No acknowledged ID was lost through: replacing a voter while another was down, with 30 MB of entries to copy and a second voter dead; restoring one disk from before
  that change; an empty disk; a rolling restart; three voters to one, its restart, and back.

**Moving a log aside cannot discard a last copy by itself.** A voter does so only for a leader that has a committed change of voters which it lacks. Unless
the voter has diverged, its acknowledged entries precede that change, and so are on a majority of the new voters. The cost is availability: it does not count
until it has copied the whole log.

## Verdicts on the limits

| Limit | Why it stands | Its expected failure |
|---|---|---|
| Most voters lose their disks, or one is rolled back while the other holder is down | The live nodes' files equal those of a run without the entry. | Deleted |
| Restored voters with their old configuration file answer from their own log | They equal a smaller cluster with one voter down. | Deleted |
| They can overwrite the current log if an earlier release changed the voters | That change has no ID. An ID at the upgrade's first election would close this, but Ratis ignores a change to the same voters. Any later change of voters closes it. | None |
| A backup of 0.2.0 from before a reset, restored before the upgrade | Neither copy has a log ID, so it equals a newer copy of the same log. | Deleted |
| Both holders of a result lose their disks | No copy remains. | Now requires that the loss is reported |
| A result of 0.2.0 is refused after DDL | Its grants were not recorded. | Now require 42501, and the same page for an administrator |
| A revocation that no reachable node has | No message carries it. | None |
| A file without markers, cut before a start | PostgreSQL 15 starts with `work_mem = 64` cut from `64MB`, too. | Deleted |
| A whole row in a configured view follows its table | On PostgreSQL 15, `count(DISTINCT o.*)` in a view went from 2 to 1 after `DROP COLUMN`, and `to_json(o.*)` in a security barrier showed an added column. | Deleted |
| A column lost before the first import is omitted | The source equals one that has yet to add it. | None |

## Changed tests

Each change of an existing test by these commits, and by those that shortened CI, is as strict as before or follows from a decided change:
no detection of downgrades, 40001 for an edited entry after DDL, markers for reloads, 57P03 without a readable user, and no caches of versions 3 to 6.
The split of `CasesTest` kept every assertion. Intermittent tests no longer run in CI; before, only an exception other than a failed assertion could fail them there.
