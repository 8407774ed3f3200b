# operations-43: `add-user` stored another name in the POSIX locale

**Found by** an independent test of the operator's procedures.

**How it showed.** The user could not log in.

**Cause.** The JVM decodes other bytes of an argument as U+FFFD.

**Fix.** Such a name is refused.

**Test.** `AccountTest.refusesAUserNameThatTheLocaleCannotDecode`.

**Cost.** None.
