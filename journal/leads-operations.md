# Leads from the independent tests of operations

| Lead | Verdict | Checked by |
|---|---|---|
| A half-copied file resets the retention time | Refused (bugs/bug-operations-5.md). | `ConfigReloaderTest` |
| A duplicated node ID forms two majorities | See bugs/bug-operations-8.md. | Not run again |
| Two voters, one with an empty disk | It founds no log while a listed node is missing or knows of one. | Reading only |
| A replica's URL names another database | Refused (bugs/bug-operations-31.md). | `ConfigReloaderTest` |
| `add-user` in the POSIX locale | See bugs/bug-operations-43.md. | Not run again |
| A name that is added again inherits its predecessor's objects | See bugs/bug-access-4.md. | Not run again |
| Paused downloads, `HEAD`, empty passwords | See bugs/bug-operations-lead-http.md. | Not run again |
| A takeover adopts stages of another URL or locale | No. `AdoptableStages` compares each stage's assumptions. | Reading only |
| Nodes differ in PostgreSQL, ICU or the C library | A wrong answer, fixed (bugs/bug-node-libraries.md). | `MixedConfigurationTest` |
| After a log reset, a restored schema cache outranks newer imports | A wrong answer, fixed (bugs/bug-operations-160.md). | A run of three nodes; `ReturningGatewayTest` |
| `init` takes equal tables with an extra column for partitions | Yes, as documented, so each row appears twice. `init` and `check` both say so. As copies, the extra column's values would depend on the plan. | A run of `init`, `check` and one node |
| A configured table hides a saved view | Yes; its dependent views now fail (bugs/bug-operations-161.md). Grants hold. | A run of one node; `HiddenViewTest` |
| A takeover without a `query` audit event | No longer (bugs/bug-access-5.md). | Three kills under load: all 141 queries had an event, 88 of them taken over |
| An uncommitted later term on a voter of 0.2.0 blocks elections while an upgraded voter is down | Yes; open (bugs/bug-operations-162.md). | `LogRecoveryTest` |
