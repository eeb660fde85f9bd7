# A host that had crashed early, and returned first, began a saved run afresh

**Showed.** Under `--readmit`, with a folder on each host, one host was lost, and the other later saved the job at SIGTERM. The first restarted first, and the run went back to its start.

**Found by.** A model, testing as a user would.

**Cause.** The majority was of the hosts that the job last had, but any host counted towards it.

**Fix.** More than half of the hosts that had a seat at the end must answer, unless the folder is seen to be shared. Locks were the only sign of that, and a first fix that relied on them left a run waiting, since an orderly end leaves none. So a preempted job now leaves a note that names it, which a host without a seat finds only in a shared folder.

**Cost.** A run with a shared folder that shows neither a lock nor that note waits for the last job's hosts. The launcher still knows no version, so it could not tell if a host with a seat came back with an old copy of its disk.

**Test.** `test_a_host_that_the_job_had_lost_waits_for_the_one_that_has_the_checkpoint`, in `tests/jobs/launching/test_protect_spot_pool.py`, and `HostTable.AStaleHostCountsOnlyIfTheFolderIsShared`.
