# A requeue lost the rows below a header

**Found by.** A model, testing as a user would.

**Showed.** `echo day >table; mpiexec --requeue … >>table` ended with the last allocation's rows alone.

**Cause.** A file that is appended to was taken never to be emptied.

**Fix.** Each run with a folder notes where it began in each file, and prints again what has gone from there. See [the design](../script-of-steps.md).

**Cost.** A copy of the output in the checkpoint folder.

**Test.** `test_a_run_that_is_no_step_prints_again_what_its_file_has_lost`.
