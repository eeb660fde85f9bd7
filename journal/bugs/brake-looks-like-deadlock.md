# A long brake was taken for a deadlock

**Showed.** Once, under load, `tocsin checkpoint` failed after 10 s with "all its ranks wait in MPI with no data moving". The brake had stopped the ranks.

**Cause.** It had caught every rank inside an MPI call. The watches for stalls and hangs knew of the brake, and the check for a deadlock did not.

**Fix.** A host whose brake is applied does not say that it is blocked.

**Test.** `test_a_checkpoint_waits_for_the_end_of_a_brake`, which meets that order only by chance.
