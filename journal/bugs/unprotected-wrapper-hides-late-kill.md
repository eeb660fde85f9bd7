# Without `--protect`, a wrapper hid a kill after `MPI_Finalize`

**Showed.** With `sh -c './model; true'`, a program that was killed after `MPI_Finalize`, as it wrote its results, gave status 0.

**Found by.** An attack on an earlier fix, or a check of the promises.

**Cause.** Only a parent learns how a process has ended, and the agent saw the wrapper's status alone.

**Fix.** In `MPI_Finalize` a wrapped program starts one idle thread, which the agent traces (`board/exit_witness.hpp`). A thread ends with
the status of its process, and the wrapper cannot reap the program until the agent has seen that. A fatal signal is then a death, whatever the wrapper
makes of it. An exit status is still the wrapper's to forgive. A mark set by an exit handler would have taken `_exit` and `exec` for kills,
and tracing the program's own threads would have broken LeakSanitizer.

A tester found that a program in a pid namespace started no such thread. It now names its namespace too, and the agent looks for the thread among the wrapper's descendants.

**Test.** `test_a_wrapper_cannot_hide_a_kill_after_finalize` and `test_nor_can_one_in_a_pid_namespace` in tests/jobs/faults/test_untold_deaths.py.

**Cost.** One thread in each wrapped rank, from `MPI_Finalize` on. A script that itself kills its finalized program now fails the job.
The message `Finalizing` has two new fields.

**Left.** Where the agent may not trace (Yama's scopes 2 and 3, or a debugger), nobody but the wrapper can learn the status, so the wrapper's stands (such a job [now fails](unknown-outcome-passed-for-success.md)).
Linux 4.18 gives a status only to the parent and the one tracer, so no fix is possible there.

Reproducers: unprotected-wrapper-hides-late-kill, pid-namespace-hides-late-kill
