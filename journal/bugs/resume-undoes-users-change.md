# A change after a crash, or beside a lost node, was undone

**Showed.** A user added a line to a file after its writer's node, or the whole job, had been killed. The next undo removed it.

**Found by.** The review of b32fbab.

**Cause.** A burst with no end explained any state of its file, and an undo that continued an interrupted one made no audit.

**Fix.** A node keeps a mark of each burst up to date around every write (`journal/marks.hpp`), which stands in for the missing end. Where a mark can be lost
with a cache, it is synced before the file grows beyond what it grants, and twice a second. An undo logs which files it is restoring, so the next can audit all
others as usual, and these by their time.

**Test.** `test_a_change_to_a_file_that_a_lost_node_was_writing`, `test_a_change_between_a_crash_and_the_next_job` and
`test_a_change_after_an_undo_was_interrupted`, in `tests/snapshot/files/test_others_changes.py`.
`test_a_node_that_is_cut_off_and_writes_on_is_not_somebody_else` guards the other side.

**Cost.** Speed: each write to a file costs the tracer two small writes and a read of `/proc` more. With `--checkpoint-dir` or on a networked file system, marks
are synced: up to a twentieth of the time for exact grants, and twice a second while a node writes. Format: `marks.*` in a journal, and a record in an undo's
log.

**Then.** An edit within a second of a crashed job's last write was still undone, since that write might not have been the last. Within the same budget, a
mark is now synced before every write, and says so. Such a mark is the last one, whatever the disk has lost. Test: `test_an_edit_just_after_a_crash`. With
`--checkpoint-dir`, overwrites now pay up to a twentieth of the time for this, as appends did.

**Left.** A change that adds no bytes is missed if its node was lost inside a write to that file. It is also missed within a second of a crash if the job was
writing too fast for the budget, and within a minute on a file server, which times a write when it leaves the client's cache.

Reproducers: resume-undoes-users-change, lost-nodes-file-hides-users-change, interrupted-undo-hides-users-change, edit-just-after-a-crash-is-undone
