# Four small faults of the console

**Found by** an independent test of the console in Chromium.

**How it showed.** Two clicks on `SELECT *` gave a syntax error. A cancelled query had a full progress bar. A reader was offered "Stop sharing". Both downloads had one file name.

**Cause.** Separate oversights.

**Fix.** A statement replaces the editor's text, which can be undone. Only a success fills the bar. The annotations have `can_share`. The raw file ends in `-raw.csv`.

**Test.** `ConsoleTest`, in which two tests asserted the concatenation and the reader's error, and now assert the new behavior. The file name has no test.

**Cost.** None.
