# Only its writer knew of a journal

**Showed.** With a checkpoint folder or a working folder on each host, or a read-only one, the loss of a host or of its disk left its changes to
shared files in place. The job wrote them again, and exited with 0.

**Found by.** The review of b32fbab.

**Cause.** A journal was listed only in its writer's home journal, and reached other hosts only with the next checkpoint's manifest, in memory. A home
on one host's disk also took the records of shared files on the same device.

**Fix.** Unless all hosts share one home, the home holds only the list. The first change on a file system waits until the neighbours have the journal
in their own lists (`JournalExchange`), and they flood it on. A job that resumes spreads its lists again. [The
design](../undo-log.md#finding-the-journals).
A disk from a discarded job lists that job's journal. So hosts take the first by name of all that they know for a file system, and a journal that is
gone is missed only if it can have records after the checkpoint.

**Test.** `test_a_lost_hosts_first_change_is_undone` and `test_files_go_back_though_their_writer_has_lost_its_checkpoint_folder` in
`tests/jobs/protected_runs/test_protect_resuming.py`.

**Cost.** None where all hosts share the folder. Otherwise each host's first change on a file system takes a round trip and a sync, and waits while a
neighbour is paused; and each call by path reads its folder's mount. Two new messages between agents, and a new topic.

Reproducers: empty-disk-skips-undo, lost-hosts-first-output-not-undone, read-only-folder-skips-undo, lost-hosts-journal-is-not-found
