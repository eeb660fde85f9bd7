# Ranks that raced to rename a file lost the original

**Showed.** Four ranks each rotated `log` to `log.old`. After a rollback the original was gone, on one node or on four, with status 0.

**Found by.** The review of b32fbab.

**Cause.** A record described the names as the tracer had seen them, and another process changed them before the call ran. A call that looked bound to fail ran
with no record, and sometimes succeeded.

**Fix.** A node locks a call's names in the journal from the look at them until the call returns (`recording/name_locks.hpp`). A call that would fail as things
are is failed by the tracer, with the same errno. The undo breaks a lost node's locks.

**Test.** `test_processes_that_race_to_rotate_a_file_do_not_lose_it` and `test_a_lost_nodes_locks_on_names_go_with_the_undo`, in
`tests/snapshot/files/test_names.py`.

**Cost.** Speed: each call by path creates and removes a lock file for each name, and looks its names up twice more. Calls on one name take turns across nodes,
and the removal or renaming of a folder or a link excludes all others. Availability: a node that pauses in such a call holds up those that want the same name.
Format: a journal has a folder `locks.JOB`.

Reproducers: racing-renames-on-one-node, racing-renames-lose-the-original
