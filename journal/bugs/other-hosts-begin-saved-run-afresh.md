# Other hosts began a saved run afresh

**Showed.** A run was saved to a folder on each host. The next job got other hosts, began afresh and dropped the undo records, so the old hosts could no longer resume.

**Found by.** A model, testing as a user would.

**Cause.** An empty folder was taken for one that the user had removed.

**Fix.** The journal notes whose disks have the folder. If the job has none of them, it is refused.

**Cost.** A fresh start on other hosts takes `--adopt-files`.

**Test.** `test_other_hosts_do_not_begin_a_saved_run_afresh`.
