# A rank's own local file was taken for another node's

**Showed.** With two nodes on one host, a write or a `mkstemp` ended the job: "so does a rank that had another host's disk".

**Found by.** The outside check of 3982b716, on hosts and their own disks (model-run).

**Cause.** A change counted for the last thread whose call had been recorded. A grant, and the return of a call, come without that step.

**Fix.** The tracer knows whose call it is handling, on every path (`Tracer::caller`).

**Test.** `test_a_write_counts_for_its_own_rank_and_not_for_the_last_to_have_made_a_call`, in `tests/jobs/protected_runs/test_protect_returning_hosts.py`.

**Cost.** None.

Reproducers: heirs-busy-writer-is-taken-for-guest, temporary-files-end-job-on-shared-host
