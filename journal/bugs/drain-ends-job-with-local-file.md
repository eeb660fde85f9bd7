# A drain ended a job that had a file on the host's own disk

**Showed.** A rank had written to its host's scratch disk, or had an input open there. `tocsin drain` reported success, and the
rollback that followed ended the job, with all its work.

**Found by.** A tester of the operator's tools. Another showed that the first fix missed files that are only read, or ignored.

**Cause.** Whether the heirs can reach a host's files was first asked in the rollback, when that host had left for good.

**Fix.** At the checkpoint before a departure, each host signs every journal that it can reach, and the one that is to leave lists
its open files. In one more agreement, that host looks for a file in a journal that no other has signed, and the others look for
its paths. If either fails it stays, and names the file. Tocsin moves no files between disks.

**Test.** `test_a_host_that_has_the_only_copy_of_a_file_is_not_drained` and
`test_a_host_whose_ranks_hold_a_file_that_the_others_lack_is_not_drained` in `tests/jobs/protected_runs/test_protect_resuming.py`.

**Cost.** A departure takes one more agreement, and maybe one more checkpoint. It is refused if any host lacks a path, even one
that would get no rank. Not covered: the inputs of a host that leaves because [no checkpoint could be taken for 30 s](late-drain-strands-local-file.md), and files beyond [8,192](namesake-on-a-host-of-the-same-name.md). A disk that only some nodes share has [its own page](drain-of-host-with-two-nodes-ends-job.md).

Reproducers: drain-ends-job-with-local-file, drain-ends-job-with-local-input
