# After a rollback, a host did not find a folder that the job had made again

**Showed.** On mounts that cache as NFS does, one rank made a folder, and after a barrier another host's rank wrote in it. That worked with no fault. After a rollback the second rank's `open` failed with `ENOENT`.
So did that of a file which the first had written.

**Found by.** A tester.

**Cause.** Each node looks up the paths that an undo has changed, so that it forgets what has gone. It then believes in their absence, for up to a minute on NFS. Without the rollback it would have asked only after the barrier.

**Fix.** The tracer remembers those names (`snapshot/files/missing_names.hpp`). If the path of a call that it watches seems to lead to nothing and has such a name in it, it opens the folder above, which brings that up to date, and looks again.

**Test.** `tests/jobs/protected_files/test_protect_cached_names.py`. Real NFS is untried.

**Cost.** After a rollback on a networked file system, one more request to the server for a call that fails on such a path. Each tracer keeps about 30 bytes for each such name.

**Left.** Calls that are not watched, such as `chdir`, `stat`, `opendir` and `execve`, still miss it if they come first.
To open the folder again just after the look-up would cure only the tests' file system: an NFS client keeps an absence for as long as the folder seems unchanged. Nor would it do to leave out the look-up, since the node that undoes learns of the absence by its own removal.

**Then.** Those calls now [stop for the tracer](../left-folders.md) after such a rollback, and get the same second look.

Reproducers: write-in-remade-folder-fails-on-caching-host, remade-folder-is-missing-on-caching-host
