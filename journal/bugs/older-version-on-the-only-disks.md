# A job that has only stale disks takes their version for the newest

**Showed.** Three nodes save version 10 on their own disks. Node 2 is evicted, and the others go on to version 20. A new job that
has only node 2's disk resumes from 10.

**Found by.** The review of b32fbab, which suspected it but had no reproducer.

**Cause.** That disk is, byte for byte, what it would be had the job ended at 10 and lost the other two disks, and from that it
must resume (`test_a_spare_finds_a_relative_folder_in_its_own_directory`). A node that is evicted is often dead or cut off, so
nothing can mark its disk. The layout does show that disks are missing, in both cases alike.

**Fixed, where more than two disks are missing.** The commit record now says how many parts had been synced, which leaves out stalled and failed disks. A new job
that finds all but two of them goes on. Otherwise it names the parts that it has, and touches nothing. So an older version passes for the newest only if
all but two of the disks that got it are there, and none of them has a trace of the newer one.

**No fix exists for the rest,** within [the list of promises](../../docs/data/verification/promise-list.md). Take two histories, with the same disks D present
and two absent. In the first, the power fails after version 10 is confirmed, and the two are destroyed. In the second, the nodes of D lose their power at that
same moment, and the two go on and confirm 20, as promise 12 and row C1 let them once the others are proved dead, or if they are a majority. D holds the same bytes in both.
Row C3 demands that the first resumes from 10, and C4 that the second does not. A job that sees only D must break one. The two could refuse to confirm
20, but then a job that has lost nodes could never save itself again, and the newer state would be lost for certain. Nor can D be marked: its nodes are off by then.
A witness on another disk would tell the two apart, but a job of `recovery.h` need not have one.

**Cost.** A job that has lost more than two of its hosts' disks resumes only with `tocsin_restore_older`, or once the user has removed the files `written-*`.
Half of them used to do for a version in copies. Each flush has one more empty file, and the servers' messages change. Earlier flushes are read as before.

**What it can harm.** Any trace of the newer version in any one checkpoint folder is heeded. Without one, the older version is whole, the newer stays on the absent disks,
and the work between them is done again. Under `--protect` the undo records do not keep the older version from being taken. They keep the files right:

| The records beside the files | The job |
|---|---|
| reach back to the older version, as they do until the checkpoint after the next flush | takes the files back with it, and ends as a run without faults would. Both protected resumes of [the campaign](../power-cuts.md) did so |
| no longer do | is refused, and changes no file |
| are in a journal that the stale disk [never heard of](stale-disk-misses-journal.md) | finds it through the working folder, and goes on as above. If that is missing too, it builds on no file that has been written since |

**Test.** `tests/known_bugs/store/older-version-on-the-only-disks`, which is expected to fail.
`test_disks_that_were_left_behind...` and `test_too_few_of_the_disks...` show the fix. `test_an_older_version_is_never_passed_off_as_the_newest`
and `test_nodes_come_back_with_an_old_disk_and_an_empty_one` cover the cases with a trace, and `tests/jobs/protected_runs/test_protect_stale_disks.py` the table.

Reproducers: older-version-on-the-only-disks
