# operations-42: numbers had the digits of the machine's locale

**Found by** an independent test of the operator's tools.

**Symptom.** Under `ar_SA`, logins failed and `add-user` damaged the users file.

**Cause.** `formatted` uses the default locale.

**Fix.** Every command sets the root locale first.

**Test.** `InitAndCheckTest.commandsPrintAsciiDigitsUnderAnyLocale`.

**Cost.** Not measured; none is expected.
