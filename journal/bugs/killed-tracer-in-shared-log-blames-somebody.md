# A killed tracer can end a job whose nodes append to one log

**Showed.** The rollback said that somebody else had changed the log, though nobody had. It is a race, which takes a few tries.

**Found by.** The check of the promises, at a2861995.

**Cause.** With `--checkpoint-dir`, the tracer syncs a burst's mark before a write. That mark says that no write is under way, since it may be on the disk long after. But another rank of the node may be in the midst of one.
If the tracer died in that sync, the audit took the mark for the exact end of the burst, and the other rank's line for somebody else's. The loss of a whole node could do the same.

**Fix.** Such a mark notes that it omits a write. Where it is known to be the node's last, the audit takes that write for under way. After a crash of the whole job it is judged by its time, as before.

**Test.** `test_a_tracer_that_dies_as_it_records_one_write_has_not_forgotten_another` in `tests/snapshot/files/test_lost_nodes.py`.

**Cost.** Marks have one more field.

Reproducers: `killed-tracer-in-shared-log-blames-somebody`.
