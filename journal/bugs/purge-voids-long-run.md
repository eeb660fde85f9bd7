# A purge of old files voided a run of short jobs, or one that wrote on a second file system

**Showed.** A run was older than the site's purge age. If each of its jobs had lasted under an hour, the purge took the journal's label, and the resume was refused with a cure that failed. If its outputs were on another file system than its working folder, the purge ended the job, and the resume was refused. The reproducers are `purge-voids-run-of-short-jobs` and `purge-voids-records-on-second-file-system`.

**Found by.** The outside check of bc7f3ddb, on the operator's tools (model-run).

**Cause.** [The earlier fix](purged-record-makes-saved-run-useless.md) touched only the home journal, and only once this job's own fence file was an hour old. That file is new in each job.

**Fix.** Every journal is kept young, when a job begins and when it drops a checkpoint, with or without `--checkpoint-dir`. The label's own age counts too. A missing label is named as such.

**Test.** The last three in `tests/jobs/protected_runs/test_protect_purges.py`.

**Cost.** Three `lstat` calls in each journal for each checkpoint, on a thread that nothing waits for, and two more than before in the home journal.
