# A replacement that computed after its wrapper had was taken for stalled

**Showed.** A wrapper ran a preprocessor, and then executed a program that computed before `MPI_Init`. After a fault the job ended with 127.

**Found by** a tester of [the fix for short commands](busy-wrapper-taken-for-stalled.md), which caused it.

**Cause.** The time of ended commands is read only while their parent sleeps, so the total dropped, and showed no gain until the program had made up for that.

**Fix.** A gain in the time of the live processes counts too.

**Test.** `test_a_later_rank_may_compute_after_a_command_of_its_wrappers_has` in `tests/jobs/faults/test_long_waits.py`.

**Cost.** A second look into `/proc` each second, while a process starts.

Reproducers: busy-replacement-taken-for-stalled
