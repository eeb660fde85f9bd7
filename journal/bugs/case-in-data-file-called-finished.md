# A case was called finished if only a data file named its variable

**Showed.** A program's settings had `input = $STORM/wind`. With no fault, a second case that differed in `STORM` exited with 0 and never ran.

**Found by** the author of [an earlier fix](case-in-package-called-finished.md), who left it open.

**Cause.** Only programs and scripts were searched for the variables that had changed.

**Fix.** The tracer reads the user's small text files as the job opens them, and the agent notes the names that they refer to: after a `$`, or after a word such as `getenv`. Other words do not count, nor do
hidden files, or a resume from another terminal would be refused.

**Then.** A tester's job kept a copy of its batch script, which exported a time stamp, and could not resume. A name that the file has set, at the start of a line and before it uses it, is now passed over.
To pass over all that begins with `#!` was tried first, but missed a script that is run as `sh step`. A virtual environment's `activate` refers to `PS1`, which got a resume from another terminal refused, so it is passed over too.

**Test.** `test_a_data_file_may_refer_to_the_variables_of_its_case` and `test_a_batch_script_that_the_job_copies_names_no_variable`.

**Cost.** With `--checkpoint-dir`, each node reads up to 1,024 files of up to 256 KiB once more. Format: `.tocsin-referred.*`, and a message of the tracer's.
A run is refused, with the way to go on, for a changed variable to which such a file refers, even if the job has only copied that.

**Since.** This search is gone, and [every variable counts](../run-identity.md).

Reproducers: copied-batch-script-blocks-resume, case-in-unexecutable-script-called-finished, usage-comment-hides-cases-variable, venv-prompt-blocks-resume
