# A requeue on other hosts ran a finished run again

**Showed.** With a folder on each host, a batch job was requeued after its run had finished, and got none of its old hosts. The run appended its results a second time, with status 0.

**Found by.** A model, testing as a user would.

**Cause.** All that said that the run had finished lay on the old hosts' disks.

**Fix.** If the folder is on a local disk, and the working folder is not on that disk, a success under `--requeue` leaves a mark in the working folder. It names the batch job, its try and the folder. A later try that finds the mark but no record of the run is refused.

| Other way | Why not |
|---|---|
| Add the run's name to the working folder's list of finished runs | That list has 2,000 bytes, so a job array would push runs out of it |
| Name the run by its words | A wildcard may give a step other words. One folder holds one run |
| Skip the run | Without the folder nothing proves that it is the same case, and its `>table` would stay empty |

None of these was run.

**Test.** `test_a_finished_run_is_not_made_again_by_a_requeue_on_other_disks`.

**Cost.** One empty hidden file for each such run, which stays. A script that could safely have run it again is now refused.

**Left.** The refusal is a known issue. No mark is left if all hosts are killed between the run's end and the mark, or if the working folder cannot be written.
