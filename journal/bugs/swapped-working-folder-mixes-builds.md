# A new release of the working folder let another build in

**Showed.** A program worked in `package/`, and opened a plugin there, which found its kernel in `base/`. A release with a kernel of its own was moved into place, and got a log.
After a restart the job ran the new kernel, with status 0.

**Found by.** A tester of [an earlier fix](log-beside-plugin-ends-job.md).

**Cause.** A new entry hides a rename in a folder's times, and one in the job's own folder was taken for output.

**Fix.** Each agent notes the inodes of the folders above a plugin when the job loads it. If that plugin is another file at a later start, the agent looks at them again (`agent/code/pinned_files.cpp`).
A folder with another inode counts as moved, for a rank that had loaded a plugin from it. Output changes no inode, so it ends no job.

**Test.** `test_a_new_release_of_the_working_folder_is_judged_as_any_package_is`, in tests/jobs/same_code/test_same_code.py.

**Cost.** One `stat` for each such folder on each node.

**Left.** A release whose plugin is a hard link to the old one is still judged by its times, and so is one that arrives while the job is saved on disk.

Reproducers: swapped-working-folder-mixes-builds
