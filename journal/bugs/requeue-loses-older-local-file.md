# A resume on other hosts went on without an older file on a host's own disk

**Showed.** A rank wrote a table on its host's own disk, and then over 128 outputs elsewhere. The job was stopped, and resumed on hosts with
other disks. It went on without the table, and exited with 0.

**Found by.** A tester of the operator's tools.

**Cause.** Only the states of outputs tell a new run that a disk is missing, and a checkpoint kept the newest 128, whatever their disk.

**Fix.** It keeps at least one for each journal. If that file goes, another that the tracer knows of takes its place.

**Test.** `test_a_job_does_not_resume_without_an_older_file_on_a_hosts_own_disk` in `tests/jobs/protected_runs/test_protect_own_disks.py`.

**Cost.** One more state for each file system. Such a job is now refused on other hosts even if it would not have used the file again, as one with fewer outputs always was.

**Left.** A run that had resumed knew only the files that its checkpoint named, which was [mended later](resumed-run-forgets-local-files.md).

Reproducers: requeue-loses-older-local-file
