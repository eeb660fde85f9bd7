# A case was called finished if its wrapper found the program by a `PATH` of its own

**Showed.** A second case that differed in a variable exited with 0 and never ran.

**Found by** a tester of [the earlier fix](case-behind-cd-is-called-finished.md).

**Cause.** Only a script's words with a slash were looked for in the folders that it names.

**Fix.** All are, if they lead to an MPI program.

**Test.** `test_a_wrapper_may_find_its_program_by_a_path_of_its_own` in `tests/jobs/protected_runs/test_checkpoint_folder.py`.

**Cost.** More look-ups at a start with `--checkpoint-dir`.

**Then.** [A record of what the job has run](case-behind-module-load-is-called-finished.md) has replaced this guess.

Reproducers: case-behind-wrappers-path-is-called-finished
