# A survivor's abort ended a protected job that a crash should have rolled back

**Showed.** A node crashed while its rank wrote a record in MPI-IO's atomic mode. Another rank read half of the record, and the program's own check called
`MPI_Abort`. The job ended, with no rollback and no word of the crash.

**Found.** A tester of MPI-IO's clients found it, by killing ranks of a program that checks itself.

**Cause.** The kernel frees a dead process's file locks at once, and survivors run on until the rollback reaches them. Their abort, or their exit, was
final whatever else had happened, and a death that was seen after it was ignored. The same goes for a program's own `flock` and `fcntl` locks.

**Fix.** An abort stands only if no fault struck in the same generation. The hosts vote on that (`StatusFlag::struck`), so the job's end waits until each
has voted or has been evicted. An agent that is about to kill a process looks whether somebody else already has. A failure that is really the program's own
comes again in the next generation, and the verdict on a crash loop stays final.

**Test.** `test_a_failure_that_a_fault_has_led_to_is_rolled_back` in `tests/jobs/protected_jobs/test_protect.py`.

**Cost.** Protocol: two flags in the agents' votes. A protected job that aborts while a node is silent now waits for that node or its eviction, where it ended
after a second. A rollback reads `/proc` once for each rank.

**Left.** The survivor does read the torn record, and what it prints about that is not taken back.

Reproducers: survivors-see-half-written-file
