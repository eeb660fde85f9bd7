# A resume whose newest undo logs had gone undid nothing

**Showed.** After a crash, a version's folder of undo logs was lost. The resume appended the same rows again, and ended with 0.

**Found by.** A model, testing as a user would.

**Cause.** Only a note in the same folder showed that a log had existed.

**Fix.** With `--checkpoint-dir`, each log gets a mark at the top of the journal before its first record. A mark without its log refuses the restore.

**Cost.** One more empty file for each log.

**Test.** `test_a_log_that_is_lost_with_all_beside_it_is_missed`.
