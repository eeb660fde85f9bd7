# A compressed run of 0.2.0 was not handed over

**Showed.** `mpiexec` asked for 0.2.0 to be installed, though it was. The reproducer is `compressed-run-of-0-2-is-not-handed-over`.

**Found by.** The outside check of e21f217d, on the operator's tools (model-run).

**Cause.** The installation's path was sought in the parts as plain text.

**Fix.** The compressed shards at the front of a part are unpacked and searched first.

**Test.** `test_a_compressed_run_of_the_last_release_is_handed_over_too` in `tests/jobs/protected_runs/test_protect_upgrades.py`.

**Cost.** None.
