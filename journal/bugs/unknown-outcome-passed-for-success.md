# An outcome that the agent could not see passed for success

**Showed.** Each of these had status 0:

1. A wrapped program was killed after `MPI_Finalize`, in a debugger, where the agent cannot trace it.
2. What a wrapped program had executed after `MPI_Finalize` was killed before the agent had attached to it.
3. A static wrapper cleared the environment, so each rank ran as a job of one.
4. Behind `exec interpreter manager.script "$@"`, a spawn of `worker.script` ran `manager.script`.

**Cause.** In each case the lack of evidence counted as evidence that all was well.

**Fix.** An unknown outcome is a failure.

1. The program marks its slot on the board at the very end of `exit`, and in `_exit`. With neither a trace nor that mark, it has died (`agent/children/exit_tracer.hpp`).
2. The program asks the agent to attach before it calls `exec`. A thread other than the main one cannot, and then a missed attach is a death.
3. The job fails if its command names an MPI program after a wrapper that the preloaded library cannot follow, and a rank ends before any has joined (`agent/code/opaque_wrapper.hpp`).
4. A child fails if a wrapper has put other words before its arguments, unless an info key allows that.

**Rejected.** To fail on a missed attach alone: on a busy node `exec true` ends before the agent attaches, so sound jobs would fail at random.
To fail whenever the command names an MPI program and no rank joins: `mpiexec ./model --help` and `mpiexec cp model /tmp` are ordinary.
A handler from `atexit` for the mark: Fortran's units and stdio are flushed after it, and a kill there loses output.

**Test.** `test_a_program_that_cannot_be_traced_succeeds_only_if_it_is_seen_to_exit` and `test_what_the_program_executes_is_traced_before_it_begins` in `tests/jobs/faults/test_untold_deaths.py`,
`test_ranks_that_a_wrapper_has_cut_off_from_the_job_fail_it` in `tests/jobs/binaries/test_static_wrappers.py`, and `test_a_child_does_not_run_with_a_wrappers_argument_in_place_of_its_own` in `tests/jobs/mpi/test_spawns.py`.

**Cost.** Where tracing is forbidden, a wrapped program that calls `exec` after `MPI_Finalize` fails. A program whose wrapper adds an input to every command line needs the info key to spawn with other arguments.

**Left.** A static wrapper that only a script names, or that chooses the program itself, has [its own page](static-wrapper-in-script-runs-other-mpi.md).

Reproducers: tracer-hides-late-kill, static-wrapper-runs-other-mpi, spawn-behind-wrapper-runs-parents-script
