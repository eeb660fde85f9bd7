# A moved rank's listing lacks an empty staged file

**Showed.** `echo *.todo` found nothing on a spare, and the job ended with 0.

**Found by.** A review of the changed tests (model-run).

**Cause.** An empty file is taken for a lock, and is left out.

**Fix.** Not fixed. Such files were listed once, but [could not be opened](pretended-calls-on-missing-files-go-wrong.md).

**Test.** [`moved-rank-misses-empty-staged-file`](../../tests/known_bugs/hosts/moved-rank-misses-empty-staged-file), which is expected to fail.
