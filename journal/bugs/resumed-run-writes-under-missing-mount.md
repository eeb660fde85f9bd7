# A resumed run wrote its results beneath a missing mount

**Showed.** One host came back without the shared mount. The run ended with 0, and that host's results lay on its own disk.

**Found by.** A model, testing as a user would.

**Cause.** Only a host that joined was checked for the shared working folder. At a resume it was enough that any host saw the undo records.

**Fix.** A job whose hosts all share the journal leaves the mark `shared` there. If some host sees that mark, one that does not is refused: by the launcher, which can leave it out, and by the agents, for hosts that are started one by one. `--adopt-files` overrides that.

**Cost.** One empty file in the journal.

**Test.** `test_a_host_that_comes_back_unfit_counts_as_absent` and `test_hosts_that_are_started_one_by_one_do_not_resume_with_one_that_lacks_the_working_folder`, in `tests/jobs/launching/test_protect_spot_pool.py`.
