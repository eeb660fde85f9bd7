# After a rename of its folder, a run began afresh and voided its checkpoint

**Showed.** `--checkpoint-dir` was renamed from another machine, the job crashed, and the same command began afresh. The undo records then no longer reached the checkpoint.

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** Only a rename on the job's own host was noticed, and only at the next checkpoint. Otherwise a missing folder was taken for one that the user had removed.

**Fix.** A job that finds no folder, and the undo records of an unfinished run, looks for the folder: beside it, in a folder beside it, and under another name of any folder above it.
It is refused, and told the new name, if it finds one of this run with a lock that was made in that very folder. A node leaves its lock if it is killed, and now also if its folder's name no longer leads there.
So `rm -r saved`, a copy beside it, and `mv saved old` after the job has ended still start afresh.

| Rejected | Why |
|---|---|
| Refuse whenever the run is unfinished | `kill -9`, `rm -r saved` and the same command is how many users start over |
| Have the job watch its folder's name | A rename just before the crash passes. And on FUSE, a rename elsewhere looks like a removal |
| Count the links of a file that the journal shares with the folder | They are often on different file systems, and `cp -al` adds one |

**Test.** The last two tests in `tests/jobs/protected_runs/test_protect_rewinds.py`.

**Cost.** After a crash, `mv saved old` no longer starts afresh without `--adopt-files`: nothing tells whether the rename came before the crash.

**Left.** A folder that is moved [much further away](folder-moved-far-starts-afresh.md), from another machine or just before a crash, is not found.

Reproducers: folder-renamed-elsewhere-starts-afresh
