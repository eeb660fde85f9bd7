# Hosts that joined after a rename of the folder split each checkpoint

**Showed.** A shared `--checkpoint-dir` was renamed under a job of two hosts, and two more joined. Each checkpoint then lay half under each name, and neither resumed.

**Found by.** The outside check of a61e0e5b, on the operator's tools (model-run).

**Cause.** A newcomer made the missing folder again, and passed for a host with a disk of its own.

**Fix.** A newcomer that finds no record looks for the renamed folder, as a resume does. It takes one that has the running job's locks, and is not a copy.

**Test.** `test_newcomers_follow_a_checkpoint_folder_that_has_been_renamed` in `tests/jobs/protected_jobs/test_protect_joining.py`.

**Cost.** Such a newcomer lists the user's folders above the missing one.

**Later.** That search covered one `mv` within a folder on the path. If the undo records [show that the folder has been moved](folder-moved-far-starts-afresh.md), a newcomer now makes the wider search too.
If that fails, and the folder is known to exist, it is refused, and a symbolic link under the old name lets it in. The test is the last of `tests/jobs/protected_runs/test_protect_rewinds.py`.

**Left.** Beyond the wider search, a folder on another file system than the working folder cannot be told from another host's own disk. The two folders then have to be merged by hand, and a resume refuses until they are.

Reproducers: join-after-rename-splits-checkpoint-folder
