# A job with one copy could not resume on hosts in another order

**Showed.** Each host had its own folder, and two had changed places. The resume failed for lack of room. With a little more, the first checkpoint failed.

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** A node loads the part on its own disk, and then fetches the images of the ranks that it runs. That is two copies, and only the tier with two ever dropped the second.

**Fix.** A shard that a restore has no room for goes to a file without a name in the checkpoint folder. And a node with one copy drops what it has fetched before it reserves the next.

To place the ranks where their shards are was rejected: it does nothing for a part that has to be rebuilt, or for two parts on one disk.

**Test.** `test_a_job_with_one_copy_resumes_on_hosts_that_have_changed_places` in `tests/jobs/protected_jobs/test_protect_one_copy.py`.

**Cost.** Room in the folder for one node's images, until the next checkpoint.

Reproducers: one-copy-job-cannot-resume-on-reordered-hosts
