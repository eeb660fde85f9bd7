# A quota that was full at the fault made the undo drop earlier results

**Showed.** The user removed a file that the job had listed, and a rank was killed while no file could be made. The rollback waited for room, and then destroyed the report without a word.

**Found by.** A model, testing as a user would.

**Cause.** The request to keep results is a symbolic link, and its failure was ignored.

**Fix.** The request waits for room, and any other error refuses the restore.

**Test.** `test_a_quota_makes_the_undo_wait_and_not_drop_a_result`.
