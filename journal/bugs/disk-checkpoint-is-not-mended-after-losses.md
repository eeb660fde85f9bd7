# The checkpoint on disk was not mended when its disks were lost

**Showed.** Three of eight hosts, each with its own folder, were lost in turn. Each loss was mended in memory. The job then failed, wrote nothing, and the next found its checkpoint lost.

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** A version that had been flushed once counted as on disk for ever.

**Fix.** The root notes which nodes wrote a flush, and whether each of them saw all its parts. The version is flushed again when a node joins, and when one is lost from a folder that is not shared. A wait for the disk, and the job's end, wait for that flush.

**Test.** `test_a_version_is_written_again_whenever_a_disk_of_it_is_lost` in `tests/jobs/checkpoints/test_flushing_again.py`, and `AWaitAfterTheLossOfADiskEndsOnlyWithAFlushToTheOthers` in `tests/store/server_test.cpp`.

**Cost.** One flush for each join. With a folder on each host, one for each loss or drain too.
The lost host's disk then no longer counts towards a majority, as after any later flush. Once three hosts have become two, a resume needs both, or the user's word. That cannot be avoided if one of the two is to go on saving alone.

Reproducers: disk-checkpoint-is-not-mended-after-losses

The reproducer `last-host-confirms-nothing-on-disk` holds too, if a flush fits between its losses.
