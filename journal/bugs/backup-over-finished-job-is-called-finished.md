# A backup that was unpacked over a finished job was called finished

**Showed** A stopped job was archived, and ran to its end. Once the archive had been unpacked in its place, the command said that the job had finished, with status 0 and half of its results.

**Found by.** A tester of the operator's tools.

**Cause** Unpacking removes nothing, so `.tocsin-finished` stayed, and that alone decided. Checkpoints beside it proved nothing, since a crash may come before their removal.

**Fix** A job that has removed its checkpoints leaves `.tocsin-cleared`. A committed checkpoint beside that has been put back, and the command is refused. It cannot resume, since the files that the job made later are still there.

**Test** `test_a_backup_that_is_unpacked_over_a_finished_job_is_not_called_finished` in `tests/jobs/protected_runs/test_checkpoint_folder.py`.

**Cost** One more empty file in `--checkpoint-dir`, and its `fsync`.

**Left** Results that are put back with no checkpoint go unnoticed, like any other change to a finished job's files. So does a backup over a job whose `mpiexec` was killed before it had cleared up.

Reproducers: backup-over-finished-job-is-called-finished
