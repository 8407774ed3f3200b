# The spreadsheet download lost the digits of large integers

**Found by** an independent test of the console in Chromium.

**How it showed.** LibreOffice Calc showed `9007199254741033` as `9.00719925474103E+015`.

**Cause.** A spreadsheet keeps 15 significant digits of a number.

**Fix.** `format=csv` puts an apostrophe before a value that would lose an integer digit or one of its first four decimals, also in a text column. Floats, and quotients with many decimals, remain numbers, because a spreadsheet's `SUM` skips text. No spreadsheet program was run after the fix.

**Test.** `CsvExportTest.writesNumberAsTextIfASpreadsheetWouldRoundIt`.

**Cost.** Such a cell shows its apostrophe. `csv_raw` changes no value.
