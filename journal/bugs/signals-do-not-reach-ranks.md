# SIGUSR1 and SIGTERM did not reach the ranks

**Problem.** `kill -USR1` of `mpiexec`, the usual way to ask a model for a restart file, did nothing. SIGTERM killed the ranks with no notice, so a program that saves itself lost its work.

**Cause.** `mpiexec` blocked SIGUSR1, which is right only if a scheduler signals each rank too. A stop killed the ranks at once.

**Rule.** Each rank gets the signal once. Without `--protect`, a rank that handles SIGTERM has 30 s to end, and the job's communication and `MPI_Finalize` work meanwhile.

## Whether a rank has had it already

The kernel does not say. None of the rejected options was built.

| Option | Against it |
|---|---|
| Always pass it on | Under Slurm each rank gets two, and a second signal often means "stop without saving" |
| Wrap the ranks' handlers | It misses `sigwait` and static programs |
| A further process that does nothing but get signals | Every job would pay for it |
| Put the agent in a process group of its own | It reads the terminal, and must stop with `mpiexec` |
| **The agent is the witness.** `mpiexec` tells it by a queued signal, so a plain one was sent to all | It shares the process group of `mpiexec`, and waits a second for the other signal |

Agents are now named `tocsin-agent`, so that `pkill -USR1 mpiexec` passes them over. A signal to the group is recognized by its sender: `timeout`, or a shell with job control.
SIGTERM is passed on unless it came from root's daemon, since to miss it costs more than to get it twice.

## The grace

The stop is announced at once, as before, so the status is 143 and no restart follows. Only the kill waits. A node with handlers says so, and the others then do not end the job over its head.
A host that leaves a job which can go on calls no handler: PETSc's would abort the whole job.

**Left.** SIGUSR1 that another program sends to the process group of a job on one machine is taken for one to every process, and is lost.

Tests: `tests/jobs/launching/test_signals_for_ranks.py`.
