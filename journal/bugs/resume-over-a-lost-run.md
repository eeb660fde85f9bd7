# A job went on over the files of a run of which it had no records

**Showed.** A job was resumed from a backup of its checkpoint folder, and exited with 0. It had renamed a later day's output over the right one; or appended again to a file that had
been empty at the checkpoint; or read on in a scratch file that had been rewritten; or, taking the first free number for each output, written three of them twice.
A run that began afresh while the folder was away was not noticed at all.

**Found by.** A tester of the operator's tools.

**Cause.** [The earlier fixes](older-backup-repeats-appended-records.md) let such a job resume, and guarded some calls. But no guard can be whole: a program learns from `stat` and from listings too.

**Fix.** The job is refused before it changes anything, unless the user has given their word by making a file that the message names. That holds if a run has signed the
register that the folder does not know; if the folder was copied from a run that had not ended in good order; or if the register has gone and the outputs beside it have not.
The word serves for one copy of the folder, and until the next unknown run. Every run now also signs the registers that others have left for the same two folders.

The guards remain behind that, with three more: for renaming or linking an output that has changed, for one that was empty, and for one that is open only for reading.

A tester found two needless refusals in that. A `chgrp -R` after a crash made the folder itself pass for a copy, so a checkpoint now holds its file handle, and that of a mark in it, which a backup that is copied into the folder replaces. And a job that had
[removed its own register](register-blocks-working-folder.md) passed for one that had finished, so it now notes that in the folder.

**Test.** `tests/jobs/test_protect_lost_runs.py`.

**Cost.** One `touch` by hand after such a restore, also where the files had been put back too, and after a folder has been moved to another disk following a crash, or the register removed by hand.
One host lists the working folder, and the one that holds the checkpoint folder, when a run starts. What a checkpoint holds has changed.

**Left.** A run that finishes removes the register. If the checkpoint knows no output in the working folder, that looks like a scratch folder that the site has emptied, and a job must
resume after that unattended. So only the guards apply (`tests/known_bugs/undo/finished-run-leaves-no-trace`). To keep the register would leave a hidden folder behind for good.

A backup of a running job that is put back by its differences alone, as `rsync -a --delete` does, may only remove records, and touch no mark
(`tests/known_bugs/undo/backup-put-back-by-differences`). The run is one that the folder knows, so the register does not tell either. It would have to hold how far each run has come,
which takes a write to the working folder at each checkpoint, and still misses the time since the last. That has not been tried.

**Open.** A tester found that a `touch` of the folder's files after a crash now makes it pass for a backup. The wrong answer was worse, so the fix stays. ([test](../../tests/known_bugs/undo/touch-against-purge-blocks-resume))

Reproducers: backup-renames-later-runs-file, backup-repeats-in-file-that-was-empty, backup-sees-later-runs-files, restored-rank-reads-on-in-later-runs-file, fresh-run-between-repeats-records, chgrp-after-crash-blocks-resume, backup-put-back-in-place-passes-for-original, job-that-renamed-its-folder-cannot-resume
