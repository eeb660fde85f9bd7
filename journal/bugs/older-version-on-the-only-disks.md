# A job that has only stale disks takes their version for the newest

**Showed.** Three nodes save version 10 on their own disks. Node 2 is evicted, and the others go on to version 20. A new job that
has only node 2's disk resumes from 10.

**Found by.** The review of b32fbab, which suspected it but had no reproducer.

**Cause.** That disk is, byte for byte, what it would be had the job ended at 10 and lost the other two disks, and from that it
must resume (`test_a_spare_finds_a_relative_folder_in_its_own_directory`). A node that is evicted is often dead or cut off, so
nothing can mark its disk. The layout does show that disks are missing, in both cases alike.

**Fix.** None is possible, short of refusing every resume that lacks a disk: evictions one after another can leave any single node
with the newest version. Any trace of the newer version, on any one disk, is heeded. Under `--protect` the undo records beside the
program's files are such a trace.

**Test.** `test_an_older_version_is_never_passed_off_as_the_newest` and `test_nodes_come_back_with_an_old_disk_and_an_empty_one`
cover the cases with a trace.

**Cost.** None.

**Left.** Refusing when most disks, and more than two, are missing would catch some cases of five nodes or more whose checkpoints
are small enough to be copied. That is not built.

Reproducers: none
