# A node that was cut off removed the live job's undo records

**Showed.** A fenced node's write was refused. It ended its part, removed the shared journal, and so ended the healthy majority.

**Found by.** The review of b32fbab.

**Cause.** A node gives up waiting for the others' votes a second after a fatal error, and took that for the end of the job.

**Fix.** The result says whether it was agreed. A node removes the journal, or marks the job as finished, only after an agreed end, or when a majority has told it that they
have stopped. Otherwise it only fences itself, and the last to leave removes the journal.

**Test.** In `tests/jobs/protected_runs/test_checkpoint_folder.py`: `test_a_node_that_stops_alone_leaves_the_undo_records_to_the_others` and `test_a_majority_that_stops_without_a_frozen_node_removes_the_undo_records`.

**Cost.** `JobResult` has one more field. If a protected job is interrupted while a node is silent, each node floods one announcement. A job that is interrupted without a majority leaves its journal behind.

Reproducers: fenced-node-removes-the-journal
