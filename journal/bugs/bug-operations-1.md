# operations-1, operations-2, sources-24: nodes ran one plan under different configurations or types

**Found by** an independent test of the operator's tools, and one of sources.

**Symptom.** A repointed source lost or repeated rows while the nodes' files differed (operations-1). One query compared text
under two locales during a rolling restart (operations-2). A node sorted a recreated enum in its old order (sources-24).

**Cause.** A stage named its source and types only by name, and each node applied its own meaning.

**Fix.** Each stage carries its source's role and address, or else the locale and the types and collations that it uses. The node
compares them before the stage, with each batch and afterwards. A mismatch plans the query again, for up to 20 s, and a takeover
adopts no such stage. The catalog's version would not do: any comment changes it. For the nodes' libraries, see
bug-node-libraries.md.

**Test.** `MixedConfigurationTest` and `StageAssumptionsTest`.

**Cost.** While nodes differ in a source's address, or in the locale, the affected queries wait, and fail with 40001 after
20 s. The checks' time was not measured.
