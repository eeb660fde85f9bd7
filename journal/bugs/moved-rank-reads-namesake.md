# A rank that had moved read on in another host's file of the same path

**Showed.** Each host had its part of the input at one path on its own disk. After a drain or a node's death, the rank went on in its new host's part, and
the job exited with 0. And a drain ended a job whose wrapper had redirected standard input from such a disk.

**Found.** A tester of the latest fixes found both.

**Cause.** A restore opened an input by its path, and a drain asked only whether the path existed. It passed over standard input, as the agent's.

**Fix.** An image holds a sample of each file on a local disk that is open only for reading. On another disk, a file with other contents makes that host unfit;
if no host has the right one, the job ends and names it. A drain compares samples first, and is refused. It counts standard input unless the agent gave it.

**Test.** `test_a_rank_that_has_moved_does_not_read_on_in_a_namesake` and `test_a_host_that_has_an_input_of_its_own_is_not_drained` in
`tests/jobs/protected_runs/test_protect_resuming.py`.

**Cost.** Eight reads of 1 KiB for each such file at a checkpoint. The format of images has changed.

**Then.** Files that differed only between the samples [passed for copies](namesake-passes-for-a-copy.md).

Reproducers: moved-rank-reads-namesake, drain-ends-job-with-local-stdin
