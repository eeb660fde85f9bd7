# Checkpoints with one number were taken for no progress

**Showed.** A program that passed 0 to every `tocsin_checkpoint` was ended at its tenth crash, though hundreds of checkpoints lay in between.

**Found by.** The review of b32fbab.

**Cause.** Progress meant a new label.

**Fix.** The store counts confirmations too. To take each for progress would be as wrong, since many programs save the state that they have just
restored, and would then be repaired for ever. So three with one label are progress. One or two are not if the program's labels have varied, and
otherwise leave it open, so that the [higher limit](spawned-crash-rolls-back-for-ever.md) applies. Comparing contents would not do: a state may hold a
timer, and a node sees only its own part.

**Test.** `test_checkpoints_count_as_progress_whatever_their_labels` and `saves_and_crashes_in_place` in `tests/jobs/faults/test_crash_loops.py`.

**Cost.** A program that saves its first version again and then crashes is tried 50 times, not 10. One that saves the same state three times before
each crash is not ended.

Reproducers: constant-version-ends-job
