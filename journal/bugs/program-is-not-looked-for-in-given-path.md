# `-x PATH=...` did not choose the program

**Showed.** The ranks had the given `PATH`, but were the program from `mpiexec`'s own. The reproducer is `program-is-not-looked-for-in-given-path`.

**Found by.** A second outside check of 3982b716, on the operator's tools (model-run).

**Cause.** `search_path` read the process's own variable.

**Fix.** The launcher, the agent and the marks of a run search the `PATH` that the command line gives that program first. `mpiexec`'s own follows, so a command that worked still does.

**Test.** `test_a_program_is_looked_for_in_the_path_that_it_is_given` in `tests/jobs/launching/test_given_words.py`.

**Cost.** None.
