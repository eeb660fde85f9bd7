# A run was not handed to its kept copy once its build had been stripped

**Showed.** The resume ended with 127. The reproducer is `stripped-installation-is-not-handed-over`.

**Found by.** A second outside check of 3982b716, on the operator's tools (model-run).

**Cause.** The hand-over knew a build by its ids, and an image knows a library by its size too.

**Fix.** The hand-over compares the libraries' sizes with the copy's as well.

**Test.** `test_so_does_it_the_same_build_when_that_is_stripped` in `tests/jobs/protected_runs/test_protect_upgrades.py`.

**Cost.** None.
