# A rollback misses a `sendfile` that another thread has sent elsewhere

**Showed.** Fifty calls of one byte overlapped another thread's `lseek`, and 46 bytes outlasted the rollback. `splice` was not run.

**Found by.** [A reading of the manual's caveats](../checks/caveats.md) (model-run).

**Cause.** Unlike [a `write`](rollback-misses-write-after-other-threads-seek.md), the call does not reserve the range that is recorded for it.

**Fix, in part.** Such a call, and a `splice` or a `copy_file_range` at its descriptor's offset, first saves the whole file, if the program has threads, or if it starts before the old end and the parent or a child has that file open too, under any number. Its offset is compared afterwards, so that a stray byte is not taken for somebody else's.
A reservation cannot work: `sendfile` takes no offset for its output, and `cp` asks for far more bytes than it gets.

**Test.** The two new cases of `test_protect_shared_descriptors.py`. `splice` was not run.

**Cost.** That copy, once between two checkpoints, and a few reads of `/proc` for each such call. The undo then counts the whole file as overwritten, so somebody else's edit anywhere in it ends the job at a rollback, and loses nothing.
At first that struck a lone process too, which an attack on this fix found (model-run): see `test_a_transfer_that_nobody_can_divert_leaves_a_distant_edit_in_place`.

**Still open** ([test](../../tests/known_bugs/files/rollback-misses-sendfile-into-large-file)). A file of over 256 MiB is not saved whole, since each of many nodes that put their parts into one large output would need room for all of it.
By reading, a call at the file's end is missed too if it is another process that seeks. That looks just like `cat` below its shell. So is any call if the seeker is a more distant relative.

Reproducers: rollback-misses-sendfile-after-other-threads-seek, sendfile-makes-far-edit-end-the-job, rollback-misses-sendfile-on-renumbered-descriptor
