# A skip undid a later step's edit, if the redirection was on a function

**Showed.** After `step a 3>table; step b sed -i ...`, a second run left the table as the first step had.

**Found by.** A model, testing as a user would.

**Cause.** The shell itself holds a function's redirection, so the file seemed to be the script's log, and later steps did not watch it.

**Fix.** Every file that a skip may fill is recorded. A later step leaves out only one that a caller still holds as its standard error, or at the descriptors where shells keep that aside.

**Test.** `test_so_does_one_that_holds_a_file_open`, for "a first step's output", and `test_nor_is_the_scripts_log_that_of_a_step_which_prints_elsewhere`.

**Cost.** A step may read an earlier batch job's log once, for its digest.
