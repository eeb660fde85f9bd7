# With a folder on each host, a run could not resume on another number of hosts

**Showed.** One of four hosts was drained, and the job was stopped. From the login machine, a resume on the other three was told that the folder belonged to another job.

**Found by.** The outside check of a61e0e5b, on the operator's tools (model-run).

**Cause.** The launcher took the run's blocks of ranks only from its own folder, which had no record.

**Fix.** A launcher without a record asks the hosts for theirs, and passes the first on to all. That comes before any host writes a record, since a new host would otherwise record the wrong blocks.

**Test.** `test_a_run_of_which_only_the_hosts_have_a_record_resumes_on_another_number_of_them` in `tests/jobs/launching/test_launcher_links.py`.

**Cost.** One more round trip to the hosts when such a job starts, and a new message between the launcher and its proxies.

Reproducers: own-folders-refuse-resume-after-drain
