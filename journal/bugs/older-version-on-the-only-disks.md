# A job that has only stale disks takes their version for the newest

**Showed.** Three nodes save version 10 on their own disks. Node 2 is evicted, and the others go on to version 20. A new job that
has only node 2's disk resumes from 10.

**Found by.** The review of b32fbab, which suspected it but had no reproducer.

**Cause.** That disk is, byte for byte, what it would be had the job ended at 10 and lost the other two disks, and from that it
must resume (`test_a_spare_finds_a_relative_folder_in_its_own_directory`). A node that is evicted is often dead or cut off, so
nothing can mark its disk. The layout does show that disks are missing, in both cases alike.

**Not fixed.** An earlier version of this page called a fix impossible, and an independent reader showed that it claimed too much. No rule
can both catch this case and resume with two disks of three empty, since the disks are the same in both. But promise 12 allows a clear
error, so it is the second that could give way: it is row C3 of [the list of promises](../../docs/data/verification/promise-list.md), and
that list may not be weakened.

What could be done within it is to refuse when more than two disks are missing. That would leave only a newest version that at most two disks
held. It needs a count of the parts that were really written, which the commit record lacks: a flush may leave out stalled disks, and must
still be resumed. It has not been built.

Any trace of the newer version, on any one disk, is heeded. Under `--protect` the undo records beside the program's files are such a trace.

**Test.** `tests/known_bugs/store/older-version-on-the-only-disks`, which is expected to fail. `test_an_older_version_is_never_passed_off_as_the_newest`
and `test_nodes_come_back_with_an_old_disk_and_an_empty_one` cover the cases with a trace.

Reproducers: older-version-on-the-only-disks
