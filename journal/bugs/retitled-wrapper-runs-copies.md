# A wrapper that set its title and cleared its environment ran jobs of one rank

**Showed.** Behind `perl -e '$0 = "wrapper"; %ENV = (); exec "./model"'`, each rank was a job of its own, with status 0. A tester of the recent fixes found it.

**Cause.** The preloaded library kept pointers into the first environment, which a title for `ps` overwrites. It took the emptied entry for a sign that `MPI_Init` had run.

**Fix.** It keeps copies, and `MPI_Init` tells it by a call.

**Test.** `test_a_wrapper_may_clear_the_environment[retitled]`.

**Cost.** None.

Reproducers: retitled-wrapper-runs-copies
