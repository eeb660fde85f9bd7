# A reused inode number was taken for somebody else's change

**Showed.** A rank removed a file and linked a new one under its name, which got the same inode number. The next rollback ended the job.

**Found by.** The review of b32fbab.

**Cause.** The audit took both for one file.

**Fix.** A creation begins a new file in the lineage, unless it is a further name of a known one.

**Test.** `test_a_new_file_with_the_inode_of_an_earlier_one_is_the_jobs`, in `tests/snapshot/files/test_others_changes.py`.

**Cost.** None.

Reproducers: reused-inode-blames-somebody-else
