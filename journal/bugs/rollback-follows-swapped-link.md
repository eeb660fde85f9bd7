# A rollback wrote through another user's link, or into another user's file

**Showed.** In a folder that the group could write to, a member put a link to the owner's private file in the place of an output, and the restored rank
overwrote that. Or they put a file of the same size and time there, and the undo wrote private bytes into it.

**Found by.** The review of b32fbab.

**Cause.** The audit compared only stamps, and passed over links. The undo and the restore opened by path.

**Fix.** The audit compares type, owner and inode. The undo (`undo/place.hpp`) and the restore (`image/open_again.hpp`) reach a file's folder through no link of
another user, follow no link in the last part, and check the owner on the descriptor that they then write through. That covers shared mappings and the working
folder too.

**Test.** `test_another_users_file_or_link_in_the_place_of_the_jobs` in `tests/snapshot/files/test_others_changes.py`,
`test_an_undo_follows_no_link_of_another_user`, and `open_again_test.cpp`.

**Cost.** Format: an image has the owner of each open or mapped file, so older ones cannot be restored. A file that is now reached only through another user's
link is refused.

Reproducers: rollback-follows-swapped-link, undo-writes-into-swapped-file
