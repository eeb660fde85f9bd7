# A job that resumed with another `--checksums` or `--transport` hung at its next spawn

**Showed.** The restored ranks kept the old setting, and a process that they spawned took the new one, so their links never worked. And a job that had been
saved with `--checksums off` stayed unchecked when it was resumed without that flag, and did not say so.

**Found.** A tester of the core found it.

**Cause.** An image holds its links, with records that are already framed and partly sent. Nothing compared the two flags with those of the first run.

**Fix.** Both leave a mark in the checkpoint folder. A run with another setting is refused before it touches anything, and is told which flag resumes the job.

**Test.** `test_saved_ranks_are_not_resumed_with_other_links` in `tests/jobs/protected_runs/test_checkpoint_folder.py`.

**Cost.** Two more marks in the folder.

Reproducers: resume-with-other-link-flags-hangs
