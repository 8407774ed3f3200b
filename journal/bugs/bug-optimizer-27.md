# optimizer-27: a cast from `text` to `text[]` passed a granted view

**Found by** an independent test of the new barrier rules.

**How it showed.** Its error, "malformed array literal", quoted a value that the view hides.

**Cause.** The new allowlist compared the element types of a cast, so it took this one for a cast from text to text.

**Fix.** Both types must be arrays, or neither. Constants of user-defined types left the allowlist too, because a domain checks its
constraints when the constant is reached; that was not seen to leak.

**Test.** `CasesTest` with `cases/barriers.sql`.

**Cost.** None expected; not measured.
