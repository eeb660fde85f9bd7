# A removed file could not come back once its other name was gone

**Showed.** The job removed a file that had a second name in a `cp -al` backup, and the user removed that backup. The rollback ended the job, and the checkpoint
on disk could not be resumed. A tester of the recent fixes found it.

**Cause.** To spare the file [an extra link](kept-link-makes-gzip-refuse.md), the record relied on the other name alone.

**Fix.** The journal also keeps a copy. An undo links from the other name if that is as it was, and otherwise from the copy. If no copy can be made, the file
gets the extra link.

**Test.** `test_a_removed_file_comes_back_whatever_becomes_of_its_other_name`, in `tests/snapshot/files/test_names.py`.

**Cost.** Speed and space: removing a name of a file that has another nearby copies the file, unless the file system can share its blocks. The format of undo
logs has changed.

**Then.** The first form of this fix also took the copy when the job itself had gone on writing by the other name, and so kept those writes.
`test_races.py` found that. Test: `test_a_file_that_loses_a_name_amid_another_nodes_writes_keeps_both`. It also copied the file again for each
name, until the disk was full, which a tester of the recent fixes found. A node now copies a file once between two checkpoints, and not at all for a name that
it has made in that time. Test: `test_the_removal_of_many_links_copies_their_file_at_most_once`. And it knew the other name by its inode
number, which a copy of the folder between two runs changes: `test_a_later_job_links_a_removed_name_again_though_the_inodes_are_new`.

Reproducers: removed-twin-makes-checkpoint-useless, staged-folder-splits-linked-file, removed-name-splits-written-file, removed-links-fill-the-disk
