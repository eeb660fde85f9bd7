# A case was called finished if the first one's input had not been a stream

**Showed.** After a case with a file as its input, another whose pipe was slow to begin exited with 0 and never ran. After a case with no input, so did one with any.

**Found by** a tester of [the fix for slow pipes](slow-pipe-case-called-finished.md).

**Cause.** A later run waited for its input only if the folder had a record of a stream.

**Fix.** A file and `/dev/null` leave that record too. An empty input counts only once the job has finished or saved a checkpoint, so a run that failed for want of input may be given some.

**Test.** `test_the_input_of_another_case_may_come_in_another_way` and the test after it, in `tests/jobs/protected_runs/test_checkpoint_folder.py`.

**Cost.** A later run reads an input file once more. If its own input is a pipe that stays open and empty, as under `ssh` without `-n`, it says after 10 s that it waits,
and is refused after `--outage-timeout`, with the advice `</dev/null`.

Reproducers: slow-pipe-after-file-is-called-finished
