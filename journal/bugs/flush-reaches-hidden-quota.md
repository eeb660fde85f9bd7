# A flush ran into a quota that it could not see, and the program lost records in silence

**Showed.** The outputs and the checkpoints of a program of `recovery.h` shared a quota that `statvfs` did not show. Each flush took all the room for a moment, `fwrite` failed unchecked, and nothing spoke of the outputs.

**Cause.** A high limit and a low one look alike until the disk refuses. Any probe, `fallocate` too, takes the room that it asks about.

**The safe outcome.** A node tells a refusal by the disk from its own check of the room, which leaves a margin. After the former, the job says at once, and again at its end, that its output may be short.

**Still so.** The records are lost, and the exit status is the program's own ([test](../../tests/known_bugs/store/flush-reaches-hidden-quota)). Only repeating the program's write would keep them, and without `--protect` nothing watches its writes.
Failing the job was rejected: its outputs may be on another disk, or checked, and a full checkpoint disk is documented to cost only checkpoints.

**Test.** `test_a_flush_that_has_run_into_a_hidden_quota_says_that_output_may_be_short`.
