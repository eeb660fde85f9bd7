# An unfinished last checkpoint was reported twice

**Showed.** `test_it_is_reported_after_a_recovery_with_no_restore_too` failed once under load. Run by hand, its job printed the warning twice in 5 runs of 6.

**Found by.** A run of the job tests on a loaded machine.

**Cause.** The agent told from the ranks' last version whether they had given the warning. If no version had ever been confirmed, they named none.

**Fix.** The ranks always tell the store that they have finished.

**Test.** That one. Its job then warned once in each of 30 runs.

**Cost.** None.
