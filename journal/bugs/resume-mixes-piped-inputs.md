# A job went on from the checkpoint of another piped input

**Showed.** Two cases shared a `--checkpoint-dir`, and their piped input differed only after 32 KiB. The second resumed the first one's checkpoint, and exited with 0.

**Found by.** The author of [an earlier fix](slow-pipe-case-called-finished.md), who left it as a suspicion.

**Cause.** The job needs its input, and only that much can be looked at while it stays in the pipe.

**Fix.** Each checkpoint records what rank 0 has been given so far. The launcher takes that much from the pipe, compares it, and has a small process
bring it again, followed by the rest.

**Test.** `test_all_input_that_a_checkpoint_stands_on_is_compared_before_a_job_goes_on`, in `tests/jobs/protected_runs/test_checkpoint_folder.py`.

**Cost.** Such a resume waits for that input before it starts, and holds it in memory once more for a while.

Reproducers: none
