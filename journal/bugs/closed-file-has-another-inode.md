# A removed plugin's inode went to another file, and a folder came back with a new one

**Showed.** After a rollback, `dlopen` of a newly compiled plugin returned an older one whose file the program had removed, with status 0. And Python's
`shutil.rmtree` took a folder for a symbolic link, if the checkpoint had fallen between its `lstat` and its `open`.

**Found by.** A tester of client programs.

**Cause.** A restored process kept the old numbers only of files that it had open. The dynamic linker knows a library by them too, and a removed one comes back as
plain memory, which frees its inode. The undo makes a removed folder anew.

**Fix.** Mapped code keeps its numbers, and those of removed code are given to no other file (`snapshot/image/old_inodes.cpp`). The undo lists what it has made anew
or replaced by a copy, and each restored process asks its tracer for that list (`snapshot/files/undo/renewals.hpp`). Later restores keep these aliases.

**Test.** The first two in `tests/jobs/protected_processes/test_protect_memories.py`.

**Then.** A new folder that had been given such an old number went by another, but only by implication, which a second undo changed. A restore now keeps that as an alias too:
`test_a_folder_that_has_been_given_such_a_number_keeps_the_one_that_it_goes_by`.

**Cost.** `stat` is diverted, at about 30 µs a call, after more rollbacks than before: any that has moved a rank to other copies of its libraries, or made a folder anew.

**Left.** The list [now has any length](many-renewed-folders-change-inodes.md), but lacks those of an undo that was interrupted. A host that numbers its devices
otherwise shows its own number for a closed file: to translate whole devices would falsify the numbers by which ranks find each other's shared memory.

Reproducers: dlopen-gives-removed-plugin, rmtree-fails-after-rollback, second-rollback-renumbers-untouched-folder
