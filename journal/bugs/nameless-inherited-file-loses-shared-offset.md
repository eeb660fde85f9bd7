# Restored ranks each got an offset of their own in a removed `3<list`

**Showed.** After a rollback, both ranks read the first line.

**Found by.** A model, testing as a user would.

**Cause.** A file without a name is saved in each image, and the image did not say that its offset was inherited.

**Fix.** It does now. The restorers offer their copies to the agent, which gives all of them the first, as it does for a named file after a move.

**Test.** `test_restored_ranks_share_the_offset_of_an_inherited_file_without_a_name`.

**Cost.** Ranks that have used that offset can no longer be restored on different machines, as with a named file.
