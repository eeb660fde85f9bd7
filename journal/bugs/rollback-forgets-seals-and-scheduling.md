# A rollback forgot a memfd's seals

**Showed.** A sealed memfd came back unsealed, and could not be sealed again. The reproducer is `rollback-forgets-seals-and-scheduling`, whose other settings [an earlier fix](rollback-lifts-programs-sandbox.md) had brought back.

**Found by.** An outside check of the first fixes after 0.3.0, on processes (model-run).

**Cause.** A memfd was restored as any removed file. More widely, state that the image did not know was neither saved nor named.

**Fix.** A memfd comes back as a memfd, with its name and seals, and any nameless file with its times. Seven more settings of `prctl` are saved. [The closed list](../closed-list.md) names what cannot be read back.

**Test.** `test_seals_leases_and_the_times_of_a_removed_file_come_back` and `test_state_that_cannot_be_saved_is_named` in `tests/jobs/protected_processes/test_protect_kernel_state.py`.

**Cost.** Before Linux 5.11, each call that is not stopped runs 39 more instructions of the filter.
