# A handed-over run gave its release's wrong answer with no warning

**Found by.** A model, testing as a user would.

**Showed.** A run of 0.3.0 finished an old case that this release refuses. The notice named only "another build".

**Cause.** The notice was the same for every build.

**Fix.** It names the release, says that it has known wrong answers, and where they are listed. A warning is the most that can be had: an image holds the old code, and only that build can restore it. To refuse would lose every stored run.

**Cost.** None.

**Test.** `test_a_run_of_0_3_or_later_is_handed_over_to_its_copy` in `tests/jobs/protected_runs/test_protect_upgrades.py`.
