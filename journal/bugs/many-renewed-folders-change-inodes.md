# Only 4,096 of the folders that an undo made anew kept their inode numbers

**Showed.** A rank noted the numbers of 4,200 folders and removed them after a checkpoint. After a rollback it saw other numbers for some, with status 0.

**Found by.** It was left by [the first fix](closed-file-has-another-inode.md).

**Cause.** A restored process searched its aliases one by one at each `stat`, so the undo's list was kept short, and a later restore dropped all but 8,192.

**Fix.** The table grows as needed, and is hashed from both sides (`snapshot/image/inode_aliases.hpp`). The list has no limit, and no alias is dropped.

**Test.** `test_all_folders_of_a_large_tree_keep_their_inode_numbers`, in `tests/jobs/protected_processes/test_protect_memories.py`.

**Cost.** For each file or folder that an undo has made anew, each node looks at it once, and each restored process holds up to a few hundred bytes from then on.

**Left.** Old ctimes are still shown for [4,096 files of each rollback](restored-file-looks-newest-by-ctime.md).

Reproducers: many-renewed-folders-change-inodes
