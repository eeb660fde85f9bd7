# A restore overwrote what a quicker rank had added through a window

**Showed.** A counter in a protected window ended at 77 of 80 after one kill, with status 0.

**Found by.** The outside check of a61e0e5b, on the core (model-run).

**Cause.** No collective followed the copy into the blocks. One rank returned from `tocsin_restore`, and its `MPI_Accumulate` reached a block that the target had yet to fill.

**Fix.** All ranks meet after the copy. If a fault interrupts that, the call still succeeds, since an error promises that the blocks are untouched. The death has then revoked the windows, unless the program has turned that off.
The first version revoked the communicator itself. Two cases of `test_random_faults_break_no_promise` failed for that, in programs that had asked for no such revoke.

**Test.** `test_a_restore_overwrites_nothing_that_a_quicker_rank_has_added` in `tests/jobs/checkpoints/test_checkpointed_windows.py`.

**Cost.** One small allreduce for each restore.

Reproducers: restore-overwrites-peers-window-access
