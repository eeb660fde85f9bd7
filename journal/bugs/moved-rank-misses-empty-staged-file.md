# A moved rank's listing lacks an empty staged file

**Showed.** `echo *.todo` found nothing on a spare, and the job ended with 0.

**Found by.** A review of the changed tests (model-run).

**Cause.** An empty file is taken for a lock, and is left out.

**Tried first.** Such files were listed once, but [could not be opened](pretended-calls-on-missing-files-go-wrong.md).

**Fix.** By [one rule](../own-views.md#one-rule), it is listed, and is made again when the rank names it.

**Test.** `test_a_moved_rank_gets_its_first_hosts_answers`, in `tests/jobs/protected_runs/test_protect_moved_answers.py`.
