# switching-1, switching-4: queries failed at a stopped server although another had the rows

**Found by** an independent test of plan switches.

**Symptom.** A table with `copies` failed with 08001 while its nearest copy was down (switching-1). So did a stage that started on
a replica which had been down for 10 s (switching-4).

**Cause.** A source's only server stays in the cost model when it is unreachable, and kept its price. After 10 s its error is
final, whether or not there is an alternative.

**Fix.** Copies are chosen among reachable servers. A server's first connection error is retried if a reachable replica, primary
or copy exists.

**Test.** `StageFailureTest.everyQueryAvoidsTheCopyThatRefusesConnections`.

**Cost.** Not measured; none is expected.
