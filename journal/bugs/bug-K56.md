# K56: an estimate of 379 s without live costs (not reproduced)

**Found by** one benchmark run with `live_costs: false`.

**How it showed.** One estimate was 379 s.

**Cause.** Suspected: a link's first, low state was frozen.

**Fix.** Since before 0.2.0, a much better measurement replaces that state. Nothing more was changed.

**Test.** `LinkEstimatorTest.firstStateRecoversFromAStartOnBusyCores` tries the suspected cause with 100 seeds, and passes.
