# exactness-12: a pause within a message's header had no timeout

An independent test of exactness found it. The connection stayed open.

**Cause.** The timeout was set after the length had been read.

**Fix.** It is set after the first byte.

**Test.** `MessageQueueTest#readsRestOfHeaderWithTimeout`.

**Cost.** None.
