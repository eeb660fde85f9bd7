# The end of a job of several nodes moved a folder's time

**Showed.** A rollback had hidden a folder that the job never made again. In about one such job of fifty, the folder above it had a new time of modification after the job's end.

**Found by.** `test_random_hosts_that_come_into_each_others_folders_are_undone`, whose next seed met that time.

**Cause.** One node removes the hidden folders, and puts back the time of each one's parent. It was chosen by who first made a mark among the notes. But a node that had lost went on to remove the notes, and the mark with them.
A third could then win too, read the time between the first one's removal and its repair, and put that back.

**Fix.** The node is chosen by a rename of the notes' folder, which can succeed only once.

**Test.** That test compares the times after the job's end too, under `--full`.

**Cost.** None.
