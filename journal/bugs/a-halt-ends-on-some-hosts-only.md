# A halt could end on some hosts and last on the others

**Showed.** In the simulation of rounds only. After a checkpoint for a departure, some hosts let their ranks run and voted for the next, while the others stayed parked and never voted.
If the host that was to leave was among the first, it waited for a halt that could not come. By the code, a drain then stands still until its patience ends, and a move of ranks to a newcomer has no such limit.

**Cause.** Each host judged by itself whether the halt was over, and two things could make them differ.

- A host compares the count of refusals with that at its own vote. One that hears of a refusal just after its vote sees a change. One that heard of it before the cut sees none.
- A version that has lost a shard may be confirmed all the same. Hosts that hear of the loss first try again, and the others halt.

**Options.** The votes could carry the count, with no halt unless all are equal. That mends only the first case.
A further agreement after the confirmation mends the second, but every stop and drain would pay for it.

**Fix.** A host that ends a halt announces its stamp, and every host that hears of it ends that halt too. A demand that still stands then halts again.

**Test.** `SimulatedRounds` in tests/protocol/checkpoints/simulation_test.cpp. Without the rule it fails within 300 seeds.

Reproducers: none.
