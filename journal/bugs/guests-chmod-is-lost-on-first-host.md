# A moved rank's `chmod` was lost on its first host

**Showed.** It had [set the mode of a file that only its first host had](chmod-of-listed-missing-file-ends-moved-job.md). After a resume there, the file had its old mode, and the job ended with 0. No release had that.

**Found by.** A check of the fixes from outside (model-run).

**Cause.** The call had changed only the node's note of the file.

**Fix.** A restore on the first host gives the file the noted mode and owner, if its ctime shows that nobody has touched it since the survey.

**Test.** `test_a_mode_that_a_guest_has_set_holds_on_its_first_host`, in `tests/jobs/protected_runs/test_protect_staged_views.py`.

**Cost.** A restore looks at each staged file once more.

**Left.** By reading: no undo record is written, so a later rewind leaves the new mode. A file that has been touched since the survey, or a copy on a third host, keeps its own.

Reproducers: guests-chmod-is-lost-on-first-host
