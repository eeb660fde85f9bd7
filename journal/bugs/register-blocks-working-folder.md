# The register of runs kept a job from removing its working folder

**Showed.** With its checkpoint folder elsewhere, a job's `rm -r` of its own working folder failed, with no fault. The hidden folder stayed for good if the job renamed
the working folder, or if the user started afresh.

**Found by.** A tester of [the fix that brought the register](original-folder-after-its-copy-repeats-records.md).

**Cause.** Listings hide it from the program, and it was found again only by its first path, through a note in the checkpoint folder.

**Fix.** It is removed before the job removes or renames a folder that holds it, and is made anew in a rollback. A job that finishes also removes those that earlier runs had left.
Where hosts share no checkpoint folder, each looks for them then, since a tester found one that only a lost spare had known of (`test_a_register_that_only_a_lost_host_knew_of_goes_when_the_job_finishes`).
That also removed the register of a job with the same two paths on other hosts, which then could not add to a common file. Only those that the run has signed are removed now (`test_that_of_a_job_with_the_same_paths_on_other_hosts_stays`).

**Test.** `test_the_register_of_runs_does_not_keep_a_job_from_giving_up_its_working_folder` and `test_and_a_folder_that_was_away_while_the_job_began_afresh`,
in `tests/jobs/protected_runs/test_protect_lost_runs.py`.

**Cost.** A job that resumes after such a call is treated as if it came from a backup.

Reproducers: register-blocks-removal-of-working-folder, lost-spare-leaves-its-register, finished-job-removes-others-register
