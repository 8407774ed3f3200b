# overload-8: a sort by large text values exhausted the heap

**Found by** an independent test of overload.

**How it showed.** A sort of 1,200 values of 1.4 MB ended a node with a heap of 1 GB.

**Cause.** The sort sampled up to 4,096 whole keys without a reservation. The sample of a distributed sort had no limit in bytes either.

**Fix.** The sample is reserved, and ends at 16 MiB or when memory is refused. A distributed sort samples about 1 MiB of each producer. Arrays of keys pass through `LargeArrays`.

**Test.** `SmallHeapTest.sortLimitsItsSampleOfLargeKeys`.

**Cost.** Large keys are split into fewer and less even ranges. Not measured.
