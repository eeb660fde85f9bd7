# A second start on another host emptied a running job's output

**Showed.** Where `flock` stays on one host, a job that was started twice emptied the first one's copies in `--output-dir`, and was only then refused. The reproducer is `refused-twin-empties-output-on-other-host`.

**Found by.** The outside check of 3982b716, on the operator's tools (model-run).

**Cause.** Only a lock said that a copy was in use.

**Fix.** On a file server a copy also has the sticky bit while its job runs, and a new job renames such a file (`agent/output/output_copy.hpp`). To rename every old copy would fill the folder with each rerun. To wait until the checkpoint folder is held does nothing for a job that has none.

**Test.** `test_nor_does_it_where_locks_stay_on_one_host` in `tests/jobs/launching/test_lost_output.py`.

**Cost.** On a file server, the copies of a job that was killed stay as `node-N.out.1`.
