# exactness-5: binary values over 64 MiB failed

An independent test of exactness found it. They exceeded the limit of 128 MiB on a row.

**Cause.** The converted value was read back as one hexadecimal text.

**Fix.** It is read in parts of 8 MiB.

**Test.** `SessionEquivalenceTest#sendsBinaryValueOfMoreThanHalfTheRowLimit`.

**Cost.** Not measured.
