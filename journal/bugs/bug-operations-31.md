# operations-31: a replica's URL could name another database

**Found by** an independent test of the operator's tools.

**Symptom.** Queries read the other database's rows, and `check` passed.

**Cause.** A replica was compared with its primary only by server.

**Fix.** The loader refuses a replica whose database has another name, which a physical replica cannot have.

**Test.** `ConfigReloaderTest.replicaMustNameItsSourcesDatabase`.

**Cost.** A proxy may no longer give a replica's database another name.
