# Undo records filled a disk on which the program fitted

**Showed.** A Fortran program removed its file of 6 MiB and wrote it anew, on a disk of 10 MiB. Under `--protect` its writes failed, gfortran ignored that, and the job
exited with 0 and a short file. There was no fault.

**Found by.** A tester of the operator's tools.

**Cause.** The journal keeps a removed file until the next checkpoint. A disk that stayed full was left to the program, whoever had filled it.

**Fix.** If a call finds the disk full, and the journal there holds 64 KiB or more, the job ends and says so, as it does when a record finds no room. The disk cannot hold both
the new file and the way back to the old. A checkpoint would free the room, but needs some of its own, and the call that has failed would be in it.

A second tester found writes to ignored files left out. They are now followed to their result too.

**Test.** `test_a_job_whose_undo_records_fill_the_disk_does_not_succeed` and the next, in `tests/jobs/protected_files/test_protect_full_disks.py`.

**Cost.** Such a job ends even if its program would have dealt with the error. A write to an ignored file stops once more in the tracer.

Reproducers: removed-file-holds-room-loses-records, ignored-file-cut-short-by-undo-records
