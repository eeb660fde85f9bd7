# A spawn of a link to the job's program ran it under the job's name

**Showed.** `./model` spawned `./worker`, a link to itself, and the child took itself for the model.

**Found by.** The second outside check of 3982b716, on the clients (model-run).

**Cause.** Any name of the same file was accepted, and then dropped.

**Fix.** The command must be the job's own name for the program, however its folder is spelt, or the file's real name. Any other gets `MPI_ERR_SPAWN`, as every other program does. The name cannot be passed on, since it may be a wrapper that starts the program.

**Test.** `test_a_program_is_not_started_for_another_link_to_it` in `tests/jobs/mpi/test_spawns.py`.

**Cost.** None.

Reproducers: spawn-of-link-runs-under-the-jobs-name
