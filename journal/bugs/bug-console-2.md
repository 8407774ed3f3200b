# console-2: Run deleted comments

**Found by** an independent test of the console in Chromium.

**How it showed.** Comments around the statement vanished from the editor.

**Cause.** The server's trimmed SQL replaced the text.

**Fix.** The editor keeps what was submitted, and treats text with trimmed comments as a draft.

**Test.** `ConsoleTest.keepsCommentsAfterRunAndDraftAfterReload`.

**Cost.** None.
