# A node that froze in an undo passed for another program

**Showed** Nodes shared a machine. The one that was undoing a file froze, and was evicted. The next rollback ended the job, saying that a process outside it had the file open.

**Found by.** The check of the promises, which had seen it once in a resume, and then showed it in a rollback.

**Cause** Only traced processes counted as the job's. The tracer does the undo, and nothing traces it.

**Fix** The job's tracers count too. The file is then replaced by a copy, so what that tracer writes when it wakes goes nowhere.

**Test** `test_a_node_that_freezes_as_it_undoes_is_not_taken_for_another_program` in `tests/jobs/protected_jobs/test_protect_node_loss.py`, which also wakes the node.

**Cost** One more read in `/proc` for each process of the host, in an undo that has to replace a file.

Reproducers: frozen-undoer-passes-for-outsider
