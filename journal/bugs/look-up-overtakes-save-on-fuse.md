# A save on FUSE took a renamed file for its successor

**Showed.** A rank had `log` open, and another host renamed it to `log.1` and made a new `log`. After a rollback the rank wrote over the new `log`, and the job ended with 0.
`test_a_file_that_another_host_has_renamed_keeps_its_writes` failed so once under load. With the FUSE servers stopped at random for up to 150 ms, 3 of 400 runs did.

**Cause.** FUSE has one cached inode for both files. A seek from the end fills it with the open file's number, and any look-up of the name with the successor's.
The save [seeks and then reads the cache](file-with-another-name-loses-writes.md), while the tracer's cut looks up each open file's name. A look-up could so spoil the answer in two ways:

- `fstat` was right, since the server still knew the old file by that name. The spoiled answer differed from it, and was believed for that reason.
- The cut makes several look-ups in a row, which could spoil all three tries.

**Wrong guess.** That the undo's moving a file aside, new that day, was to blame. The undo was right: the checkpoint held the wrong name.

**Rule.** Of two inodes, the open file's is the one that the name does not lead to afterwards. Between two tries the save waits for the tracer, so the cut spoils one at most.

**Test.** That test's case `once`, whose server answers the first question about the open file by its name. No test forces the second way. With the fix, 400 runs with stops of up to 30 ms passed.

**Cost.** On FUSE only: two stops for the tracer for each open file in a checkpoint, and one more request for a file that has moved.

**Then.** Other processes on that host, such as a loop of `stat` or the saves of other ranks, could still spoil all three tries (case `always`). The kernel has no call that returns an open file's own attributes.
So the tracer now notes the inode as each open on FUSE returns (`opened_inodes.hpp`). If a save or a write sees the name's inode where another was noted, the note holds. A checkpoint that then finds no name for the file is put off.
The note goes by the client's handle, so it follows `dup`, `fork` and a rename. A note by path was rejected: a file that the job renames to that path would get it.
Each open on FUSE costs one more stop and two more requests, and each open file one more stop in a checkpoint.
