# access-9: the lexer misread a continued escape string

An independent test of access control found it. A subquery after such a string bypassed analysis.

**Cause.** The part after the line break was read as a standard string.

**Fix.** A continued string is one token. Octal and hexadecimal escapes are now bytes. A configured view whose
text cannot be wrapped as a barrier is no longer readable through a grant on it.

**Test.** `SessionEquivalenceTest#matchesPostgres`.

**Cost.** None.
