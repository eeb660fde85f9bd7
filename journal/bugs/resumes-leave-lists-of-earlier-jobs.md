# Each resume left about ten hidden files for each node

**Found by** a model, testing as a user would.

**Showed.** Over 400 resumes of three nodes, a resume went from 0.4 to 2.0 s, and each left 26 more hidden files.

**Cause.** Every node of every job leaves marks and lists in the home journal, and nothing removed them.

**Fix.** In part. Once the job runs, `RunMarks::forget_earlier_jobs` removes the surveys, the lists of parted nodes, the places that no log needs, and all but one `home` mark and list of disks of each earlier job.
About five entries for each node stay, which is a known issue.

**Cost.** Those removals, while the ranks run.

**Test.** `test_a_resume_removes_the_lists_of_earlier_jobs` in `tests/jobs/protected_runs/test_protect_old_outputs.py`.
