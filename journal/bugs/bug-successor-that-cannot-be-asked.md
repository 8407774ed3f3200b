# A replaced server was read while its successor could not be asked

**Found by** a review of the documented limits.

| How it showed | Cause | Fix | Cost |
|---|---|---|---|
| After an address had moved to a server that was down or rejected logins, the old one answered for ever. | A failed login ended nothing, because a password rotation causes one. | Once every login has failed for 60 s, the session gives no new snapshot. Running queries finish, and the next login ends the refusal or the session. | A rotated password must reach the nodes within a minute. |
| In a host list, a promoted host that rejected the role was never seen. | An error counted like a host that is down. | A listed host that rejects the role or lacks the database refuses the source. | Every listed host must accept the role, or be stopped. |
| The role's own `default_transaction_read_only` hid a fence. | An ordinary role cannot read the server's value. | `read-write` refuses such a role, as libpq does. For other targets, two primaries are recorded, and the one that remains is refused. | After such a conflict, the `url` must be edited. |

**Left as limits.** A promoted host that no gateway has ever reached equals a standby that is down, and refusing then would make each listed standby a single point of failure. libpq takes the former primary too.
`53300` has [its own rule](bug-full-successor.md).

**Test.** `ServerInstanceTest.leavesAReplacedServerWhoseSuccessorIsDown`; in `SourceAccessTest`, `leavesAFormerPrimaryWhoseSuccessorRejectsLogins`, `neverReturnsToAPrimaryWhoseFenceTheRoleHides` and `readWriteRefusesAFencedServerForAReadOnlyRole`.
`leavesAFormerPrimaryWhoseSuccessorWasNeverReachable` is expected to fail. `PromotionTest` now stops the promoted server, where it only disabled the role.
