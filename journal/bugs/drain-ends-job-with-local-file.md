# A drain ended a job that had a file on the host's own disk

**Showed.** A rank had written to its host's scratch disk. `tocsin drain` reported success, and the rollback that followed ended
the job, with all its work.

**Found by.** A tester of the operator's tools.

**Cause.** Whether the heirs can reach a host's files was first asked in the rollback, when that host had left for good.

**Fix.** At the checkpoint before a departure, each host signs every journal that it can reach. The one that is to leave then
looks for a file in a journal that no other has signed. If there is one it stays, and names the file. Tocsin moves no files
between disks.

**Test.** `test_a_host_that_has_the_only_copy_of_a_file_is_not_drained` in `tests/jobs/test_protect_resuming.py`.

**Cost.** A departure may take one more checkpoint. Not covered: a host that leaves because no checkpoint could be taken for 30 s,
and a disk that another node shares while the ranks go to a third.

Reproducers: drain-ends-job-with-local-file
