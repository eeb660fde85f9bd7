# A script that spawned another got a copy of itself

**Showed.** Under `mpiexec ./manager.py`, `MPI_Comm_spawn(sys.executable, ["worker.py"])` succeeded, and the child ran `manager.py worker.py`.

**Found.** A tester of spawning from Python found it.

**Cause.** The interpreter passed for the job's own program. But an agent starts nothing but the job's command, and that command was the script.

**Fix.** If the job's command is the script, or a wrapper that adds a Python script, the spawn has to name that script, and the child gets it once. Another
script is not the job's own program, so it fails with `MPI_ERR_SPAWN`. The message gives the command line under which it works.

A tester of that fix found that it took any argument with the same last name as the wrapper for the script. It now has to be the very path that was executed.
Another found that only Python was known. So now are Julia, Perl, Ruby, Lua and Tcl.

**Test.** `test_a_script_is_not_started_in_place_of_another`, `test_a_wrappers_script_counts_for_the_interpreter_of_its_language` and `test_an_argument_that_a_wrapper_is_named_after_is_no_script` in `tests/jobs/mpi/test_spawns.py`.

**Cost.** Availability: a spawn of another script, which seemed to succeed, now fails until the job is started as the message says. The root of each spawn looks at its own
arguments once more. No format or protocol has changed.

**Left.** What a wrapper adds for an interpreter of another name cannot be told from an input that every child of a compiled program needs: the command lines are alike, and to refuse the one would refuse the other (such a job [now fails](unknown-outcome-passed-for-success.md)).

Reproducers: spawn-from-script-runs-the-parent, wrappers-argument-taken-for-script
