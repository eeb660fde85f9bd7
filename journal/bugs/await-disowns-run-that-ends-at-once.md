# `tocsin await` disowns a run that ends just after it is asked

**Found by** `test_only_what_the_run_has_written_is_released`, once, on a machine with a load of 99.

**How it showed.** The command began while the job ran, left its request, and then failed with "is from a run that had ended before this command began".

**Cause.** It listed the runs that had finished only after it had asked the running one. The job ended between the two, and so counted as an earlier run.

**Fix.** The earlier runs of a folder are listed before anything is asked there.

**Cost.** One more read of an attribute for each folder. **Test.** The same one, which meets the race only by chance. No test forces it.
