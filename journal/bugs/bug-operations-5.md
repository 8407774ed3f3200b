# operations-5: a half-copied configuration or users file was applied

**Found by** an independent test of the operator's tools.

**Symptom.** While a copy stalled, a table lost a partition and a granted view lost its filter. A users file that was cut inside the
unquoted grant `invoices_open` granted `invoices`.

**Cause.** Most prefixes of a YAML file are valid, and a file counted as complete after one second without a change.

**Fix.** `ConfigFile` reads both files, and `init` and the commands for users enclose them in `# BEGIN crosswind` and `# END crosswind`.

| File | At a start, in `check` and in commands | At a reload |
|---|---|---|
| Both markers enclose every value | Accepted | Accepted |
| Only the first marker | Refused | Refused |
| Otherwise, ending in an unquoted value without a line break | Refused | Refused |
| Otherwise | Accepted; a start and `check` warn | Refused |

A refused users file still revokes, like any invalid one. A reload needs the first marker too, although the last proves completeness,
because only the first lets a later start recognize a cut.

| Rejected | Why |
|---|---|
| Compare the end of an unmarked file with the applied one, as 0.3.0 did | A new entry that is cut at a line break equals a complete file. |
| For users, only require a final line break | A cut at a line break also grants more: it can drop `admin: false` after a merge key, or the list `removed`. |
| Require the markers at a start | No installation without them would start after the upgrade. An unmarked file that is cut at a line break before a start therefore stays undetectable. |

**Other files.** A cut password file gives a wrong password, and the login fails. A cut PEM file is unparsable or has fewer
certificates, so it trusts less. The node writes its own state files through a rename.

**Test.** `ConfigReloaderTest` and `UsersFileTest` try every prefix of a file, with and without markers.
