# A fenced primary was read again while its successor was down

**Found by** a review of the fix for [replaced hosts](bug-replaced-host.md).

**How it showed.** After a node had left a host with `default_transaction_read_only` for an independent successor, a restart of that successor returned the fenced server's old rows.

**Cause.** A fenced primary was passed over only while a writable one answered.

**Fix.** The replacement is recorded in the `PromotionHistory`, and holds for as long as the server stays fenced. That review also found [a hidden fence](bug-successor-that-cannot-be-asked.md) and [a stalled sender](bug-standby-behind-a-stalled-sender.md).

**Cost.** None.

**Test.** `SourceAccessTest.neverReturnsToAFencedPrimary`.
