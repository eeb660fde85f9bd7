# Another task's bytecode ended the job at a rollback

**Showed.** Two tasks of an array imported one new module, and both wrote its bytecode. A rollback of the first ended it with "somebody else has changed".

**Found by.** A model, testing as a user would.

**Cause.** The undo took a file in a cache for a result.

**Fix.** A file in `__pycache__` or `.cache` that another program has changed stays as it is. The job's other files there still go back, since a lock or half an entry would stop its next try.

**Test.** `test_another_programs_file_in_a_cache_stays_and_ends_no_rollback`.
