# An open file was saved by a name that was not its own

**Showed.** A file that was published by `link` and `unlink`, made with `O_TMPFILE`, named `.nfs_timings` or renamed by another host lost all that was
written after a rollback, with status 0.

**Found by.** The review of b32fbab.

**Cause.** The name in `/proc` was believed. If it was marked as deleted, or began with `.nfs`, the file came back as a nameless copy. If another host
had given it to a new file, that was opened.

**Fix.** The saver asks its tracer (`true_name.hpp`), which checks the name against the inode, and leaves the journal's own links out of the count. If
the file has another name, it is the one that this node gave it, or is searched for around the old one. If that fails the checkpoint is put off,
naming the file. The working folder is checked too. Records of such a file also go by its real name, so an undo replaces the right one. An unlinked
file keeps its mode.

**Test.** `tests/jobs/protected_files/test_protect_names.py`, and the mode in `tests/snapshot/image/open_files_test.cpp`.

**Cost.** One stop for the tracer for each open file in each checkpoint, and on a networked file system a look-up. A search reads up to a million
entries, once. The format of images has changed.

**Then.** [Writes to such a file on FUSE](write-after-rename-on-fuse-ends-job.md) were recorded for the wrong one.

Reproducers: file-with-another-name-loses-writes, file-named-nfs-not-restored, file-renamed-by-another-host
