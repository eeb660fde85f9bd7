# A removed folder came back without its extended attributes

**Showed.** After a rollback the job found a folder's attributes gone. Access control lists are such attributes.

**Found by.** The review of b32fbab.

**Cause.** A folder cannot be kept by a link, and was made anew from its mode and owner alone.

**Fix.** The extended attributes of whatever is removed without a link being kept are recorded.

**Test.** `test_a_removed_folder_comes_back_with_its_extended_attributes`, in `tests/snapshot/files/test_names.py`.

**Cost.** None.

**Then.** A frozen node kept its shared locks, so a restored rank could not lock the file exclusively. Those are now recorded too, on files that the user
could replace, and the undo replaces such a file if it is the user's and still locked. Test: `test_a_frozen_nodes_shared_lock_does_not_outlast_the_rollback`.
It costs a record for each such file and checkpoint, and the copy, which may be of a large input. If there is no room for it, the job goes on with the lock in
place.

Reproducers: removed-folder-loses-its-attributes, lost-nodes-shared-lock-stays
