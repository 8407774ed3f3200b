# operations-13: a relative `sslrootcert` started at the working directory

**Found by** an independent test of the operator's tools.

**Symptom.** `check` passed in the file's directory, and a node under systemd failed with 08001.

**Cause.** The URL's parameter was not resolved like the other paths.

**Fix.** The loader resolves it against the file's directory, unless it is `system`.

**Test.** `ConfigReloaderTest.rootCertificateIsRelativeToTheFile`.

**Cost.** A path that relied on the working directory must be changed.
