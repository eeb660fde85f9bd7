# A job that has only stale disks takes their version for the newest

**Showed.** Three nodes save version 10 on their own disks. Node 2 is evicted, and the others go on to version 20. A new job that
has only node 2's disk resumes from 10.

**Found by.** The review of b32fbab, which suspected it but had no reproducer.

**Cause.** That disk is, byte for byte, what it would be had the job ended at 10 and lost the other two disks, and from that it
must resume (`test_a_spare_finds_a_relative_folder_in_its_own_directory`). A node that is evicted is often dead or cut off, so
nothing can mark its disk. The layout does show that disks are missing, in both cases alike.

**Fix.** [Majorities of disks](../disk-majorities.md). What follows holds for a resume that the user has forced.

**What it can harm.** Any trace of the newer version in any one checkpoint folder is heeded. Without one, the older version is whole, the newer stays on the absent disks,
and the work between them is done again. Under `--protect` the undo records do not keep the older version from being taken. They keep the files right:

| The records beside the files | The job |
|---|---|
| reach back to the older version, as they do until the checkpoint after the next flush | takes the files back with it, and ends as a run without faults would. Both protected resumes of [the campaign](../power-cuts.md) did so |
| no longer do | is refused, and changes no file |
| are in a journal that the stale disk [never heard of](stale-disk-misses-journal.md) | finds it through the working folder, and goes on as above. If that is missing too, it builds on no file that has been written since |

**Test.** `test_the_one_disk_of_three_that_stayed_behind...`, `test_one_disk_of_three_confirms_nothing...`,
`test_disks_that_were_left_behind...` and `test_too_few_of_the_disks...` show the fix. `test_an_older_version_is_never_passed_off_as_the_newest`
and `test_nodes_come_back_with_an_old_disk_and_an_empty_one` cover the cases with a trace, and `tests/jobs/protected_runs/test_protect_stale_disks.py` the table.

Reproducers: older-version-on-the-only-disks
