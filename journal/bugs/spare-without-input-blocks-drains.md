# One spare that lacked an input blocked a drain

**Showed.** The drain was refused, though another spare had all that the ranks needed.

**Found by.** The outside check of 3982b716, on hosts (model-run).

**Cause.** Every host voted on the move, and any objection refused it.

**Fix.** [One check for every move](../moving-ranks.md). A host that objects is passed over, and the drain is refused only if no other will do.

**Test.** `test_a_drain_passes_over_a_spare_that_lacks_an_input` and the next, in `tests/jobs/protected_runs/test_protect_moves.py`.

**Cost.** If all spares object, a drain now puts two nodes' ranks on one host, as it does in a job without spares.

Reproducers: spare-without-input-blocks-drains
