# A run begins afresh if its folder was moved far before a crash

**Showed.** `saved` became `archive/may/runs/saved`, and the job was killed. The same command ran from the start, with status 0.

**Found by.** [A reading of the manual's caveats](../checks/caveats.md) (model-run).

**Cause.** [The search for a renamed folder](folder-renamed-elsewhere-starts-afresh.md) looks only nearby.

**First fix.** If the folder is not nearby, the first host walks that file system, the nearest folders first, through those that are the user's own or shared for writing. So the case above is refused, with the new name.
The test for a find is the same as before, so no job that should start afresh is refused. The walk stops after 5,000 folders or 100,000 names, since every `rm -r saved` of an unfinished run pays for it, perhaps on a file server.

At first the walk stopped at a project's shared folder, which a check of this fix found (model-run). That reproducer is `folder-moved-within-project-starts-afresh`.

That left a folder beyond the bound, behind one that only another user can write, or on another file system. To refuse whenever the undo records show a checkpoint would also refuse each user who removes the folder to start afresh, as the manual says.

**Second fix.** The verdict no longer depends on finding the folder. The search only supplies its new name. Each node leaves two signs among the undo records (`agent/protect/folder_watch.hpp`):

- Every 2 s, and at its end, it looks whether the path still leads to its folder, and leaves a mark if not.
- It makes a hard link to its lock. After a crash that has a second name for as long as the folder exists anywhere on the file system.
  A count of links had been [rejected](folder-renamed-elsewhere-starts-afresh.md) since `cp -al` adds one. This link is removed at a clean stop, and by the next job that runs, so only such a copy of a crashed or running job misleads it.

The first version opened the journal through `/proc/self/fd`, on a thread with descriptors of its own, and so made no link at a resume.
On NFS it also missed a removal on the server for as long as the client's cache lasted, so each look now asks the server. A rename of a folder further up can still take a minute to show.

**Test.** The last case of `test_a_run_does_not_begin_afresh_if_its_folder_was_renamed_just_before_a_crash`, and those from `test_it_does_not_if_the_folder_was_moved_too_far_to_be_found` on, in `tests/jobs/protected_runs/test_protect_rewinds.py`. `tests/jobs/in_guests/test_protect_nfs_moved_folder.py` has real NFS.

**Cost.** Each node asks for the status of the folder and of its parent every 2 s. A folder that is removed while its job runs looks like one that was moved to another file system, so the next start takes `--adopt-files`.

**Left.** [A move just before a crash](../limits.md#a-folder-that-has-gone), if the folder does not end up nearby or on the working folder's file system.
