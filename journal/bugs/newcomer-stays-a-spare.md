# A node that had joined stayed a spare

**Showed.** With sanitized agents on a loaded machine, a crowded host kept its ranks, saying that it held the only copy of a file in the shared working folder.

**Cause.** A host proves that it reaches a file system by signing its journal, during the checkpoint before a move. A newcomer takes no part in that checkpoint, so nothing waited for its signature.

**Fix.** A newcomer votes on whose turn it is only once it has signed every journal that it knows of, and no move begins without that vote.

**Test.** `test_every_host_is_replaced_in_turn` and `test_each_lost_host_is_readmitted_over_ssh` each failed so.
