# A spawned process was replaced by one of the job's first kind

**Showed.** Children of `MPI_Comm_spawn` used `TOCSIN_REPAIR` among themselves. A replacement got the job's arguments and no
parent, so it did a parent's work, and the job exited with 0 and a wrong sum.

**Found by.** A tester of the core.

**Cause.** A repair always starts the job's own command.

**Fix.** `tocsin_recover` fails there after a death, at all ranks, and says why, as promise 17 allows. Passing the arguments on
would not do: programs choose their role by `MPI_Comm_get_parent`, and the parents' communicator holds the dead process for good.
Shrinking, and recovering from a revoke, work as before.

A tester of that fix found that only survivors had a say, so parents still replaced their only child in a merged communicator. Now each rank
also refuses if any member is neither from its `tocsin_start` nor a replacement that it has seen made.

**Test.** `test_a_spawned_process_is_not_replaced_by_one_without_parents` and `..._by_its_parents_either` in `tests/jobs/checkpoints/test_checkpoint_usage.py`.

**Cost.** Children that never needed their arguments or their parents are no longer repaired.

Reproducers: spawned-replacement-gets-jobs-arguments, merged-child-replaced-by-parent
