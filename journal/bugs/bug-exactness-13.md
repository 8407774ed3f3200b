# exactness-13: harmless settings and binary results were refused

An independent test of exactness found it. `SET geqo` failed, and so did a binary `integer[]` under
`extra_float_digits = 0`.

**Cause.** The list of ignored parameters was incomplete, Boolean values were compared as text, and the
refusal of binary results ignored the type.

**Fix.** The list is longer, and only types that the setting affects are refused. The limit on SQL text also
counts characters instead of UTF-16 units.

**Test.** `SessionEquivalenceTest#matchesPostgres`,
`ProtocolEquivalenceTest#encodesBinaryValuesThatLossySettingsDoNotAffect`.

**Cost.** None.
