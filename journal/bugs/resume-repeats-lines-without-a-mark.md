# A job that resumed repeated its output with no mark

**Showed.** After SIGINT or a power cut, the same command printed again what had followed the checkpoint on disk. In `--output-dir`, which is appended to, no line said so.

**Found by** a check of promise 19 across runs.

**Cause.** Only a rollback within a run was marked.

**Fix.** A run marks its streams as it begins, if its folder has had an earlier run. A run that has saved itself and stopped has printed nothing since, so it leaves
`.tocsin-stopped` there. The next run removes that, and prints no mark.

**Test.** `test_a_run_marks_its_output_as_a_repeat_only_if_the_last_was_cut_short` in `tests/jobs/protected_jobs/test_protect_planned.py`.

**Cost.** One more file in the folder. A host whose own folder has missed the stop prints a mark that is not needed.

**Then.** The line was at first written just before the ranks resumed, and now and then came after their output: `test_an_abort_with_code_0_keeps_the_checkpoints` failed so.
It is now written before they are started, as in a rollback, so a resume that is then refused has it too.

**Then.** A tester found that a refused resume printed the mark too. Its pipe is still made first, but it is written only after the undo:
`test_a_resume_that_is_refused_for_an_open_output_undoes_nothing_and_marks_nothing`. A job that tries again without an unfit host still marks that.

Reproducers: resume-repeats-lines-without-a-mark, refused-resume-marks-a-rollback
