# A host that resumed as a spare kept the job's old files for good

**Showed.** They stayed after the job had removed them elsewhere and finished.

**Found by.** The outside check of e21f217d, on hosts (model-run).

**Cause.** A spare left its disk alone at a resume, which may yet be refused, and waited for a rollback that need not come.

**Fix.** It clears its disk as soon as the ranks run.

**Test.** `test_a_host_that_resumes_as_a_spare_keeps_nothing_of_the_job`, in `tests/jobs/protected_runs/test_protect_own_views.py`.

**Cost.** None.

Reproducers: resumed-spare-keeps-local-files
