# A revoke crashed a rank that was about to call the program's operation

**Showed.** Under `MPI_THREAD_MULTIPLE`, a healthy rank died of SIGSEGV in its next wait.

**Found by** `test_no_call_succeeds_with_wrong_data_if_one_rank_gives_other_arguments`.

**Cause.** A round of progress may not call the program, so the collective had asked for a turn. The same round then saw the revoke, ended the collective and gave its schedule away. The turn still ran.

**Fix.** Once a turn is asked for, only the turn ends the collective.

**Test.** That search, on 16 ranks. It is a race, which showed within 400 trials in three runs of three. An attempt to force it with a death failed, since a round handles messages before faults.

**Cost.** None.
