# access-lead-csv: a formula could follow a semicolon or a line break

An independent test of access control suspected it. Python's CSV reader with the semicolon as its delimiter, which
spreadsheets use in many locales, read the exported value `a;=1+1;b` as a cell `=1+1`. A line break did the same. No
spreadsheet program was run.

**Cause.** Only the start of a value was escaped. Such a reader does not recognize a quote that follows a comma.

**Fix.** `format=csv` also puts the apostrophe after a semicolon or line break that a formula follows.

**Test.** `CsvExportTest#escapesFormulaAfterSemicolonOrLineBreakUnlessRawIsRequested`.

**Cost.** Such text, a list with hyphens for example, gains apostrophes. `csv_raw`, JSON and `COPY` change no value. Speed was not measured.
