# operations-66: `init` wrote text with a control character as base64

**Found by** an independent test of the operator's tools.

**How it showed.** A name or partition value with U+0081 became `!!binary`, and queries of the table failed.

**Cause.** That is the YAML writer's default for unprintable text.

**Fix.** `init` writes an escape sequence.

**Test.** `InitAndCheckTest.initKeepsControlCharacters`, which failed without the fix.

**Cost.** None.
