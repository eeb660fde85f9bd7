# A link that was made again let a restart run an edited file

**Showed.** Each rank's wrapper ran `ln -sfn case config; . config/env`. The user edited that file, and a restart ran the new one with status 0. The reproducer is `linked-folder-releases-sourced-file`.

**Found by.** An attack on [the fix](restart-refused-for-jobs-own-step-file.md) that had caused it (model-run).

**Cause.** Any link on the way to a sourced file made that the job's own.

**Fix.** A link or a rename does so only if the path then leads to another file or edition.

**Test.** `test_a_link_that_is_made_again_releases_nothing` in `tests/jobs/same_code/test_changed_scripts.py`.

**Cost.** Without `--protect`, each rename now sends a datagram, and not only the first to a name.

**Later.** An edit still passed if the job made the link again after it. Now a symbolic link releases nothing while the path ends in the same folder, unless the job has written or placed a file of that name somewhere. The test is the next one in that file. To hold the file under its real path too was rejected, by reading: a write through a link that is then moved would not release it.

Such an edit still passed if the link is to the file itself and has another name, or if the job writes another file of that name. The agent cannot then tell the user's write from the job's own by another path.

That change refused a restart after the job had written the file through a hard link of another name (`relinked-folder-no-longer-releases-jobs-own-write`, from an attack on it, model-run). So a write now releases a held file with the same inode, by whatever name. `test_the_job_may_replace_a_sourced_file_by_any_path` has the case.

**The rule that replaced those.** A sourced file is held under its real path too, so a symbolic link releases only the path that leads through it. A hard link releases nothing while it leads to the same inode.
The objection above no longer holds: a write is matched by the inode that the writer reports, and not by a path that may have moved since. The record of each file's folder is gone.
The test is `test_whatever_the_link_is_called_and_whatever_else_the_job_writes`. A sourced file behind a link is now read twice by the agent, and an edit of it ends a restart even if the job has since pointed the link elsewhere.
