# An upgraded run could not resume with a new host

**Showed.** A run of 0.3.0 had a folder on each host. The new host had been given `.tocsin-runtime`, and the nodes still disagreed about their version. The reproducer is `upgraded-run-cannot-resume-with-a-new-host`.

**Found by.** The outside check of a61e0e5b, on upgrades (model-run).

**Cause.** A folder with no `.tocsin-job` is not handed over. This build then writes its own record and runtime there, before it has heard any peer.

**Fix.** A folder in which Tocsin has nothing but `.tocsin-runtime` is handed over to that copy. One that still has other marks is not: its record was removed in order to start afresh.
A host that has made the record, and is then turned down by its peers, removes the record and its own runtime again.

**Left.** A host that times out or is killed before it has heard a peer keeps its record, since hosts that share the folder may be waiting with it. Empty that folder before the copy is put there.

**Test.** `test_a_new_host_goes_on_under_the_copy_that_it_is_given` in `tests/jobs/protected_runs/test_protect_upgrades.py`.

Reproducers: upgraded-run-cannot-resume-with-a-new-host, launcher-with-the-copy-cannot-hand-over
