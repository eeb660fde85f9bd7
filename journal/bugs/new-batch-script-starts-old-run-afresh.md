# The batch script of 0.3.0 started every saved run of 0.2.0 afresh

**Showed.** The same `sbatch` command made a second folder, and ran over the first run's results, with status 0.

**Found by.** The outside check of 3982b716, on the operator's tools (model-run). Its reproducer is `new-batch-script-starts-old-run-afresh`.

**Cause.** The folder is named after a hash of the command, and 0.3.0 quoted the words in another way. Nothing treated that name as a format.

**Fix.** The script works out both names, and takes that of 0.2.0 if only that folder exists.

**Test.** `test_the_batch_script_finds_the_run_that_a_releases_script_began`, with the real scripts and builds of both releases.

**Cost.** None.
