# On FUSE, another node's tracer kept a folder from being removed

**Showed.** With no fault, a rank that removed another local node's closed file and then its folder got `ENOTEMPTY`.

**Found by.** A tester of [the fix](part-renamed-by-another-host-not-synced.md) that had caused it.

**Cause.** The writer's tracer keeps the file open for a second after the last write, so the server only gave it a hidden name.

**Fix.** Listings leave such names out, and the removal of a folder that holds nothing else waits until they are gone.

**Test.** `test_nor_does_one_that_another_node_on_the_same_mount_holds` in `tests/snapshot/files/test_cached_folders.py`.

**Cost.** That removal holds up its node's calls for a second or two, and for 10 s if the program has the file open itself.

Reproducers: fuse-part-of-other-local-node-blocks-rmdir
