# A job ended for another build, though no file had changed

**Showed.** After a fault, rank 0 opened `a/_utils.so` and rank 1 `b/_utils.so`. In another job, a wrapper's second program had not reached `MPI_Init` when
a rank of the first was killed. Both ended with 127.

**Found by** the hunt for bugs at b32fbab.

**Cause.** A process was compared, by names, with all that any rank had loaded. For the same reason, a replacement could run another rank's program.

**Fix.** It is compared with [what its own rank had loaded](../same-code.md#one-rule-contents-and-the-ranks-own-past). A rank that has loaded nothing has nothing to match.

**Test.** `test_later_ranks_may_open_other_plugins_of_the_same_name`, `test_a_second_program_may_be_slow_to_start` and
`test_a_rank_must_run_its_own_program_again` in tests/jobs/same_code/test_same_code.py.

**Cost.** One flood from each node if the job has several executables, or two if a wrapped rank reaches `MPI_Init` 250 ms after the first. It is a new announcement.

**Left.** If a node is lost within those 250 ms, its ranks were taken to have run any of the programs that the job knew. [That is closed](restart-ran-other-code.md).

Reproducers: same-name-plugins-end-job, second-program-called-other-build
