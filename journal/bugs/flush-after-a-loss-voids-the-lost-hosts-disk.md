# After the flush that follows a loss, a resume needs both disks that are left

**Showed.** Three hosts with their own folders confirmed version 1. Host 2 was lost, and hosts 0 and 1 wrote the version again. Both then went down, and disk 0 came back empty.
The resume was refused, though disks 1 and 2 were intact. Release 0.3.0 resumes.

**Found by.** The outside check of the first fixes after 3982b716, on the store (model-run).

**Cause.** Since 7798bd39, [the flush after a loss](disk-checkpoint-is-not-mended-after-losses.md) moves the [majority](../disk-majorities.md) to the disks that are left. One of those two is no majority.

**Why no resume can be right.** Two runs leave the same bytes on disks 1 and 2:

| After hosts 0 and 1 have written version 1 again | The newest confirmed version |
|---|---|
| Both go down together | 1 |
| Host 1 goes down. Host 0 goes on alone, and confirms version 2 on its disk | 2 |

A job that sees only disks 1 and 2 would pass version 1 off as the newest in the second run, which promise 12 forbids. So either this resume is refused, or host 0 may confirm nothing alone.

| Option | Outcome |
|---|---|
| Keep counting the three disks until a newer version is flushed | That is 0.3.0's rule. The last host then runs for days with nothing on disk (`last-host-confirms-nothing-on-disk`) |
| Give a tie to the lowest disk, as in dynamic-linear voting | The case fails all the same, since the lowest disk is the empty one. And a job whose first host is drained never saves again |
| Tell an empty disk from an absent one | Version 2 is then gone for good, but version 1 would still be passed off as the newest |

The refusal stays, since it loses nothing. It names the cure, which is to remove `written-2`, and the job then resumes.

**Test.** `test_one_of_the_two_disks_that_were_left_resumes_only_on_the_users_word` in `tests/jobs/checkpoints/test_flushing_again.py`.
The test after it makes the second run on real nodes: host 0 confirms version 20 alone, and disks 1 and 2, which hold only version 10, must then be refused.

**Checked again** by a second reader (model-run), who looked for anything that tells the two runs apart. Host 1 dies at the same point in both, so it can write no difference, and host 2 is dead already.
To undo the flush after a loss would bring back [a worse bug](disk-checkpoint-is-not-mended-after-losses.md), which loses the checkpoint.

A third reading (model-run) asked whether the last host could write its versions without confirming them. That is the first option again: it would run on with nothing confirmed on disk.
The limit is stated in [the promises](../../docs/promises.md#what-follows-and-what-does-not).

**An empty disk beside a damaged one.** Three resumes on three or four hosts were once refused after such faults, and their logs were not kept. 48 runs tried an empty or an old disk beside a part with a damaged head, damaged data, half its length, or no file.
Only the missing file was refused: it leaves half of the parts or fewer, so this is the same limit, and the same cure works. `test_beside_an_empty_disk_a_damaged_part_counts_towards_the_majority_and_a_missing_one_does_not` keeps that.

Reproducers: flush-after-a-loss-voids-the-lost-hosts-disk
