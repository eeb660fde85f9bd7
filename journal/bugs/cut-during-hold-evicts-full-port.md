# A cut during a hold evicted a sound port's node

**Showed.** In the simulator, the job kept a sound port full, and its node was cut off for 3 s now and then. Promise 6 tolerates both, and yet 5 runs of 7,500 evicted it.

**Found by** a scenario that was written to guard another change.

**Cause.** A [hold's](../full-ports.md) verdict was what the path looked like when both ends were last seen to hold. If a cut hid the rest of the hold, that could be a moment
at which the queue had not drained. Both ends still completed the hold, by their clocks.

**Fix.** A silence of 2 s that begins during a hold voids its verdict so far.

**Test.** `AFullPortThatIsCutOffDuringAHold`, and `full-port-and-cuts` among the simulator's gray failures. None of those 7,500 runs now loses a node.

**Cost.** A bad port that is also silent for that long, at the end of a hold, needs another. No other lossy port was evicted later, in 1,800 runs.

**Open.** A tester found that with 10% of loss added, 5 simulated runs of 850 still evict that node ([test](../../tests/known_bugs/network/full-port-with-cuts-and-loss-is-evicted)).
