# A rank read on in a new edition of its input

**Showed.** While a job was stopped, somebody renamed a new edition over an input that a rank had open, as `rsync` does. The resumed rank read on in it at the old offset, and the job exited with 0
without a word. A rollback did the same, with a warning. A job without faults reads on in the old edition.
So did a wrapper in its script, where it skipped a command.

**Found by.** A tester of the operator's tools.

**Cause.** A restore opens a file by its name.

**Fix.** An image notes the inode of each file that is open for reading, and a checksum of eight pieces (`snapshot/image/input_edition.hpp`). If both differ, the old edition is gone, and the job ends, naming the file. A copy
of the old one will do, and `--protect-ignore` accepts the new. For a script the checksum alone decides. That is known by its name, its first line, or the descriptor under which `bash` keeps it.

A tester of that fix found that it missed an edition with the old inode's number, as from `install` or `git checkout`, and one that differed only between the pieces. The time of birth now counts
too. A file with another time of modification is compared whole if the tracer has its checksum, and is otherwise refused. A later tester gave the new edition the old time.
Such a file is now compared whole too, unless the undo has made it.

**Test.** `test_an_edition_is_noticed_that_is_nearly_alike_or_has_the_old_inode`, `test_a_resumed_rank_reads_on_only_in_the_edition_that_it_had_open`, `test_a_rollback_does_not_splice_two_editions_of_an_input` and
`test_a_resumed_wrapper_does_not_read_on_in_a_script_that_was_edited_in_place`, in `tests/jobs/protected_runs/test_protect_resuming.py`.

**Cost.** Each checkpoint reads up to 32 KiB of each such file on a file server. A restore reads an open input whole if it finds a copy in its place. A rollback ends a job that used to get a warning. The format of images has changed.

**Left.** An edition is missed if it has the old inode's number where no time of birth is kept, or has the old time and differs only between the pieces, in a part of which the tracer has no checksum and [no longer has the old one](huge-edition-spliced-in-rollback.md). On a file server, a copy of the old one needs its time too, as from `cp -p`, if it is over 64 MiB: each node reads smaller ones once, for their checksum. A longer edition is compared only by the pieces there. One on a file server is also missed if the old had changed in the minute before the checkpoint, since a client's view of it may be stale.

Reproducers: replaced-input-mixed-on-resume, replaced-input-with-reused-inode-is-spliced, edited-script-resumed-at-old-offset, edited-script-without-suffix-skips-a-command, same-input-staged-again-blocks-resume, restaged-identical-namelist-blocks-resume, edition-with-old-time-is-spliced

**Since fixed.** [One rule](../same-files.md) has replaced the code that this page describes, and closes the case that was left. Tests: `test_protect_same_inputs.py`, `test_protect_local_inputs.py` and `test_protect_own_disks.py`.
