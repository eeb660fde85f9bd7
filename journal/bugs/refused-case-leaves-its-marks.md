# A case that was refused made the folder its own as well

**Showed.** Two cases started together with one `--checkpoint-dir`, and one was refused. Run again later, it was called finished,
with status 0, and never ran.

**Found by.** A tester of the operator's tools.

**Cause.** Both had checked the empty folder, and each left its marks once it had formed, before it held the lock.

**Fix.** A node leaves marks only once it holds the folder, after a file that names its job. If another job's has appeared since
the launch, the job is refused, even though that one has ended meanwhile.

**Test.** `test_a_case_that_starts_with_another_leaves_no_mark_and_takes_no_checkpoint` in `tests/jobs/protected_runs/test_checkpoint_folder.py`.

**Cost.** One more file in the folder.

Reproducers: refused-case-leaves-its-marks
