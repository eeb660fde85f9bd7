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

**Test.** `tests/jobs/protected_runs/test_protect_lost_runs.py`.

**Cost.** One `touch` by hand after such a restore, also where the files had been put back too, and after a folder has been moved to another disk following a crash, or the register removed by hand.
One host lists the working folder, and the one that holds the checkpoint folder, when a run starts. What a checkpoint holds has changed.

**Then.** Three holes were left.

| Hole | Fix | Cost |
|---|---|---|
| A backup of a running job that is put back by its differences, as by `rsync -a --delete`, touches no mark, and its run is one that the folder knows | Each node keeps how far its records go in the name of a mark in the register. A folder that has less needs the user's word | One `rename` for each record that is synced |
| A `touch` of the folder's files after a crash made it pass for a backup | The marks' times no longer count if the register vouches for all records | |
| A run that finishes removes the register. If the checkpoint knows no output in the working folder, that looked like a folder that the site has emptied | A run that may have a second checkpoint folder leaves an extended attribute on the working folder (`snapshot/files/journal/finish_trace.hpp`). Where there are none, anything in that folder from before the checkpoint shows that it was not emptied | That attribute stays, with at most 512 bytes. Without attributes, a register that was removed by hand needs the user's word |

**Left.** A folder without attributes that has only newer files may have been emptied and staged again, after which a job must resume unattended. So only the guards apply
, as they do if the attribute cannot be set. Only a file could tell the two apart, and promise 14 allows none to stay.

The register's marks are not synced, so a loss of power may hide that a backup lacks the last few seconds.

**Since fixed.** What is said above to be open was cured when [the undo records have moved beside the files](../undo-records-beside-files.md). The test is `test_a_run_that_has_finished_from_a_copy_looks_like_a_working_folder_that_was_emptied`.

Reproducers: backup-renames-later-runs-file, backup-repeats-in-file-that-was-empty, backup-sees-later-runs-files, restored-rank-reads-on-in-later-runs-file, fresh-run-between-repeats-records, chgrp-after-crash-blocks-resume, backup-put-back-in-place-passes-for-original, job-that-renamed-its-folder-cannot-resume, backup-put-back-by-differences, touch-against-purge-blocks-resume, finished-run-leaves-no-trace
