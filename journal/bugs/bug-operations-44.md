# operations-44: `check` passed where no node could start

**Found by** an independent test of the operator's tools.

**Symptom.** With a `noexec` temporary directory, a node exited with `UnsatisfiedLinkError`.

**Cause.** Netty unpacks its native library there, and `check` did not load it.

**Fix.** `check` loads it, and names the option that selects another directory.

**Test.** `InitAndCheckTest.checkReportsANativeLibraryThatCannotBeLoaded`.

**Cost.** Not measured; none is expected.
