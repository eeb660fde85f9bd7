# The same command again destroyed what a run had printed

**Found by.** A model, testing as a user would.

**Showed.** A stopped job advised to run the same command again. Its `>out` emptied the file, and the run ended with 0 and half of its results.

**Cause.** Output was printed again only with `--requeue`, `--step` or `--if-finished skip`.

**Fix.** Any run with a folder prints its earlier output again into a file that has lost it, also when the run has finished. See [the design](../script-of-steps.md).

**Cost.** A copy of the output in the checkpoint folder, which stays after the run. A script that moves the first part away and joins the parts later gets that part twice.

**Test.** `test_a_run_that_is_no_step_prints_again_what_its_file_has_lost`.
