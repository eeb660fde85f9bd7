# An `exec` after `MPI_Finalize` let a wrapper hide a kill

**Showed.** With `sh -c './model; true'`, a model that finalized and then executed its post-processor gave status 0 when that was killed.

**Found by** reading [the fix for kills behind a wrapper](unprotected-wrapper-hides-late-kill.md).

**Cause.** The agent traces one idle thread of the program. `exec` ends that thread with status 0.

**Fix.** If the process is still there after such an end, the agent traces the process itself, and passes its signals on.

**Test.** `test_nor_a_kill_of_what_the_program_has_then_executed` in `tests/jobs/faults/test_untold_deaths.py`.

**Cost.** What a wrapped program executes after `MPI_Finalize` is traced, so no debugger can attach to it.

**Left.** The kernel holds `exec` until the thread has been reaped, and holds a new tracer until `exec` is over, so a kill between those two calls of the agent's was missed. [That is closed too](unknown-outcome-passed-for-success.md).
