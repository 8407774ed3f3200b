# Leads from the independent tests of operations

| Lead | Verdict | Checked by |
|---|---|---|
| A half-copied file resets the retention time | Refused (bug-operations-5.md). | `ConfigReloaderTest` |
| A duplicated node ID forms two majorities | See bug-operations-8.md. | Not run again |
| Two voters, one with an empty disk | It founds no log while a listed node is missing or knows of one. | Reading only |
| A replica's URL names another database | Refused (bug-operations-31.md). | `ConfigReloaderTest` |
| `add-user` in the POSIX locale | See bug-operations-43.md. | Not run again |
| A name that is added again inherits its predecessor's objects | See bug-access-4.md. | Not run again |
| Paused downloads, `HEAD`, empty passwords | See bug-operations-lead-http.md. | Not run again |
| A takeover adopts stages of another URL or locale | No. `AdoptableStages` compares each stage's assumptions. | Reading only |
| Nodes differ in PostgreSQL, ICU or the C library | A wrong answer, fixed (bug-node-libraries.md). | `MixedConfigurationTest` |
| A takeover without a `query` audit event; a configured table hides a saved view; `init` takes equal tables with an extra column for partitions | Not examined. | |
| An uncommitted later term on a voter of 0.2.0 blocks elections while an upgraded voter is down; after a log reset, a restored schema cache outranks newer imports | Not examined. | |
