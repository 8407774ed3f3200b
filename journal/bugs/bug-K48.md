# K48, K61: `SwitchKindsTest` failed now and then

**Found by** that test, on starved cores.

**How it showed.** K48: a query once kept its scan for 23 s although its keys were few. K61: cases ended without the expected switch, and the test was
changed to wait for settled round trips, with another query and other table sizes.

**Cause.** Two causes are fixed, in bug-K51.md and bug-switching-6.md. To see whether the test's changes were still needed, its three cases of `plan` switches ran in
the original form 12 times, and failed in 5. Four failures had no switch and took 0.2 to 1.1 s; where the report was read, the first plan was already
the right one. The fifth switched, but failed an assertion on the stages. Seconds after start-up, links of 40 ms and 2 Mbit/s read 42 to 458 ms and up to 92 Mbit/s, so the first plan varies.
The original test assumed a first plan that nothing promises.

**Fix.** None; the test keeps its current form, which passed 14 of 14 runs. K48's symptom appeared in none of these runs, so there is no failing test for it.

**Test.** `SwitchKindsTest`.

**Cost.** None.
