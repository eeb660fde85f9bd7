# A moved rank missed a file that only its first host had

**Showed.** Two nodes shared a host. One was drained, did not find the table that the other had written, and went on with a default.

**Found by.** The outside check of 3982b716, on hosts and their own disks (model-run).

**Cause.** A drain looked only at the files of the node that was leaving, and a guest's miss was not checked.

**Fix.** A node that stays objects to the drain if it has such files on the leaver's disk.

**Test.** `test_a_node_is_not_drained_away_from_a_file_that_its_neighbor_has_written`, in `tests/jobs/protected_runs/test_protect_returning_hosts.py`.

**Cost.** That drain is refused even if the leaver would never have read the file.

Reproducers: guest-misses-file-of-its-first-host
