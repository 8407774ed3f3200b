# history-22: estimates omitted the copy of a stored result

**Found by** an independent check of clients' records under faults.

**Symptom.** An export over 4 Mbit/s links was estimated at 3 s and took 9 s, every time.

**Cause.** The copy was priced as one commit, whatever its size.

**Fix.** The estimate adds the result's bytes over the link to the nearest node.

**Test.** `DeliveryTimeTest`.

**Cost.** Not measured; none is expected.
