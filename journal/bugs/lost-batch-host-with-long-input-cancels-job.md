# A lost batch host and a long input cancelled the job

**Found by.** A model, testing as a user would.

**Showed.** Rank 0 lacked its input, and the other hosts cancelled the batch job in spite of `--requeue`.

**Cause.** That end counted as the program's failure.

**Fix.** A host that has not had all of the input takes status 1 after the batch host's loss for the machines' fault.

**Cost.** A program that itself fails with 1 in that state runs once more.

**Test.** `test_a_run_that_loses_its_input_with_the_batch_host_is_requeued` in `tests/jobs/protected_runs/test_protect_requeue.py`.
